package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.history.PredecessorGateway;
import com.nightjar.skyway.replica.message.PeerMessage;
import com.nightjar.skyway.replica.message.RemotePredecessor;
import com.nightjar.skyway.server.transport.LayoutDocument;
import com.nightjar.skyway.server.transport.PeerListener;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Carries a predecessor's plans to the nodes of its successor that reach no gateway. Thread-safe.
 */
final class HistoryExchange {
  private record Request(UUID successorId, String nodeName, long after) {}

  private final PeerListener listener;
  private final String nodeName;
  private final Supplier<ClusterLayouts> ownLayouts;

  HistoryExchange(PeerListener listener, String nodeName, Supplier<ClusterLayouts> ownLayouts) {
    this.listener = listener;
    this.nodeName = nodeName;
    this.ownLayouts = ownLayouts;
  }

  /** Returns the predecessor of {@code layoutId}, which answers while that is the successor. */
  RemotePredecessor createPredecessor(UUID layoutId) {
    return (sourceIndex, after, onResponse) -> {
      ClusterLayouts layouts = ownLayouts.get();
      if (layoutId.equals(layouts.findSuccessorId())) {
        List<Topology.Node> nodes = layouts.current().topology().nodes();
        Topology.Node node = nodes.get(Math.floorMod(sourceIndex, nodes.size()));
        var _ =
            listener
                .sendRequest(
                    LayoutGossip.createAddress(node),
                    LayoutDocument.HISTORY,
                    ResponseJson.formatResponse(new Request(layoutId, nodeName, after)))
                .thenApplyAsync(HistoryExchange::decodeResponse, Thread::startVirtualThread)
                .thenAccept(onResponse);
      }
    };
  }

  /** Answers the successor's nodes from the predecessor in {@code generations}. */
  void startServing(Generations generations) {
    listener.setRequestHandler(
        LayoutDocument.HISTORY,
        (document, isSender) -> {
          try {
            return readPage(
                    generations, ResponseJson.parseResponse(document, Request.class), isSender)
                .thenApplyAsync(HistoryExchange::encodeResponse, Thread::startVirtualThread);
          } catch (IOException error) {
            return CompletableFuture.failedFuture(error);
          }
        });
  }

  private CompletableFuture<PeerMessage.HistoryResponse> readPage(
      Generations generations, Request request, Predicate<String> isSender) throws IOException {
    ClusterLayouts layouts = ownLayouts.get();
    Layout successor = layouts.successor();
    GenerationRuntime predecessor = generations.findReplica(layouts.current().id()).orElse(null);
    // A node that an earlier change removed keeps a valid certificate.
    if (predecessor == null
        || successor == null
        || !successor.id().equals(request.successorId())
        || !successor.hasNode(request.nodeName())
        || !isSender.test(request.nodeName())) {
      throw new IOException(
          "the sender is not node %s of the successor %s"
              .formatted(request.nodeName(), request.successorId()));
    }
    CompletableFuture<PeerMessage.HistoryResponse> response = new CompletableFuture<>();
    PredecessorGateway.readPage(
        predecessor.getService(),
        layouts.current().id().toString(),
        successor.archivedThrough(),
        request.after(),
        ResponseHandlers.createHandler(response::complete, response::completeExceptionally));
    return response;
  }

  private static byte[] encodeResponse(PeerMessage.HistoryResponse response) {
    BinaryWriter writer = new BinaryWriter(1024);
    PeerMessage.CODEC.writeMessage(response, writer);
    return writer.toByteArray();
  }

  private static PeerMessage.HistoryResponse decodeResponse(byte[] document) {
    return (PeerMessage.HistoryResponse) PeerMessage.CODEC.readMessage(new BinaryReader(document));
  }
}

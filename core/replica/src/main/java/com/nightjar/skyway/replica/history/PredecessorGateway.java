package com.nightjar.skyway.replica.history;

import com.nightjar.skyway.model.LayoutEdit;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanStubs;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replica.Generation;
import com.nightjar.skyway.replica.NodeStatus;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.message.NodeEnvironment;
import com.nightjar.skyway.replica.message.PeerMessage;
import com.nightjar.skyway.replica.message.WorkerMessage;
import com.nightjar.skyway.replica.peer.Outbox;
import com.nightjar.skyway.storage.StoreBase;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Reads pages of the predecessor's history from its replica in this process. */
public final class PredecessorGateway {
  private static final int PAGE_PLAN_COUNT = 4096;

  private final Generation generation;
  private final NodeEnvironment environment;
  private final int readWorker;
  private final Outbox outbox;

  public PredecessorGateway(
      Generation generation, NodeEnvironment environment, int readWorker, Outbox outbox) {
    this.generation = generation;
    this.environment = environment;
    this.readWorker = readWorker;
    this.outbox = outbox;
  }

  public void serveRequest(int senderNode, PeerMessage.HistoryRequest request) {
    readPage(request.after(), response -> outbox.sendSnapshotMessage(senderNode, response));
  }

  /** Calls {@code onResponse} on the read worker, once the predecessor has passed {@code after}. */
  void readPage(long after, Consumer<PeerMessage.HistoryResponse> onResponse) {
    ResponseHandler<PeerMessage.HistoryResponse> handler =
        ResponseHandlers.createHandler(
            onResponse,
            _ ->
                onResponse.accept(
                    new PeerMessage.HistoryResponse(
                        after, Positions.ORIGIN, null, StoreBase.NONE)));
    ReplicaService predecessor = environment.findPredecessor();
    if (predecessor == null) {
      handler.onError(NodeStatus.createEndedError());
      return;
    }
    readPage(
        predecessor,
        Objects.requireNonNull(generation.predecessorId()),
        generation.archivedThrough(),
        after,
        ResponseHandlers.createHandler(
            response ->
                environment.postToWorker(
                    readWorker, new WorkerMessage.CallSucceeded<>(handler, response)),
            error ->
                environment.postToWorker(
                    readWorker, new WorkerMessage.CallFailed(handler, error))));
  }

  /**
   * Reads a page for a successor with {@link Generation#archivedThrough}. {@code handler} runs on a
   * thread of {@code predecessor}.
   */
  public static void readPage(
      ReplicaService predecessor,
      String predecessorId,
      long archivedThrough,
      long after,
      ResponseHandler<PeerMessage.HistoryResponse> handler) {
    StoreBase base = StoreBase.of(predecessor.getConfiguration().getArchive());
    if (base.range().through() != archivedThrough) {
      // A partition's digest depends on the base from which its copy starts.
      handler.onError(NodeStatus.createNotServingError("its predecessor has another archive"));
      return;
    }
    boolean isArchived = after < base.range().through();
    // A stub is final at the removal position. A predecessor that has handed over never gets there.
    long session =
        isArchived && LayoutEdit.findHandover(predecessor.getConfiguration(), predecessorId) == null
            ? base.range().getRemovalPosition(base.removalPosition())
            : after + 1;
    predecessor.runQuery(
        new Query.Listing(
            isArchived ? PlanFilter.WithStubs.ALL_PLANS : PlanFilter.ALL,
            after,
            isArchived ? base.range().through() : Long.MAX_VALUE,
            PAGE_PLAN_COUNT,
            isArchived),
        session,
        ResponseHandlers.createHandler(
            result -> handler.onResult(createResponse(after, result, base)), handler::onError));
    predecessor.flushRequests();
  }

  /** Gives stubs for the archived plans, whether or not this replica has removed them yet. */
  private static PeerMessage.HistoryResponse createResponse(
      long after, ReadResult<PlanPage> result, StoreBase base) {
    PlanPage page = result.value();
    List<PlanRecord> records =
        page.records().stream()
            .map(record ->
                base.range().isRemoved(record.getPosition())
                    ? PlanStubs.createStub(record)
                    : record)
            .toList();
    return new PeerMessage.HistoryResponse(
        after,
        result.through(),
        new PlanPage(records, page.completeThrough()),
        base.abridgeAfter(after));
  }
}

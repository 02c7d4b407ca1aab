package com.nightjar.skyway.simulator;

import com.nightjar.skyway.replica.Generation;
import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.history.PredecessorGateway;
import com.nightjar.skyway.replica.message.PeerMessage;
import com.nightjar.skyway.replica.message.RemotePredecessor;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** The predecessor of {@code reader}, across the simulated network. */
record SimulatedPredecessor(SimulatedCluster cluster, SimulatedNode reader)
    implements RemotePredecessor {
  @Override
  public void requestPage(
      int sourceIndex, long after, Consumer<PeerMessage.HistoryResponse> onResponse) {
    Generation generation = reader.getGeneration().getIdentity();
    String predecessorId = cluster.getGeneration().getId();
    if (!predecessorId.equals(generation.predecessorId())) {
      return;
    }
    SimulatedNode source =
        cluster.getNodes().get(Math.floorMod(sourceIndex, cluster.getNodes().size()));
    sendMessage(
        reader,
        source,
        () -> {
          if (source.getProcess() instanceof SimulatedProcess process) {
            PredecessorGateway.readPage(
                process.getService(),
                predecessorId,
                generation.archivedThrough(),
                after,
                ResponseHandlers.createHandler(
                    response -> sendMessage(source, reader, () -> onResponse.accept(response)),
                    _ -> {}));
          }
        });
  }

  private void sendMessage(SimulatedNode sender, SimulatedNode receiver, Runnable onDelivery) {
    cluster
        .getNetwork()
        .sendMessage(
            sender.getMachine(),
            receiver.getMachine(),
            MessageCategory.SNAPSHOT,
            ByteBuffer.allocate(0),
            _ -> onDelivery.run());
  }
}

package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.link.LinkState;
import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.replica.message.RemotePredecessor;
import com.nightjar.skyway.replica.message.SequencerMessage;
import com.nightjar.skyway.replica.message.WorkerMessage;
import com.nightjar.skyway.replica.sequencer.SequencerEnvironment;
import com.nightjar.skyway.replica.worker.WorkerInbox;
import com.nightjar.skyway.replication.RestartRecord;
import com.nightjar.skyway.server.transport.PeerTransport;
import com.nightjar.skyway.storage.WriteAheadLog;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The real clocks, network, log and queues of a replica. Posting a message never wakes a thread.
 */
final class SystemEnvironment implements SequencerEnvironment {

  private final PeerTransport transport;
  private final RestartRecordFile restartFile;
  private final Queue<SequencerMessage> sequencerQueue = new MpscUnboundedArrayQueue<>(1024);
  private final List<WorkerInbox> workerInboxes;
  private @Nullable WriteAheadLog log;
  private volatile @Nullable ReplicaService predecessor;
  private volatile RemotePredecessor remotePredecessor = RemotePredecessor.NONE;
  private volatile Runnable proposalListener = () -> {};

  SystemEnvironment(
      PeerTransport transport, RestartRecordFile restartFile, int nodeIndex, int workerCount) {
    workerInboxes =
        WorkerInbox.createInboxes(
            nodeIndex,
            workerCount,
            this::getMonotonicMicros,
            () -> new MpscUnboundedArrayQueue<>(1024));
    this.transport = transport;
    this.restartFile = restartFile;
    transport.setRefusalListener(
        node -> postToSequencer(new SequencerMessage.ConnectionRefused(node)));
  }

  /** Sets the log, which opens only after it was replayed into the sequencer. */
  void attachLog(WriteAheadLog openLog) {
    log = openLog;
  }

  /** Sets what runs after each proposal is queued. */
  void setProposalListener(Runnable listener) {
    proposalListener = listener;
  }

  void setPredecessor(@Nullable ReplicaService service) {
    predecessor = service;
  }

  @Override
  public @Nullable ReplicaService findPredecessor() {
    return predecessor;
  }

  void setRemotePredecessor(RemotePredecessor newPredecessor) {
    remotePredecessor = newPredecessor;
  }

  @Override
  public RemotePredecessor getRemotePredecessor() {
    return remotePredecessor;
  }

  Queue<SequencerMessage> getSequencerQueue() {
    return sequencerQueue;
  }

  WorkerInbox getWorkerInbox(int worker) {
    return workerInboxes.get(worker);
  }

  RestartRecordFile getRestartFile() {
    return restartFile;
  }

  WriteAheadLog getLog() {
    return Objects.requireNonNull(log, "the log is still being replayed");
  }

  @Override
  public void reportDefect(RuntimeException defect) {
    LoggerFactory.getLogger(SystemEnvironment.class).error("A request failed unexpectedly", defect);
  }

  @Override
  public long getWallClockMicros() {
    Instant now = Instant.now();
    return now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000;
  }

  @Override
  public long getMonotonicMicros() {
    return MachineFiles.readMonotonicMicros();
  }

  @Override
  public void sendMessage(int nodeIndex, MessageCategory category, ByteBuffer message) {
    transport.sendMessage(nodeIndex, category, message);
  }

  @Override
  public LinkState getLinkState(int nodeIndex) {
    return transport.getLinkState(nodeIndex);
  }

  @Override
  public long appendRecord(ByteBuffer record) {
    return getLog().appendRecord(record);
  }

  @Override
  public void truncateLogBefore(long sequence) {
    getLog().truncateBefore(sequence);
  }

  @Override
  public void storeRestartRecord(RestartRecord record) {
    restartFile.writeRecord(record);
  }

  @Override
  public void postToWorker(int worker, WorkerMessage message) {
    workerInboxes.get(worker).postMessage(message);
  }

  @Override
  public void postToSequencer(SequencerMessage message) {
    sequencerQueue.add(message);
    if (message instanceof SequencerMessage.Propose) {
      proposalListener.run();
    }
  }
}

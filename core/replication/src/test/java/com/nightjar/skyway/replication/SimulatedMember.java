package com.nightjar.skyway.replication;

import com.nightjar.skyway.link.LinkState;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** One member's machine: its disk, its clocks and the process that currently runs on it. */
final class SimulatedMember implements ReplicationEnvironment {
  private static final long STORE_INTERVAL_MICROS = 200_000;

  final int index;
  SimulatedDisk disk = new SimulatedDisk();
  Replicator replicator;
  CheckingListener listener;
  long clockErrorMicros;
  long monotonicErrorMicros;
  long originPosition;
  long firstStartDeadlineMicros = Long.MAX_VALUE;
  long syncMicros = 1_000;
  long snapshotMicros = 200_000;
  long sentBulkByteCount;
  final long[] sentFrameCounts = new long[Replicators.MAX_MEMBER_COUNT];
  long sentBulkFrameCount;
  long syncCount;
  long syncWakeupCount;
  Runnable pollListener = () -> {};

  /** Tells at each start whether the machine has rebooted, which erases the restart record. */
  BooleanSupplier hasRebooted = () -> true;

  RestartRecord restartRecord = RestartRecord.NONE;

  MachineMarker machineMarker = MachineMarker.createInMemory();

  /** The disk is new or has lost synced data, and recovery has not finished since. */
  boolean isDamaged = true;

  private final SimulatedGroup group;
  private boolean isRunning;
  private boolean isSyncing;
  private boolean isSyncRequested;
  private boolean isFlushDue;
  private long syncedSequence;
  private long awaitedSequence;
  private int processId;
  private long pausedUntilMicros;
  private final ArrayDeque<Runnable> pausedTasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> unreadFrames = new ArrayDeque<>();

  SimulatedMember(SimulatedGroup group, int index) {
    this.group = group;
    this.index = index;
  }

  boolean isRunning() {
    return isRunning;
  }

  boolean canAppend() {
    return isRunning && group.getNowMicros() >= pausedUntilMicros && replicator.canAppend();
  }

  void startProcess() {
    isRunning = true;
    listener = new CheckingListener(group, this);
    ReplicationConfig config =
        new ReplicationConfig(
            group.members.stream().map(member -> "m" + member.index).toList(),
            index,
            group.random.nextLong(),
            group.flushIntervalMicros,
            new RecoveryConfig(originPosition, firstStartDeadlineMicros));
    replicator = Replicators.createReplicator(config, this, listener);
    disk.openLog();
    for (SimulatedDisk.StoredRecord record : disk.records) {
      replicator.replayRecord(record.sequence(), ByteBuffer.wrap(record.bytes()));
    }
    if (disk.hasLostData) {
      replicator.markDataLost();
    }
    if (disk.isUnused) {
      replicator.markUnused();
    }
    if (hasRebooted.getAsBoolean()) {
      restartRecord = RestartRecord.NONE;
    }
    replicator.setRestartRecord(restartRecord);
    replicator.setMachineMarker(machineMarker);
    replicator.startRecovery(disk.storedPosition);
    repeatTask(group.flushIntervalMicros / 2, this::runPoll);
    repeatTask(STORE_INTERVAL_MICROS, listener::storeDecidedEntries);
  }

  void restartProcess() {
    crashProcess();
    startProcess();
  }

  /** Restarts the process with {@code replacement} as its disk. */
  void restartProcess(SimulatedDisk replacement) {
    crashProcess();
    replaceDisk(replacement);
    startProcess();
  }

  boolean isVoting() {
    return isRunning && replicator.isVoting();
  }

  /** Makes a statement about the current incarnation, and returns whether the member takes it. */
  boolean attestMember(LongFunction<OperatorStatement> createStatement) {
    return replicator.submitStatement(
        createStatement.apply(replicator.getStatus().recovery().incarnation()));
  }

  void crashProcess() {
    isRunning = false;
    isSyncing = false;
    processId++;
    pausedUntilMicros = 0;
    pausedTasks.clear();
    unreadFrames.clear();
    syncedSequence = 0;
    awaitedSequence = 0;
    disk.losePower(group.random);
  }

  void replaceDisk(SimulatedDisk replacement) {
    disk = replacement;
    isDamaged = true;
  }

  void pauseProcess(long durationMicros) {
    pausedUntilMicros = Math.max(pausedUntilMicros, group.getNowMicros() + durationMicros);
    scheduleTask(durationMicros, () -> {});
  }

  void endPause() {
    pausedUntilMicros = 0;
    runTask(() -> {});
  }

  /** Appends an entry at the steered clock plus {@code leadMicros}, or as low as allowed. */
  SimulatedEntry appendEntry(long leadMicros, int payloadBytes) {
    long lowestMicros = Positions.getMicros(replicator.getLowestAppendPosition()) + 1;
    long micros = Math.max(replicator.getClockMicros() + leadMicros, lowestMicros);
    SimulatedEntry entry = group.createEntry(index, (micros << 10) | index);
    replicator.appendEntry(entry.position(), createPayload(entry.id(), payloadBytes));
    return entry;
  }

  /** Stages a payload as the sequencer does, and passes its entry to {@code listener}. */
  void appendLargeEntry(int payloadBytes, Consumer<SimulatedEntry> listener) {
    appendLargeEntry(payloadBytes, /* isUrgent= */ false, listener);
  }

  void appendLargeEntry(int payloadBytes, boolean isUrgent, Consumer<SimulatedEntry> listener) {
    long id = group.createEntry(index, 0).id();
    stagePayload(id, isUrgent, createPayload(id, payloadBytes), listener);
  }

  private void stagePayload(
      long id, boolean isUrgent, byte[] payload, Consumer<SimulatedEntry> listener) {
    if (!canAppend() || !replicator.stagePayload(id, payload.length, isUrgent, () -> payload)) {
      scheduleTask(10_000, () -> stagePayload(id, isUrgent, payload, listener));
      return;
    }
    long lowestMicros = Positions.getMicros(replicator.getLowestAppendPosition()) + 1;
    long micros = Math.max(replicator.getClockMicros(), lowestMicros);
    long position = group.createEntry(index, (micros << 10) | index).position();
    replicator.appendEntry(position, payload.clone());
    listener.accept(new SimulatedEntry(id, index, position));
  }

  static byte[] createPayload(long id, int byteCount) {
    // A link would send zeros as a delta, unlike the bytes of a plan.
    byte[] payload = new byte[byteCount];
    new SplittableRandom(id).nextBytes(payload);
    return ByteBuffer.wrap(payload).putLong(id).array();
  }

  /** Runs {@code task} later in the current process, after any pause, unless it has crashed. */
  void scheduleTask(long delayMicros, Runnable task) {
    int expectedProcessId = processId;
    group.scheduleEvent(
        delayMicros,
        () -> {
          if (processId == expectedProcessId) {
            runTask(task);
          }
        });
  }

  void deliverFrame(int peer, byte[] frame) {
    Runnable reception = () -> replicator.receiveFrame(peer, ByteBuffer.wrap(frame));
    if (isRunning && group.readsFramesAtPolls) {
      unreadFrames.add(reception);
    } else {
      runTask(reception);
    }
  }

  void runTask(Runnable task) {
    if (!isRunning) {
      return;
    }
    pausedTasks.add(task);
    while (group.getNowMicros() >= pausedUntilMicros && !pausedTasks.isEmpty()) {
      pausedTasks.remove().run();
    }
  }

  @Override
  public long getWallClockMicros() {
    return group.getWallMicros() + clockErrorMicros;
  }

  @Override
  public long getMonotonicMicros() {
    return group.getNowMicros() - 1_000_000_000L * index + monotonicErrorMicros;
  }

  @Override
  public boolean isVersion6Active() {
    return group.isVersion6Active;
  }

  @Override
  public void sendFrame(int peer, ByteBuffer frame) {
    sentFrameCounts[peer]++;
    group.network.sendLiveFrame(index, peer, frame);
  }

  @Override
  public LinkState getLinkState(int peer) {
    SimulatedConnections connections = group.network.connections;
    return connections == null ? LinkState.UNCONGESTED : connections.getLinkState(index, peer);
  }

  @Override
  public void sendBulkFrame(int peer, ByteBuffer frame) {
    sentBulkFrameCount++;
    sentBulkByteCount += frame.remaining();
    group.network.sendFrame(index, peer, frame, frame.remaining() / 100);
  }

  @Override
  public long appendRecord(ByteBuffer record) {
    return disk.appendRecord(record, group.members.size());
  }

  @Override
  public void truncateLogBefore(long sequence) {
    disk.truncateBefore(sequence - group.random.nextInt(3) * group.random.nextInt(20));
  }

  @Override
  public void storeRestartRecord(RestartRecord record) {
    restartRecord = record;
  }

  /** Does what the server's protocol thread does in each half of a flush interval. */
  private void runPoll() {
    while (!unreadFrames.isEmpty()) {
      unreadFrames.remove().run();
    }
    replicator.handleLogSynced(syncedSequence);
    if (isFlushDue) {
      replicator.flushOutput();
    } else {
      replicator.sendDueFrames();
    }
    SyncRequest request = replicator.pollSyncRequest();
    if (request == SyncRequest.URGENT) {
      awaitedSequence = disk.getLastSequence();
    }
    isSyncRequested |= request != SyncRequest.NONE && disk.hasUnsyncedRecords();
    startSync();
    isFlushDue = !isFlushDue;
    isDamaged &= !replicator.isVoting();
    pollListener.run();
  }

  private void startSync() {
    if (isSyncing || !isSyncRequested) {
      return;
    }
    isSyncing = true;
    isSyncRequested = false;
    syncCount++;
    long sequence = disk.getLastSequence();
    scheduleTask(syncMicros, () -> finishSync(sequence));
  }

  private void finishSync(long sequence) {
    isSyncing = false;
    disk.syncThrough(sequence);
    if (syncedSequence < awaitedSequence) {
      syncWakeupCount++;
      replicator.handleLogSynced(sequence);
    }
    syncedSequence = sequence;
    startSync();
  }

  private void repeatTask(long intervalMicros, Runnable task) {
    scheduleTask(
        1 + group.random.nextLong(intervalMicros), () -> runPeriodic(intervalMicros, task));
  }

  private void runPeriodic(long intervalMicros, Runnable task) {
    task.run();
    scheduleTask(intervalMicros, () -> runPeriodic(intervalMicros, task));
  }
}

package com.nightjar.skyway.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.link.LinkState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Member 0 of a group whose other members are frames that a test writes. */
final class ScriptedMember implements ReplicationEnvironment, ReplicationListener<Long> {
  static final long START_MICROS = 1_800_000_000_000_000L;

  /** The stream that the scripted reports and segments describe. */
  final int stream;

  final List<Long> seenPositions = new ArrayList<>();
  final List<Long> committedPositions = new ArrayList<>();
  final List<Long> discardedPositions = new ArrayList<>();
  final long[] incarnations;
  Replicator replicator;
  long watermark;
  long clockErrorMicros;
  long peerOriginPosition;
  RecoveryReport peerRecoveryReport =
      new RecoveryReport(true, false, false, 0, 0, 0, false, false, false, false);
  LinkReport peerLinkReport = LinkReport.EMPTY;
  Frame lastFrame;

  private final int memberCount;
  private final FrameCodec codec;
  private final List<byte[]> records = new ArrayList<>();
  private final MachineMarker machineMarker = MachineMarker.createInMemory();
  private int syncedCount;
  private int firstSequence;
  private long nowMicros;
  private long frameSequence;

  ScriptedMember(int memberCount, int stream) {
    this.memberCount = memberCount;
    this.stream = stream;
    this.codec = new FrameCodec(memberCount);
    this.incarnations = new long[memberCount];
    // The member has recovered on this machine before.
    machineMarker.storeIncarnation(1);
    restartProcess(0);
  }

  /** Returns a member that votes, in a group whose logs are empty. */
  static ScriptedMember createVoter(int memberCount, int stream) {
    ScriptedMember member = new ScriptedMember(memberCount, stream);
    for (int peer = 1; peer < memberCount; peer++) {
      member.receiveReport(peer, 0, LogTail.EMPTY);
    }
    member.finishRecovery();
    assertThat(member.replicator.isVoting()).isTrue();
    return member;
  }

  static ReplicationConfig createConfig(int memberCount, long startNonce) {
    List<String> names = IntStream.range(0, memberCount).mapToObj(Integer::toString).toList();
    return new ReplicationConfig(names, 0, startNonce, 2_000, RecoveryConfig.DEFAULT);
  }

  static long createBallot(int round, int leader) {
    return ((long) round << 16) | leader;
  }

  static long getPosition(long offsetMillis) {
    return (START_MICROS + offsetMillis * 1_000) << 10;
  }

  static LogEntry createHorizon(long ballot, long offsetMillis) {
    return LogEntry.createHorizon(ballot, getPosition(offsetMillis), 0);
  }

  static LogEntry createPayload(long ballot, long offsetMillis) {
    return new LogEntry(ballot, EntryKind.PAYLOAD, getPosition(offsetMillis), new byte[] {1});
  }

  /** Drops the unsynced records and the listener's state, and starts a new process. */
  void restartProcess(long storedPosition) {
    records.subList(syncedCount, records.size()).clear();
    seenPositions.clear();
    committedPositions.clear();
    watermark = 0;
    ReplicationConfig config = createConfig(memberCount, nowMicros);
    replicator = Replicators.createReplicator(config, this, this);
    for (int sequence = firstSequence; sequence < records.size(); sequence++) {
      replicator.replayRecord(sequence, ByteBuffer.wrap(records.get(sequence)));
    }
    replicator.setMachineMarker(machineMarker);
    replicator.startRecovery(storedPosition);
    syncAndFlush();
  }

  /** Makes {@code record} the whole durable log of the next process. */
  void replaceLog(ByteBuffer record) {
    records.clear();
    appendRecord(record);
    syncedCount = 1;
  }

  void flushAfter(long elapsedMicros) {
    nowMicros += elapsedMicros;
    replicator.flushOutput();
  }

  void syncAndFlush() {
    syncedCount = records.size();
    replicator.handleLogSynced(syncedCount - 1);
    flushAfter(10_000);
  }

  /** Syncs what the answers require, and then the witness mark if they are a quorum. */
  void finishRecovery() {
    syncAndFlush();
    syncAndFlush();
  }

  StreamReport getSentReport() {
    return lastFrame.report().streams().get(stream);
  }

  void receiveReport(int peer, long promisedBallot, LogTail tail) {
    receiveFrame(peer, createFrame(true, new StreamReport(promisedBallot, tail, 0), List.of()));
  }

  void receiveReports(StreamReport report, int... peers) {
    for (int peer : peers) {
      receiveFrame(peer, createFrame(true, report, List.of()));
    }
  }

  void receiveVotes(long ballot, long index, int... voters) {
    for (int voter : voters) {
      receiveReport(voter, ballot, new LogTail(ballot, index));
    }
  }

  /** Receives a whole log from {@code peer}, whose own report is empty. */
  void receiveLog(int peer, long commitIndex, long segmentWatermark, LogEntry... entries) {
    long ballot = entries[entries.length - 1].ballot;
    Segment segment =
        new Segment(stream, ballot, commitIndex, 0, 0, segmentWatermark, List.of(entries));
    receiveFrame(peer, createFrame(true, StreamReport.EMPTY, List.of(segment)));
  }

  /** Returns the frame of a live peer that has stored this member's incarnation. */
  Frame createFrame(boolean isVoting, StreamReport report, List<Segment> segments) {
    incarnations[0] = Math.max(incarnations[0], lastFrame.incarnations()[0]);
    List<StreamReport> reports = new ArrayList<>();
    for (int index = 0; index < memberCount; index++) {
      reports.add(index == stream ? report : StreamReport.EMPTY);
    }
    long echoedMicros = lastFrame.clocks().monotonicMicros();
    return new Frame(
        frameSequence++,
        false,
        incarnations.clone(),
        Frame.NO_MACHINES,
        new ClockSample(
            nowMicros,
            getTrueMicros(),
            getTrueMicros(),
            getTrueMicros(),
            0,
            getTrueMicros(),
            echoedMicros,
            0),
        new PeerReport(
            isVoting,
            false,
            false,
            false,
            0,
            0,
            0,
            incarnations[0],
            peerOriginPosition,
            0,
            0,
            -1,
            0,
            0,
            peerLinkReport,
            peerRecoveryReport,
            reports),
        segments,
        List.of(),
        List.of());
  }

  void receiveFrame(int peer, Frame frame) {
    replicator.receiveFrame(peer, codec.encodeFrame(frame));
  }

  long getTrueMicros() {
    return START_MICROS + nowMicros;
  }

  @Override
  public long getWallClockMicros() {
    return getTrueMicros() + clockErrorMicros;
  }

  @Override
  public long getMonotonicMicros() {
    return nowMicros;
  }

  @Override
  public void sendFrame(int peer, ByteBuffer frame) {
    lastFrame = codec.decodeFrame(frame);
  }

  @Override
  public LinkState getLinkState(int peer) {
    return LinkState.UNCONGESTED;
  }

  @Override
  public void sendBulkFrame(int peer, ByteBuffer frame) {
    sendFrame(peer, frame);
  }

  @Override
  public long appendRecord(ByteBuffer record) {
    byte[] bytes = new byte[record.remaining()];
    record.get(bytes);
    records.add(bytes);
    return records.size() - 1;
  }

  @Override
  public void truncateLogBefore(long sequence) {
    firstSequence = (int) Math.max(firstSequence, sequence);
  }

  /** Every restart of this member is a reboot. */
  @Override
  public void storeRestartRecord(RestartRecord record) {}

  @Override
  public boolean isVersion6Active() {
    return true;
  }

  @Override
  public Long onEntrySeen(int entryStream, long position, byte[] payload) {
    seenPositions.add(position);
    return position;
  }

  @Override
  public void onEntryCommitted(Long position) {
    committedPositions.add(position);
  }

  @Override
  public void onEntryDiscarded(Long position) {
    discardedPositions.add(position);
  }

  @Override
  public void onWatermark(int watermarkStream, long position) {
    if (watermarkStream == stream) {
      watermark = position;
    }
  }

  @Override
  public void onSnapshotRequired(int peer, long position) {
    throw new AssertionError("unexpected snapshot request for position " + position);
  }
}

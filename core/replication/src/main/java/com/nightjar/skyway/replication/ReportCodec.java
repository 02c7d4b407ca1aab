package com.nightjar.skyway.replication;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The wire format of a {@link PeerReport}. */
final class ReportCodec {
  private static final int VOTING_FLAG = 1;
  private static final int LEAVING_FLAG = 2;
  private static final int RESUMED_FLAG = 4;
  private static final int ABSENCES_FLAG = 8;
  private static final int CONTINUOUS_FLAG = 16;
  private static final int FIRST_INCARNATIONS_FLAG = 32;

  // The flags of a recovery report. Its masks are usually empty, and then omitted.
  private static final int WITNESS_FLAG = 1;
  private static final int ATTESTED_FLAG = 2;
  private static final int LOST_DATA_FLAG = 4;
  private static final int MASKS_FLAG = 8;
  private static final int FIRST_START_BLOCKED_FLAG = 16;
  private static final int UNUSED_FLAG = 32;
  private static final int FIRST_START_EXPIRED_FLAG = 64;
  private static final int PAUSED_FLAG = 128;

  // The flags of a stream report announce its optional fields.
  private static final int OLDER_TAIL_FLAG = 1;
  private static final int FENCES_FLAG = 2;

  private final int memberCount;
  private final FieldCodec fields;

  ReportCodec(int memberCount) {
    this.memberCount = memberCount;
    this.fields = new FieldCodec(memberCount);
  }

  static void writeReport(ByteBuffer output, PeerReport report) {
    boolean hasAbsences = (report.longSilentMask() | report.absentMask()) != 0;
    output.put(
        (byte)
            ((report.isVoting() ? VOTING_FLAG : 0)
                | (report.isLeaving() ? LEAVING_FLAG : 0)
                | (report.isResumed() ? RESUMED_FLAG : 0)
                | (report.isContinuous() ? CONTINUOUS_FLAG : 0)
                | (report.firstIncarnationMask() != 0 ? FIRST_INCARNATIONS_FLAG : 0)
                | (hasAbsences ? ABSENCES_FLAG : 0)));
    if (hasAbsences) {
      output.putInt(report.longSilentMask()).putInt(report.absentMask());
    }
    if (report.firstIncarnationMask() != 0) {
      output.putInt(report.firstIncarnationMask());
    }
    output.putLong(report.storedIncarnation());
    output.putLong(report.originPosition()).putLong(report.releasedPosition());
    output.putInt(report.lowLagMask()).putInt(report.livePeerMask());
    output.putInt(report.suspectMask()).putInt(report.relayMask());
    writeLinkReport(output, report.link());
    writeRecoveryReport(output, report.recovery());
    for (StreamReport stream : report.streams()) {
      writeStreamReport(output, stream);
    }
  }

  private static void writeLinkReport(ByteBuffer output, LinkReport report) {
    writeDuration(output, report.voteDelayMicros());
    writeDuration(output, report.frameIntervalMicros());
    writeDuration(output, report.quorumRoundTripMicros());
    writeDuration(output, report.requestedLeadMicros());
    writeDuration(output, report.appendLeadMicros());
    writeDuration(output, report.syncLatencyMicros());
    output.put((byte) (report.hasLinkBacklog() ? 1 : 0));
  }

  private static void writeDuration(ByteBuffer output, long micros) {
    output.putInt(Math.clamp(micros, 0, Integer.MAX_VALUE));
  }

  private static void writeStreamReport(ByteBuffer output, StreamReport report) {
    LogTail tail = report.tail();
    boolean hasOlderTail = tail.ballot() != report.promisedBallot();
    boolean hasFences = !report.fences().isEmpty();
    output.put((byte) ((hasOlderTail ? OLDER_TAIL_FLAG : 0) | (hasFences ? FENCES_FLAG : 0)));
    output.putLong(report.promisedBallot()).putLong(tail.index());
    output.putInt((int) Math.min(tail.index() - report.commitIndex(), Integer.MAX_VALUE));
    if (hasOlderTail) {
      output.putLong(tail.ballot());
    }
    if (hasFences) {
      FieldCodec.writeFences(output, report.fences());
    }
  }

  private static void writeRecoveryReport(ByteBuffer output, RecoveryReport report) {
    boolean hasMasks = (report.silentMask() | report.suspendedMask() | report.proxyMask()) != 0;
    output.put(
        (byte)
            ((report.isWitness() ? WITNESS_FLAG : 0)
                | (report.isAttested() ? ATTESTED_FLAG : 0)
                | (report.hasLostData() ? LOST_DATA_FLAG : 0)
                | (hasMasks ? MASKS_FLAG : 0)
                | (report.isFirstStartBlocked() ? FIRST_START_BLOCKED_FLAG : 0)
                | (report.hasFirstStartExpired() ? FIRST_START_EXPIRED_FLAG : 0)
                | (report.wasPausedAsVoter() ? PAUSED_FLAG : 0)
                | (report.isUnused() ? UNUSED_FLAG : 0)));
    if (hasMasks) {
      output.putInt(report.silentMask()).putInt(report.suspendedMask()).putInt(report.proxyMask());
    }
  }

  PeerReport readReport(ByteBuffer input) {
    int flags = input.get();
    boolean hasAbsences = (flags & ABSENCES_FLAG) != 0;
    return new PeerReport(
        (flags & VOTING_FLAG) != 0,
        (flags & LEAVING_FLAG) != 0,
        (flags & RESUMED_FLAG) != 0,
        (flags & CONTINUOUS_FLAG) != 0,
        hasAbsences ? input.getInt() : 0,
        hasAbsences ? input.getInt() : 0,
        (flags & FIRST_INCARNATIONS_FLAG) != 0 ? input.getInt() : 0,
        FieldCodec.readUnsigned(input, "storedIncarnation"),
        FieldCodec.readUnsigned(input, "originPosition"),
        FieldCodec.readUnsigned(input, "releasedPosition"),
        input.getInt(),
        input.getInt(),
        input.getInt(),
        input.getInt(),
        readLinkReport(input),
        readRecoveryReport(input),
        readStreamReports(input));
  }

  private static LinkReport readLinkReport(ByteBuffer input) {
    return new LinkReport(
        readDuration(input),
        readDuration(input),
        readDuration(input),
        readDuration(input),
        readDuration(input),
        readDuration(input),
        input.get() != 0);
  }

  private static long readDuration(ByteBuffer input) {
    return FieldCodec.requireRange("duration", input.getInt(), 0, Integer.MAX_VALUE);
  }

  private RecoveryReport readRecoveryReport(ByteBuffer input) {
    int flags = input.get();
    boolean hasMasks = (flags & MASKS_FLAG) != 0;
    int fullMask = MemberMasks.createFullMask(memberCount);
    return new RecoveryReport(
        (flags & WITNESS_FLAG) != 0,
        (flags & ATTESTED_FLAG) != 0,
        (flags & LOST_DATA_FLAG) != 0,
        hasMasks ? input.getInt() & fullMask : 0,
        hasMasks ? input.getInt() & fullMask : 0,
        hasMasks ? input.getInt() & fullMask : 0,
        (flags & FIRST_START_BLOCKED_FLAG) != 0,
        (flags & FIRST_START_EXPIRED_FLAG) != 0,
        (flags & PAUSED_FLAG) != 0,
        (flags & UNUSED_FLAG) != 0);
  }

  private List<StreamReport> readStreamReports(ByteBuffer input) {
    List<StreamReport> streams = new ArrayList<>(memberCount);
    for (int stream = 0; stream < memberCount; stream++) {
      streams.add(readStreamReport(input));
    }
    return streams;
  }

  private StreamReport readStreamReport(ByteBuffer input) {
    int flags = input.get();
    long promisedBallot = fields.readBallot(input);
    long index = FieldCodec.readIndex(input, "tail index");
    long uncommittedCount = FieldCodec.requireRange("uncommitted count", input.getInt(), 0, index);
    long ballot = (flags & OLDER_TAIL_FLAG) != 0 ? fields.readBallot(input) : promisedBallot;
    FieldCodec.requireRange("tail ballot", ballot, 0, promisedBallot);
    return new StreamReport(
        promisedBallot,
        new LogTail(ballot, index),
        uncommittedCount == Integer.MAX_VALUE ? 0 : index - uncommittedCount,
        (flags & FENCES_FLAG) != 0 ? fields.readFences(input) : FenceState.NONE);
  }
}

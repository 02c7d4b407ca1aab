package com.nightjar.skyway.replication;

import com.nightjar.skyway.replication.RestartRecord.Heartbeat;
import java.util.OptionalLong;

/**
 * Lets a voter that restarts within one boot continue like one that was paused. Its {@link
 * RestartRecord} proves that its log lacks nothing that it has reported. It takes the very next
 * incarnation, so whatever has superseded the previous process supersedes this one too.
 *
 * <p>A process that was paused for {@link #MAX_PAUSE_MICROS} must resume too, because its member
 * may have been moved to another machine and attested meanwhile. A shorter pause or restart rules
 * that out, so it leaves the member <i>continuous</i>.
 */
final class Resumption {
  /** No shorter than the time for which a replica without a majority answers reads. */
  static final long MAX_PAUSE_MICROS = 10_000_000;

  private final ReplicationEnvironment environment;
  private final MemberState member;
  private final MemberClock clock;
  private RestartRecord storedRecord = RestartRecord.NONE;
  private long startedAtMicros;
  private long lastPollMicros;

  Resumption(ReplicationEnvironment environment, MemberState member, MemberClock clock) {
    this.environment = environment;
    this.member = member;
    this.clock = clock;
  }

  void setStoredRecord(RestartRecord record) {
    storedRecord = record;
  }

  /** Takes the next incarnation if the replayed log is current, and returns whether it did. */
  boolean resumeIncarnation() {
    long loggedIncarnation = member.incarnations[member.memberIndex];
    // Copies of a log reuse its sequence numbers, but no two processes share an incarnation.
    boolean isLogCurrent =
        member.isWitness
            && storedRecord.syncedIncarnation() <= loggedIncarnation
            && loggedIncarnation <= storedRecord.incarnation()
            && storedRecord.syncedSequence() <= member.durableSequence;
    startedAtMicros = clock.getNowMicros();
    lastPollMicros = startedAtMicros;
    boolean isResumed =
        isLogCurrent
            && storedRecord.incarnation() != 0
            && member.resumeIncarnation(storedRecord.incarnation());
    member.absentMask = isResumed ? storedRecord.absentMask() : 0;
    member.isContinuous = isResumed && storedRecord.isContinuousAt(clock.getMachineMicros());
    return isResumed;
  }

  /** Returns the service time that the last voting process of this boot would show now. */
  OptionalLong findServiceMicros() {
    return storedRecord.heartbeat().equals(Heartbeat.NONE)
        ? OptionalLong.empty()
        : OptionalLong.of(storedRecord.heartbeat().getServiceMicrosAt(clock.getMachineMicros()));
  }

  /** Takes another incarnation after a long pause of this process, and returns whether it did. */
  boolean pollPause() {
    long pauseMicros = clock.getNowMicros() - lastPollMicros;
    lastPollMicros = clock.getNowMicros();
    if (pauseMicros < MAX_PAUSE_MICROS) {
      return false;
    }
    member.wasPausedAsVoter |= member.isVoting;
    member.isContinuous = false;
    if (!canResume() || !member.resumeIncarnation(member.ownIncarnation)) {
      member.startIncarnation();
    }
    updateRecord();
    return true;
  }

  /**
   * Returns whether {@code frame} echoes another process with this incarnation, as after the
   * machine was reverted to a snapshot of its memory.
   */
  boolean isIncarnationReused(Frame frame) {
    long echoedMicros = frame.clocks().echoedMicros();
    return member.isResumed
        && frame.incarnations()[member.memberIndex] == member.ownIncarnation
        && echoedMicros > 0
        && (echoedMicros < startedAtMicros || echoedMicros > clock.getNowMicros());
  }

  /** Must run before any frame reports a new incarnation or a newly synced record. */
  void updateRecord() {
    RestartRecord record = createRecord();
    if (!record.equals(storedRecord)) {
      environment.storeRestartRecord(record);
      storedRecord = record;
    }
  }

  private boolean canResume() {
    return member.isVoting || member.isResumed;
  }

  private RestartRecord createRecord() {
    if (!canResume()) {
      return RestartRecord.NONE;
    }
    boolean isSynced = member.durableIncarnations[member.memberIndex] == member.ownIncarnation;
    return new RestartRecord(
        member.ownIncarnation,
        isSynced ? member.ownIncarnation : storedRecord.syncedIncarnation(),
        isSynced ? member.durableSequence : storedRecord.syncedSequence(),
        member.absentMask,
        createHeartbeat());
  }

  private Heartbeat createHeartbeat() {
    Heartbeat previous = storedRecord.heartbeat();
    long machineMicros = clock.getMachineMicros();
    if (!previous.equals(Heartbeat.NONE)
        && machineMicros - previous.machineMicros() < Heartbeat.INTERVAL_MICROS) {
      return previous;
    }
    // A pause or restart that has ended the continuity has also left the heartbeat too old.
    return member.isVoting
        ? new Heartbeat(machineMicros, clock.getServiceMicros())
        : storedRecord.advanceHeartbeat(machineMicros).heartbeat();
  }
}

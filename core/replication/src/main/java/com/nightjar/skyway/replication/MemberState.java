package com.nightjar.skyway.replication;

/** The state of this member that belongs to no single stream. */
final class MemberState {
  static final int NONCE_BITS = 40;

  /** The nonce of a suspended incarnation. No start uses it. */
  private static final long SUSPENSION_NONCE = (1L << NONCE_BITS) - 1;

  final int memberCount;
  final int memberIndex;
  final int majority;
  final long flushIntervalMicros;

  PollIntervals pollIntervals;

  /** The time between two polls of the runtime. */
  long pollIntervalMicros;

  /** See {@link Replicators#getDeferralMicros}. */
  final long deferralMicros;

  /** The highest known incarnation of each member: a counter above the bits of a start nonce. */
  final long[] incarnations;

  /** The highest known machine incarnation of each member. See {@link MachineTracker}. */
  final long[] machineIncarnations;

  /** The machine incarnation of this process. */
  long ownMachineIncarnation;

  /** No earlier process of this member can still vote, by the marker or an operator's statement. */
  boolean isOnlyProcess;

  /** The incarnations that the local log holds durably. */
  long[] durableIncarnations;

  /** The last record that the local log holds durably. */
  long durableSequence;

  /** See {@link Resumption}. It ends with the incarnation. */
  boolean isResumed;

  /**
   * This process has resumed, and since the member's last vote no restart or pause has interrupted
   * it for {@link Resumption#MAX_PAUSE_MICROS}.
   */
  boolean isContinuous;

  /** See {@link ReplicationEnvironment#isVersion6Active}. It is refreshed at each flush. */
  boolean isVersion6Active;

  /** This process voted until a pause, and has resumed after it. It ends at the next vote. */
  boolean wasPausedAsVoter;

  /** How often the member has resumed with this log. */
  long resumptionCount;

  /** The incarnation of this process. It is current while it equals its entry in the vector. */
  long ownIncarnation;

  /** Entries at or below this position exist in plan stores only, after a restore. */
  long originPosition;

  /** The local plan store durably covers every entry at or below this position. */
  long releasedPosition;

  /** See {@link Replicator#setFirstStartBlocked}. */
  boolean isFirstStartBlocked;

  /** The service time has reached {@link RecoveryConfig#firstStartDeadlineMicros}. */
  boolean hasFirstStartExpired = true;

  /** Recovery has enough answers. The member votes as soon as its plan store is complete. */
  boolean hasRecoveryQuorum;

  /** The starting service time comes from a voter, or from clocks that are no wrong minority. */
  boolean hasClockQuorum;

  /** A recovery has ended with this disk, so it holds all that the member has voted for. */
  boolean isWitness;

  boolean isWitnessDurable;

  /** See {@link Replicator#markDataLost}. */
  boolean hasLostData;

  /** See {@link Replicator#markSuccessor}. */
  boolean isSuccessor;

  /** See {@link Replicator#markUnused}. */
  boolean isMarkedUnused;

  /** An {@link OperatorStatement} names the current incarnation. */
  boolean isAttested;

  /** See {@link RecoveryReport#silentMask}. */
  int silentMask;

  /** See {@link PeerReport#longSilentMask}. */
  int longSilentMask;

  /** See {@link PeerReport#absentMask}. Only the {@link RestartRecord} stores it. */
  int absentMask;

  /**
   * See {@link RecoveryReport#proxyMask}. Proxies are never stored. They outlast a pause, but only
   * a voter reports them, because a paused process may have been superseded.
   */
  int proxyMask;

  /**
   * The members of which this process, while it voted, knew no incarnation before the present one.
   * A member leaves the mask once it reports a finished recovery.
   */
  int firstIncarnationMask;

  /** How far ahead of the clock this member closes its own stream. See {@link WatermarkLead}. */
  long watermarkLeadMicros;

  /** The longest that a record of the last or the present log sync has waited. */
  long syncLatencyMicros;

  boolean isVoting;
  boolean isLeaving;

  /** Rises whenever the peers should hear of a change before the next heartbeat. */
  long changeCount;

  private final long nonce;

  MemberState(ReplicationConfig config) {
    memberCount = config.getMemberCount();
    memberIndex = config.memberIndex();
    majority = memberCount / 2 + 1;
    flushIntervalMicros = config.flushIntervalMicros();
    pollIntervals = PollIntervals.createUniform(flushIntervalMicros);
    pollIntervalMicros = pollIntervals.frameMicros();
    deferralMicros = Replicators.getDeferralMicros(flushIntervalMicros);
    incarnations = new long[memberCount];
    machineIncarnations = new long[memberCount];
    durableIncarnations = new long[memberCount];
    nonce = Math.floorMod(config.startNonce(), SUSPENSION_NONCE);
    originPosition = config.recovery().originPosition();
  }

  static long getNonce(long incarnation) {
    return incarnation & SUSPENSION_NONCE;
  }

  /** Takes an incarnation above every known one. The member does not vote until it recovers. */
  void startIncarnation() {
    long highest = Math.max(incarnations[memberIndex], machineIncarnations[memberIndex]);
    ownIncarnation = (((highest >>> NONCE_BITS) + 1) << NONCE_BITS) | nonce;
    incarnations[memberIndex] = ownIncarnation;
    isResumed = false;
    isContinuous = false;
    wasPausedAsVoter = false;
    longSilentMask = 0;
    absentMask = 0;
    proxyMask = 0;
    resetRecovery();
  }

  private void resetRecovery() {
    hasRecoveryQuorum = false;
    isVoting = false;
    isAttested = false;
    silentMask = 0;
    changeCount++;
    isOnlyProcess &= hasLatestMachine();
    if (!isOnlyProcess) {
      takeMachineIncarnation();
    }
  }

  /** Returns whether frames and the log carry {@link #machineIncarnations}. */
  boolean isTrackingMachines() {
    return isVersion6Active && memberCount % 2 == 0;
  }

  boolean hasLatestMachine() {
    return machineIncarnations[memberIndex] == ownMachineIncarnation;
  }

  void takeMachineIncarnation() {
    ownMachineIncarnation = ownIncarnation;
    machineIncarnations[memberIndex] = Math.max(machineIncarnations[memberIndex], ownIncarnation);
  }

  /** Takes the incarnation right after {@code previous}, unless that one is a suspension. */
  boolean resumeIncarnation(long previous) {
    isResumed = getNonce(previous + 1) != SUSPENSION_NONCE;
    if (isResumed) {
      ownIncarnation = previous + 1;
      incarnations[memberIndex] = ownIncarnation;
      resumptionCount++;
      resetRecovery();
    }
    return isResumed;
  }

  /** Returns a number that rises with each incarnation. */
  long getIncarnationCounter() {
    return (ownIncarnation >>> NONCE_BITS) + resumptionCount;
  }

  /** Returns how many members may fail or lose their disks at one time. */
  int getFaultLimit() {
    return memberCount - majority;
  }

  boolean isSuspended(int member) {
    return isSuspension(incarnations[member]);
  }

  static boolean isSuspension(long incarnation) {
    return getNonce(incarnation) == SUSPENSION_NONCE;
  }

  long getSuspendedIncarnation(int member) {
    return incarnations[member] | SUSPENSION_NONCE;
  }

  /** See {@link RecoveryReport#suspendedMask}. */
  int getDurableSuspendedMask() {
    int mask = 0;
    for (int member = 0; member < memberCount; member++) {
      if (isSuspended(member)) {
        mask = MemberMasks.addMember(mask, member);
      }
    }
    return selectCurrentMembers(mask, durableIncarnations);
  }

  /** Returns the members of {@code mask} whose highest known incarnation is in {@code vector}. */
  int selectCurrentMembers(int mask, long[] vector) {
    int currentMask = mask;
    for (int member = 0; currentMask != 0 && member < memberCount; member++) {
      if (vector[member] != incarnations[member]) {
        currentMask = MemberMasks.removeMember(currentMask, member);
      }
    }
    return currentMask;
  }

  boolean isUnused() {
    return isMarkedUnused && !isWitnessDurable;
  }

  RecoveryReport createRecoveryReport() {
    return new RecoveryReport(
        isWitnessDurable,
        isAttested,
        hasLostData && !isWitnessDurable,
        silentMask,
        getDurableSuspendedMask(),
        isVoting ? proxyMask : 0,
        isFirstStartBlocked,
        hasFirstStartExpired,
        wasPausedAsVoter,
        isUnused());
  }
}

package com.nightjar.skyway.replication;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a started member may vote. A rolled-back disk looks like a good one, so every start
 * recovers (Michael et al., "Recovering Shared Objects Without Stable Storage", DISC 2017).
 *
 * <p>A peer's {@link Answer} starts at a report that it sent after it had stored this member's
 * incarnation. The member catches up with a {@link RecoveryQuorum} of answers, completes its plan
 * store, syncs its witness mark, and then votes.
 */
final class Recovery {
  /** Gives every running peer time to answer before a forced recovery goes on without it. */
  private static final long FORCED_DELAY_MICROS = 2_000_000;

  /** Gives the other quorums, which do not rely on the {@link RestartRecord}, time to form. */
  private static final long RESUMPTION_DELAY_MICROS = 2_000_000;

  private final MemberState member;
  private final MemberClock clock;
  private final PeerGroup peers;
  private final List<StreamReplica> streams;
  private final ListenerQueue events;
  private final RecoveryMessage message;
  private final @Nullable Answer[] answers;

  /** The members that have answered this process with data, in any incarnation. */
  private int survivorMask;

  private long startedAtMicros;

  /** See {@link Replicator#setLossBound}. */
  private OptionalLong lossBound = OptionalLong.of(0);

  private boolean hasForcedQuorum;
  private boolean isFounder;

  Recovery(
      MemberState member,
      MemberClock clock,
      PeerGroup peers,
      List<StreamReplica> streams,
      ListenerQueue events,
      ReplicationConfig config) {
    this.member = member;
    this.clock = clock;
    this.peers = peers;
    this.streams = streams;
    this.events = events;
    this.message = new RecoveryMessage(config.memberNames());

    this.answers = new Answer[member.memberCount];
  }

  /** Starts again with an incarnation above every known one. */
  void startIncarnation() {
    member.startIncarnation();
    startRecovery();
  }

  /** Starts to collect answers for the member's new incarnation. */
  void startRecovery() {
    streams.forEach(stream -> stream.setFences(FenceState.NONE.inheritState(stream.getFences())));
    Arrays.fill(answers, null);
    startedAtMicros = clock.getNowMicros();
  }

  void recordAnswer(PeerLink link) {
    // The members that answer also set the clock, so each must have given a clock sample.
    if (member.hasRecoveryQuorum
        || link.getReport().storedIncarnation() != member.ownIncarnation
        || !link.delay.hasSample()) {
      return;
    }
    if (holdsData(link.getReport().recovery(), link.getReport().releasedPosition())) {
      survivorMask = MemberMasks.addMember(survivorMask, link.peer);
    }
    Answer previous = answers[link.peer];
    Answer latest = new Answer(link);
    if (previous != null && previous.isCurrent(peers) && hasSameRole(previous, latest)) {
      previous.lowerTails();
    } else {
      answers[link.peer] = latest;
    }
  }

  void requireLossBound() {
    lossBound = OptionalLong.empty();
  }

  boolean isAwaitingLossBound() {
    return hasForcedQuorum && lossBound.isEmpty();
  }

  void setLossBound(long position) {
    lossBound = OptionalLong.of(position);
  }

  void advanceRecovery() {
    hasForcedQuorum = false;
    if (member.isVoting
        || member.isSuperseded
        || member.durableIncarnations[member.memberIndex] != member.ownIncarnation) {
      return;
    }
    if (!member.hasRecoveryQuorum) {
      member.hasRecoveryQuorum = member.hasClockQuorum && completeQuorum();
    }
    if (member.hasRecoveryQuorum && events.isStoreComplete()) {
      member.isWitness = true;
      if (member.isWitnessDurable
          && streams.stream().allMatch(Recovery::hasDurableFencesAndEpoch)) {
        member.isVoting = true;
        member.changeCount++;
        // The operator accepted one loss, and not another after a later suspension.
        member.isForced = false;
      }
    }
  }

  /** Records that the disk lacks nothing, by the statement of an operator. */
  void attestMember() {
    member.isAttested = !member.isVoting;
    member.changeCount++;
  }

  RecoveryStatus createStatus(boolean isAwaitingProxies) {
    return new RecoveryStatus(
        member.ownIncarnation,
        member.isWitnessDurable,
        member.isUnused(),
        hasRun(),
        message.listNames(member.getDurableSuspendedMask()),
        isAwaitingProxies,
        member.isSuperseded,
        isFounder);
  }

  /** A successor's stores fill before its first start, so its lost data proves nothing. */
  private boolean hasRun() {
    return hasPromise()
        || (!member.isSuccessor
            && new RecoveryQuorum(member, listAnswers(_ -> true)).getLostDataMask() != 0);
  }

  /** Returns whether this member, or any peer that it has heard, has promised a ballot. */
  private boolean hasPromise() {
    return streams.stream().anyMatch(stream -> stream.getPromisedBallot() != 0);
  }

  /** Returns what recovery waits for, or an empty string once the member votes in a majority. */
  String describeProgress(PeerHealth health) {
    if (member.isSuperseded) {
      return RecoveryMessage.SUPERSEDED;
    }
    if (member.isVoting) {
      return health.hasMajority()
          ? ""
          : message.describeMinority(
              MemberMasks.addMember(health.getLivePeerMask(), member.memberIndex));
    }
    if (member.durableIncarnations[member.memberIndex] != member.ownIncarnation) {
      return "syncing the log";
    }
    if (!member.hasRecoveryQuorum) {
      RecoveryQuorum quorum = new RecoveryQuorum(member, listReachableAnswers());
      if (quorum.hasMajority() && !member.hasClockQuorum) {
        return message.describeAnswers(quorum) + RecoveryMessage.DIFFERENT_CLOCKS;
      }
      if (quorum.hasResumedQuorum()) {
        return message.describeAnswers(quorum) + RecoveryMessage.CATCHING_UP;
      }
      return message.describeAnswers(quorum)
          + (member.isForced && quorum.hasMajority() && !quorum.isComplete(hasPromise())
              ? findForcedObstacle(quorum)
                  .orElse(
                      isAwaitingLossBound()
                          ? RecoveryMessage.MISSING_SHARD
                          : RecoveryMessage.CATCHING_UP)
              : RecoveryMessage.selectAdvice(quorum, hasPromise(), member.isSuccessor));
    }
    return events.isStoreComplete()
        ? "syncing the log"
        : "waiting for a snapshot of the plan store through position "
            + HexFormat.of().toHexDigits(events.getRequiredPosition());
  }

  private static boolean hasDurableFencesAndEpoch(StreamReplica stream) {
    StreamReport durable = stream.getDurableReport();
    return stream.getFences().equals(durable.fences())
        && Ballots.getEpoch(stream.getPromisedBallot())
            == Ballots.getEpoch(durable.promisedBallot());
  }

  private static boolean holdsData(RecoveryReport report, long releasedPosition) {
    return report.isWitness() || (report.hasLostData() && releasedPosition > 0);
  }

  /** Returns why a forced recovery from {@code quorum} could lose more than the missing disks. */
  private Optional<String> findForcedObstacle(RecoveryQuorum quorum) {
    int missingMask = quorum.getMissingMask();
    if ((survivorMask & missingMask) != 0) {
      return Optional.of(message.describeSilentSurvivors(survivorMask & missingMask));
    }
    if (missingMask != 0
        && survivorMask == 0
        && !holdsData(member.createRecoveryReport(), member.releasedPosition)) {
      return Optional.of(RecoveryMessage.NO_SURVIVOR);
    }
    // Such a member may have fetched entries, and would be superseded.
    for (int peer : MemberMasks.listMembers(missingMask)) {
      if (clock.getNowMicros() - peers.getLink(peer).getReceivedAtMicros() < FORCED_DELAY_MICROS) {
        return Optional.of(RecoveryMessage.PENDING_ANSWER);
      }
    }
    int rewindMask = 0;
    for (Answer answer : listAnswers(answer -> answer.link.getReport().recovery().needsRewind())) {
      rewindMask = MemberMasks.addMember(rewindMask, answer.link.peer);
    }
    return rewindMask == 0
        ? Optional.empty()
        : Optional.of(message.describeUnforcedSurvivors(rewindMask));
  }

  /** A report supports a quorum only with the logs that the peer had in that role. */
  private boolean hasSameRole(Answer first, Answer second) {
    return first.report.isVoting() == second.report.isVoting()
        && first.report.recovery().isWitness() == second.report.recovery().isWitness()
        && first.report.recovery().isUnused() == second.report.recovery().isUnused()
        && first.report.recovery().isAttested() == second.report.recovery().isAttested()
        && first.report.recovery().hasLostData() == second.report.recovery().hasLostData()
        && first.report.recovery().isFirstStartBlocked()
            == second.report.recovery().isFirstStartBlocked()
        && first.getAbsentMask(member) == second.getAbsentMask(member)
        && first.getProxyMask(member) == second.getProxyMask(member);
  }

  private boolean completeQuorum() {
    long now = clock.getNowMicros();
    List<Answer> satisfied = listAnswers(answer -> answer.refreshSatisfaction(streams, now));
    RecoveryQuorum quorum = new RecoveryQuorum(member, satisfied);
    if (quorum.hasVoterQuorum()) {
      return true;
    }
    if (quorum.isComplete(hasPromise())
        && isQuorumConfirmed(satisfied, confirmed -> confirmed.isComplete(hasPromise()))) {
      if (!hasPromise()) {
        isFounder = true;
        adoptHighestStore(satisfied);
      }
      return true;
    }
    if (quorum.hasResumedQuorum()
        && now - startedAtMicros >= RESUMPTION_DELAY_MICROS
        && satisfied.containsAll(listReachableAnswers())
        && isQuorumConfirmed(satisfied, RecoveryQuorum::hasResumedQuorum)) {
      return true;
    }
    hasForcedQuorum =
        member.isForced
            && quorum.hasMajority()
            && findForcedObstacle(quorum).isEmpty()
            && !isIncludedByForcedPeer()
            && satisfied.containsAll(listReachableAnswers())
            && !new RecoveryQuorum(member, listReachableAnswers()).isComplete(hasPromise())
            && now - startedAtMicros >= FORCED_DELAY_MICROS;
    if (hasForcedQuorum && lossBound.isPresent()) {
      adoptHighestStore(satisfied);
      member.forcedMask = MemberMasks.removeMember(quorum.getAnswerMask(), member.memberIndex);
      startEpoch();
      return true;
    }
    return false;
  }

  /** Returns whether a reachable peer has forced a recovery that this member can finish from. */
  private boolean isIncludedByForcedPeer() {
    return listReachableAnswers().stream()
        .mapToInt(answer ->
            member.selectCurrentMembers(
                answer.link.getReport().recovery().forcedMask(), answer.link.getIncarnations()))
        .anyMatch(mask -> MemberMasks.containsMember(mask, member.memberIndex));
  }

  /** The missing disks may hold any ballot of a promised epoch, also if no log here has one. */
  private void startEpoch() {
    long ballot = streams.stream().mapToLong(StreamReplica::getPromisedBallot).max().orElseThrow();
    streams.forEach(stream -> stream.raisePromise(Ballots.createNextEpoch(ballot, stream.stream)));
    ForcedRecovery previous = member.forcedRecovery;
    member.forcedRecovery =
        new ForcedRecovery(
            Math.max(Ballots.getEpoch(ballot) + 1, previous.epoch()),
            Math.max(clock.getServiceMicros(), previous.timeMicros() + 1),
            Math.max(lossBound.orElseThrow(), previous.lossBound()),
            ForcedRecovery.hashTails(streams));
  }

  /**
   * Returns whether the senders of a quorum all ran at one instant at which their answers were
   * satisfied. All then held this incarnation, so every later recovery learns of it.
   */
  private boolean isQuorumConfirmed(List<Answer> satisfied, Predicate<RecoveryQuorum> isQuorum) {
    return satisfied.isEmpty()
        || satisfied.stream()
            .mapToLong(Answer::getSatisfiedAtMicros)
            .mapToObj(micros -> listAnswers(answer -> answer.isConfirmedAt(micros)))
            .anyMatch(confirmed -> isQuorum.test(new RecoveryQuorum(member, confirmed)));
  }

  /** Makes the highest plan store the start of the group's history, as the logs may lack it. */
  private void adoptHighestStore(List<Answer> quorum) {
    long position = Math.max(member.originPosition, member.releasedPosition);
    for (Answer answer : quorum) {
      position = Math.max(position, answer.link.getReport().releasedPosition());
    }
    member.originPosition = position;
  }

  private List<Answer> listReachableAnswers() {
    return listAnswers(answer -> answer.link.isReachable(clock.getNowMicros()));
  }

  /** Returns the answers of the peers' current incarnations that {@code filter} accepts. */
  private List<Answer> listAnswers(Predicate<Answer> filter) {
    List<Answer> selected = new ArrayList<>();
    for (Answer answer : answers) {
      if (answer != null && answer.isCurrent(peers) && filter.test(answer)) {
        selected.add(answer);
      }
    }
    return selected;
  }
}

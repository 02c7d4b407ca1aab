package com.nightjar.skyway.replication;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a started member may vote. A rolled-back disk looks like a good one, so every start
 * recovers (Michael et al., "Recovering Shared Objects Without Stable Storage", DISC 2017).
 *
 * <p>A peer's {@link RecoveryResponse} starts at a report that it sent after it had stored this
 * member's incarnation. The member catches up with a {@link RecoveryQuorum} of answers, completes
 * its plan store, syncs its witness mark, and then votes.
 */
final class Recovery {

  /** Gives the other quorums, which do not rely on the {@link RestartRecord}, time to form. */
  private static final long RESUMPTION_DELAY_MICROS = 2_000_000;

  private final MemberState member;
  private final MemberClock clock;
  private final PeerGroup peers;
  private final List<StreamReplica> streams;
  private final ListenerQueue events;
  private final RecoveryMessage message;
  private final @Nullable RecoveryResponse[] answers;
  private final long firstStartDeadlineMicros;

  private long startedAtMicros;

  private long attestationDueMicros = Long.MAX_VALUE;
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

    this.firstStartDeadlineMicros = config.recovery().firstStartDeadlineMicros();
    this.answers = new RecoveryResponse[member.memberCount];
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
    attestationDueMicros = Long.MAX_VALUE;
    startedAtMicros = clock.getNowMicros();
  }

  void recordResponse(PeerLink link, long[] machineIncarnations) {
    // The members that answer also set the clock, so each must have given a clock sample.
    if (member.hasRecoveryQuorum
        || link.getReport().storedIncarnation() != member.ownIncarnation
        || (machineIncarnations.length > 0
            && machineIncarnations[member.memberIndex] != member.ownMachineIncarnation)
        || !link.delay.hasSample()) {
      return;
    }
    RecoveryResponse previous = answers[link.peer];
    RecoveryResponse latest = new RecoveryResponse(link);
    if (previous != null && previous.isCurrent(peers) && hasSameRole(previous, latest)) {
      previous.lowerTails();
    } else {
      answers[link.peer] = latest;
    }
  }

  void advanceRecovery() {
    member.hasFirstStartExpired = clock.getServiceMicros() >= firstStartDeadlineMicros;
    applyDueAttestation();
    if (member.isVoting
        || member.durableIncarnations[member.memberIndex] != member.ownIncarnation) {
      return;
    }
    if (!member.hasRecoveryQuorum) {
      member.hasRecoveryQuorum = member.hasClockQuorum && completeQuorum();
    }
    if (member.hasRecoveryQuorum && events.isStoreComplete()) {
      member.isWitness = true;
      if (member.isWitnessDurable && streams.stream().allMatch(Recovery::hasDurableFences)) {
        member.isVoting = true;
        member.wasPausedAsVoter = false;
        member.changeCount++;
      }
    }
  }

  /**
   * Records that the disk lacks nothing, by the statement of an operator. It takes effect once this
   * process has run for {@code minUptimeMicros}.
   */
  void attestMember(long minUptimeMicros) {
    attestationDueMicros = minUptimeMicros;
    applyDueAttestation();
  }

  private void applyDueAttestation() {
    if (clock.getNowMicros() >= attestationDueMicros) {
      attestationDueMicros = Long.MAX_VALUE;
      member.isAttested = !member.isVoting;
      member.changeCount++;
    }
  }

  RecoveryStatus createStatus(boolean isAwaitingProxies) {
    return new RecoveryStatus(
        member.ownIncarnation,
        member.isWitnessDurable,
        member.isUnused(),
        hasRun(),
        message.listNames(member.getDurableSuspendedMask()),
        Arrays.stream(member.incarnations).boxed().toList(),
        isAwaitingProxies,
        isFounder,
        !member.hasRecoveryQuorum
            && new RecoveryQuorum(member, listReachableResponses()).isAwaitingOnlyProcess());
  }

  /** A successor's stores fill before its first start, so its lost data proves nothing. */
  private boolean hasRun() {
    return hasPromise()
        || (!member.isSuccessor
            && new RecoveryQuorum(member, listResponses(_ -> true)).getLostDataMask() != 0);
  }

  /** Returns whether this member, or any peer that it has heard, has promised a ballot. */
  private boolean hasPromise() {
    return streams.stream().anyMatch(stream -> stream.getPromisedBallot() != 0);
  }

  /** Returns what recovery waits for, or an empty string once the member votes in a majority. */
  String describeProgress(PeerHealth health) {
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
      RecoveryQuorum quorum = new RecoveryQuorum(member, listReachableResponses());
      if (quorum.hasMajority() && !member.hasClockQuorum) {
        return message.describeAnswers(quorum) + RecoveryMessage.DIFFERENT_CLOCKS;
      }
      if (quorum.hasResumedQuorum() || quorum.hasVoterAfterPause()) {
        return message.describeAnswers(quorum) + RecoveryMessage.CATCHING_UP;
      }
      return message.describeAnswers(quorum)
          + RecoveryMessage.selectAdvice(quorum, hasPromise(), member.isSuccessor);
    }
    return events.isStoreComplete()
        ? "syncing the log"
        : "waiting for a snapshot of the plan store through position "
            + HexFormat.of().toHexDigits(events.getRequiredPosition());
  }

  private static boolean hasDurableFences(StreamReplica stream) {
    return stream.getFences().equals(stream.getDurableReport().fences());
  }

  /** A report supports a quorum only with the logs that the peer had in that role. */
  private boolean hasSameRole(RecoveryResponse first, RecoveryResponse second) {
    return first.report.isVoting() == second.report.isVoting()
        && first.report.isContinuous() == second.report.isContinuous()
        && first.report.recovery().isWitness() == second.report.recovery().isWitness()
        && first.report.recovery().isUnused() == second.report.recovery().isUnused()
        && first.report.recovery().isAttested() == second.report.recovery().isAttested()
        && first.report.recovery().hasLostData() == second.report.recovery().hasLostData()
        && first.report.recovery().isFirstStartBlocked()
            == second.report.recovery().isFirstStartBlocked()
        && first.report.recovery().hasFirstStartExpired()
            == second.report.recovery().hasFirstStartExpired()
        && first.getAbsentMask(member) == second.getAbsentMask(member)
        && first.getFirstIncarnationMask(member) == second.getFirstIncarnationMask(member)
        && first.getProxyMask(member) == second.getProxyMask(member);
  }

  private boolean completeQuorum() {
    long now = clock.getNowMicros();
    List<RecoveryResponse> satisfied =
        listResponses(answer -> answer.refreshSatisfaction(streams, now));
    RecoveryQuorum quorum = new RecoveryQuorum(member, satisfied);
    if (quorum.hasVoterQuorum() || quorum.hasVoterAfterPause()) {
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
        && satisfied.containsAll(listReachableResponses())
        && isQuorumConfirmed(satisfied, RecoveryQuorum::hasResumedQuorum)) {
      return true;
    }
    return false;
  }

  /**
   * Returns whether the senders of a quorum all ran at one instant at which their answers were
   * satisfied. All then held this incarnation, so every later recovery learns of it.
   */
  private boolean isQuorumConfirmed(
      List<RecoveryResponse> satisfied, Predicate<RecoveryQuorum> isQuorum) {
    return satisfied.isEmpty()
        || satisfied.stream()
            .mapToLong(RecoveryResponse::getSatisfiedAtMicros)
            .mapToObj(micros -> listResponses(answer -> answer.isConfirmedAt(micros)))
            .anyMatch(confirmed -> isQuorum.test(new RecoveryQuorum(member, confirmed)));
  }

  /** Makes the highest plan store the start of the group's history, as the logs may lack it. */
  private void adoptHighestStore(List<RecoveryResponse> quorum) {
    long position = Math.max(member.originPosition, member.releasedPosition);
    for (RecoveryResponse answer : quorum) {
      position = Math.max(position, answer.link.getReport().releasedPosition());
    }
    member.originPosition = position;
  }

  private List<RecoveryResponse> listReachableResponses() {
    return listResponses(answer -> answer.link.isReachable(clock.getNowMicros()));
  }

  /** Returns the answers of the peers' current incarnations that {@code filter} accepts. */
  private List<RecoveryResponse> listResponses(Predicate<RecoveryResponse> filter) {
    List<RecoveryResponse> selected = new ArrayList<>();
    for (RecoveryResponse answer : answers) {
      if (answer != null && answer.isCurrent(peers) && filter.test(answer)) {
        selected.add(answer);
      }
    }
    return selected;
  }
}

package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.Area;
import com.nightjar.skyway.engine.index.FootprintBuilder;
import com.nightjar.skyway.engine.index.PlanTable;
import com.nightjar.skyway.engine.index.TileFootprint;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An attempt from {@link Engine#addAttempt} until it is applied or dropped. It sorts by position.
 */
final class TrackedAttempt implements Attempt, Comparable<TrackedAttempt> {
  /**
   * The phases in their usual order. Each one before {@link #DECIDED} may end in a verdict or a
   * drop.
   */
  enum Phase {
    /** A lower attempt may still arrive. */
    ADDED,
    /** The attempt is in the index, and waits for a blocker or for its next slice. */
    EVALUATING,
    /** It has a vote, and waits for its commit or for a lower attempt of its plan. */
    EVALUATED,
    /** The vote of a shared attempt is published. */
    VOTED,
    DECIDED,
    APPLIED,
    DROPPED;

    boolean isUndecided() {
      return compareTo(DECIDED) < 0;
    }

    boolean mayFollow(Phase previous) {
      return switch (this) {
        case ADDED -> false;
        case EVALUATING -> previous == ADDED;
        case EVALUATED -> previous == EVALUATING;
        case VOTED -> previous == EVALUATED;
        case DECIDED, DROPPED -> previous.isUndecided();
        case APPLIED -> previous == DECIDED;
      };
    }
  }

  final long position;
  final EncodedPlan plan;
  final int handle;
  final List<PlanId> targets;
  final boolean isShared;
  final int[] zones;
  private final Airspace airspace;

  /** It is negative until {@link #getExcessBytes} has computed it. */
  private long excessBytes = -1;

  /** Whether the statistics include {@link #getExcessBytes}. */
  boolean isExcessCounted;

  /** A row of one of the targets when the attempt arrived. It saves lookups of the id. */
  int targetHandle = PlanTable.NO_HANDLE;

  // Facts that may become true in any phase, and then stay true.
  boolean isCommitted;
  boolean isInadmissible;
  boolean isDeferred;

  /** Whether the parts of a shared attempt are committed in all shards. */
  boolean isConfirmed;

  /** Whether the plan has had another attempt in memory at the same time. */
  boolean hasSibling;

  /** Whether a lower attempt was already decided when this one arrived. */
  boolean isDuplicate;

  /** Whether the attempt arrived below an indexed one, so that it is void. */
  boolean isLate;

  /** It exists from the indexing until the attempt has a vote. */
  @Nullable TileFootprint footprint;

  /** The result of {@link IndexRecordCodec#packFootprint}, from the indexing on. */
  long @Nullable [] packedFootprint;

  /** The result of {@link FootprintBuilder#listZoneDays}, from the indexing on. */
  long @Nullable [] zoneDays;

  /** One bit for each rule whose guard failed or was not evaluated during indexing. */
  int candidateRuleMask;

  /** The resources where the capacity guard failed when the attempt was indexed. */
  List<Area> capacityCandidates = List.of();

  /** Whether the guard found a capacity cap. Those that are indexed later are above the attempt. */
  boolean overlapsCapacityCap;

  long worstCaseUnits;
  int dependencyDepth;
  Evidence.Path path = Evidence.Path.CERTIFIED;
  Evaluation.Progress progress = Evaluation.Progress.START;
  @Nullable ProvisionalFailure provisionalFailure;
  boolean hasTriedConditionalVote;

  /** Whether one of the attempt's wait groups without a reason is in the queue of woken groups. */
  boolean isQueued;

  /** The attempts to evaluate again when this one is decided, inadmissible or dropped. */
  @Nullable WaitGroup firstWaitGroup;

  /** The next member of the attempt's own {@link WaitGroup}. */
  @Nullable TrackedAttempt nextWaiter;

  private Phase phase = Phase.ADDED;
  private long frontier;
  private @Nullable Verdict vote;
  private @Nullable DecidedPlan decidedPlan;
  private @Nullable Object attachment;

  TrackedAttempt(
      long position,
      EncodedPlan plan,
      List<PlanId> targets,
      int handle,
      int[] zones,
      boolean isShared,
      Airspace airspace) {
    this.airspace = airspace;
    this.position = position;
    this.plan = plan;
    this.handle = handle;
    this.targets = targets;
    this.zones = zones;
    this.isShared = isShared;
  }

  @Override
  public long getPosition() {
    return position;
  }

  @Override
  public EncodedPlan getPlan() {
    return plan;
  }

  @Override
  public int[] getZones() {
    return zones;
  }

  @Override
  public long getExcessBytes() {
    if (excessBytes < 0) {
      excessBytes =
          footprint != null && footprint.constraints().isEmpty() && !isShared
              ? FootprintSize.getExcessBytes(footprint.areas().size(), 0)
              : FootprintSize.estimateExcessBytes(plan, airspace);
    }
    return excessBytes;
  }

  @Override
  public boolean isDeferred() {
    return isDeferred;
  }

  @Override
  public boolean isShared() {
    return isShared;
  }

  @Override
  public @Nullable Object getAttachment() {
    return attachment;
  }

  @Override
  public void setAttachment(Object newAttachment) {
    attachment = newAttachment;
  }

  @Override
  public int compareTo(TrackedAttempt other) {
    int order = Long.compare(position, other.position);
    return order != 0 ? order : Integer.compare(handle, other.handle);
  }

  Phase getPhase() {
    return phase;
  }

  void enterPhase(Phase nextPhase) {
    if (!nextPhase.mayFollow(phase)) {
      throw new IllegalStateException(
          "the attempt at position %s cannot change from %s to %s"
              .formatted(Positions.formatPosition(position), phase, nextPhase));
    }
    phase = nextPhase;
  }

  /**
   * Ends the evaluation, which counted the releases through {@code appendPosition}, and frees what
   * only that needs. No plan commutes with a rule change, so {@code lastRulePosition} limits its
   * certificate.
   */
  void setVote(Verdict newVote, long appendPosition, long lastRulePosition) {
    frontier = Math.min(appendPosition, position - 1);
    if (path == Evidence.Path.CERTIFIED
        && (lastRulePosition > frontier || getFootprint().isOrderDependent())) {
      path = Evidence.Path.GUARDED;
    }
    enterPhase(Phase.EVALUATED);
    vote = newVote;
    footprint = null;
    provisionalFailure = null;
    capacityCandidates = List.of();
  }

  Evidence createEvidence(long decisionDelayMillis) {
    return new Evidence(
        path, frontier, path.hasPassedGuard() ? worstCaseUnits : 0, decisionDelayMillis);
  }

  Verdict getVote() {
    return Objects.requireNonNull(vote);
  }

  void setDecidedPlan(DecidedPlan decision) {
    enterPhase(Phase.DECIDED);
    decidedPlan = decision;
  }

  DecidedPlan getDecidedPlan() {
    return Objects.requireNonNull(decidedPlan);
  }

  TileFootprint getFootprint() {
    return Objects.requireNonNull(footprint);
  }

  @Override
  public boolean isUndecided() {
    return phase.isUndecided();
  }

  /** Reads what a decision and its append to the history read first, and returns any value. */
  long prefetchPlan() {
    byte[] content = plan.content();
    return plan.id().hashLow()
        + content[content.length / 2]
        + content[content.length - 1]
        + (packedFootprint == null ? 0 : packedFootprint[packedFootprint.length / 2])
        + (zoneDays == null ? 0 : zoneDays.length)
        + (decidedPlan == null ? 0 : decidedPlan.evidence().frontier());
  }

  /** Returns whether the attempt can no longer turn out to be void. */
  boolean isSaved() {
    return isShared ? isConfirmed : isCommitted;
  }

  void addCapacityCandidates(Area area) {
    if (capacityCandidates.isEmpty()) {
      capacityCandidates = new ArrayList<>(2);
    }
    capacityCandidates.add(area);
  }
}

package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Zones;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** The decided plans on which the replay or the repair can depend. No others are in memory. */
final class RetainedPlans {
  private final NavigableMap<Long, DecidedPlan> plansByPosition = new TreeMap<>();
  private final Map<PlanId, DecidedPlan> plansById = new HashMap<>();
  private final Map<PlanId, Replacement> replacementsByTarget = new HashMap<>();
  private final NavigableMap<Long, DecidedPlan> changesByPosition = new TreeMap<>();

  /** The positions at which an engine evaluates. */
  private final NavigableSet<Long> evaluatedPositions = new TreeSet<>();

  /** The plans and the targets of the open attempts. */
  private final Set<PlanId> namedIds = new HashSet<>();

  private final Map<PlanId, EncodedPlan> openPlansById = new HashMap<>();

  private final long maxAgeSeconds;
  private final Airspace airspace;

  RetainedPlans(List<OpenAttempt> attempts, long lastPosition, Airspace airspace) {
    this.airspace = airspace;
    maxAgeSeconds = ArchivedRange.MIN_AGE_SECONDS + airspace.getConfig().slotSeconds();
    evaluatedPositions.add(lastPosition);
    for (OpenAttempt attempt : attempts) {
      evaluatedPositions.add(attempt.position);
      openPlansById.put(attempt.getId(), attempt.payload.plan());
      namedIds.add(attempt.getId());
      namedIds.addAll(listTargetIds(attempt.payload.plan()));
    }
  }

  static List<PlanId> listTargetIds(EncodedPlan plan) {
    return PlanCodec.decodePreamble(plan.content()).replaces();
  }

  /** Takes the next stored plan in position order, and keeps it if it is needed. */
  void offerPlan(DecidedPlan plan) {
    long nextPosition = Objects.requireNonNull(evaluatedPositions.ceiling(plan.position()));
    if (nextPosition == plan.position()
        || namedIds.contains(plan.getId())
        || plan.isAdmittedChange()
        || (plan.verdict().status() == Status.ADMITTED && hasEffect(plan, nextPosition))) {
      addPlan(plan);
    }
  }

  void addPlan(DecidedPlan plan) {
    plansByPosition.put(plan.position(), plan);
    plansById.put(plan.getId(), plan);
    if (plan.isAdmittedChange()) {
      changesByPosition.put(plan.position(), plan);
    }
    if (plan.verdict().status() == Status.ADMITTED) {
      for (PlanId target : listTargetIds(plan.plan())) {
        replacementsByTarget.merge(
            target,
            Replacement.of(plan),
            BinaryOperator.maxBy(Comparator.comparingLong(Replacement::position)));
      }
    }
  }

  /** Returns a copy of those at or below {@code through}, in position order. */
  List<DecidedPlan> listPlans(long through) {
    return List.copyOf(plansByPosition.headMap(through, true).values());
  }

  @Nullable DecidedPlan findPlanById(PlanId id) {
    return plansById.get(id);
  }

  @Nullable DecidedPlan findPlanAtPosition(long position) {
    return plansByPosition.get(position);
  }

  /** A lost target that was saved again lies above its replacement, and is active. */
  @Nullable Replacement findReplacement(PlanId target) {
    Replacement replacement = replacementsByTarget.get(target);
    DecidedPlan plan = plansById.get(target);
    return replacement != null && plan != null && replacement.position() < plan.position()
        ? null
        : replacement;
  }

  /**
   * Returns {@link Zones#listPlanZones} with the targets that are in memory. One partition may have
   * stored a plan whose target, in another partition, is still an open attempt.
   */
  int[] listZones(EncodedPlan plan, Airspace airspace) {
    List<EncodedPlan> targets =
        listTargetIds(plan).stream()
            .map(id ->
                plansById.get(id) instanceof DecidedPlan target
                    ? target.plan()
                    : openPlansById.get(id))
            .filter(Objects::nonNull)
            .toList();
    return Zones.listPlanZones(plan.id(), plan.decodePlan(), targets, airspace);
  }

  /** Returns the admitted changes, with {@link #listPlaceholders}. */
  List<DecidedPlan> listChanges() {
    return LostChanges.addPlaceholders(changesByPosition.values(), airspace);
  }

  /** Returns the plans that stand in for lost changes. */
  List<DecidedPlan> listPlaceholders() {
    return listChanges().stream()
        .filter(change -> !changesByPosition.containsKey(change.position()))
        .toList();
  }

  Configuration createConfiguration() {
    return new Configuration(listChanges().stream().map(Configuration.Version::of).toList());
  }

  private boolean hasEffect(DecidedPlan plan, long position) {
    PlanCodec.Preamble preamble = PlanCodec.decodePreamble(plan.plan().content());
    return preamble.latestEndSeconds()
            >= TimeUnit.MICROSECONDS.toSeconds(Positions.getMicros(position)) - maxAgeSeconds
        || preamble.replaces().stream()
            .anyMatch(id -> plansById.containsKey(id) || namedIds.contains(id));
  }
}

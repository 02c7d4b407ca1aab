package com.nightjar.skyway.analysis.explanation;

import com.nightjar.skyway.api.ConflictAnswer;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.AirspaceRules;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.CellDemand;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.CorridorClause;
import com.nightjar.skyway.model.CorridorDemand;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Footprint;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.solver.CorridorSolver;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Explains a verdict as a pure function of the plan and its related plans. */
public final class Explainer {
  private final DecidedPlan decided;
  private final Plan plan;
  private final Footprint footprint;
  private final Map<PlanId, PlanState> related;
  private final Airspace airspace;
  private final AirspaceRules rules;
  private final Predicate<DecidedPlan> isVisible;
  private final boolean isCapacityKnown;
  private final List<String> details = new ArrayList<>();
  private final List<PlanId> members = new ArrayList<>();
  private Explanation.@Nullable Certificate certificate;
  private Explanation.@Nullable Relation relation;
  private Explanation.@Nullable Figures figures;

  private Explainer(
      DecidedPlan decided,
      Map<PlanId, PlanState> related,
      AirspaceRules rules,
      Predicate<DecidedPlan> isVisible,
      long originPosition) {
    this.isVisible = isVisible;
    isCapacityKnown = decided.position() > originPosition;
    this.decided = decided;
    plan = decided.plan().decodePlan();
    this.related = new HashMap<>(related);
    for (PlanId id : listRelatedIds(decided)) {
      this.related.putIfAbsent(id, new PlanState(null, null));
    }
    this.rules = rules;
    airspace = rules.getAirspace();
    footprint = createConflictFootprint(plan);
  }

  /** Returns the plans that {@link #explainPlan} needs: the core, or the inactive target. */
  public static List<PlanId> listRelatedIds(DecidedPlan decided) {
    Conflict conflict = decided.verdict().conflict();
    if (conflict == null) {
      return List.of();
    }
    return conflict.target() == null ? conflict.core() : List.of(conflict.target());
  }

  /**
   * Explains the verdict. {@code related} must be read at or above the plan's position, so a core
   * member that it lacks is lost.
   */
  public static Explanation explainPlan(
      DecidedPlan decided, Map<PlanId, PlanState> related, Airspace airspace) {
    return explainPlan(
        decided, related, new AirspaceRules(airspace, List.of()), _ -> true, Long.MIN_VALUE);
  }

  /**
   * Explains the verdict, with {@link PlanId#REDACTED} for each core member that is not visible.
   *
   * @param originPosition the plans up to it may have been decided with other capacities
   */
  public static Explanation explainPlan(
      DecidedPlan decided,
      Map<PlanId, PlanState> related,
      AirspaceRules rules,
      Predicate<DecidedPlan> isVisible,
      long originPosition) {
    return new Explainer(decided, related, rules, isVisible, originPosition).createExplanation();
  }

  private PlanId redactId(PlanId id) {
    PlanState state = related.get(id);
    return state == null || (state.decided() != null && isVisible.test(state.decided()))
        ? id
        : PlanId.REDACTED;
  }

  private Explanation createExplanation() {
    Verdict verdict = decided.verdict();
    Conflict conflict = verdict.conflict();
    String summary;
    if (conflict != null) {
      summary = "Excluded: " + explainConflict(conflict) + ".";
    } else if (verdict.status() == Status.QUARANTINED) {
      summary = "Quarantined: " + explainQuarantine() + ".";
    } else {
      summary = "Admitted: " + explainAdmission() + ".";
    }
    return new Explanation(
        decided.getId(),
        verdict.status(),
        Positions.formatPosition(decided.position()),
        decided.evidence().path(),
        summary,
        List.copyOf(details),
        certificate,
        conflict == null
            ? null
            : ConflictAnswer.of(Verdict.createExcluded(conflict.mapCore(this::redactId)), airspace),
        relation,
        members.stream().map(this::redactId).toList(),
        figures);
  }

  private String explainAdmission() {
    Evidence evidence = decided.evidence();
    plan.replaces().forEach(id -> details.add("It replaced plan " + id + "."));
    if (!evidence.path().hasPassedGuard()) {
      return "it could have conflicted with earlier plans, so it was decided after them, and every"
          + " rule held";
    }
    String frontier = Positions.formatPosition(evidence.frontier());
    certificate = new Explanation.Certificate(frontier, evidence.worstCaseUnits());
    details.add(
        "Every rule holds even if no cancellation or amendment after position %s frees airspace."
            .formatted(frontier));
    if (!plan.reservations().isEmpty()) {
      details.add(
          "In that worst case, a reserved cell holds at most %s in any layer and slot."
              .formatted(formatCount(evidence.worstCaseUnits(), "unit")));
    }
    if (evidence.path() == Evidence.Path.GUARDED) {
      details.add(
          "It freezes or releases airspace, or coincided with a change of the rules, so its position can decide verdicts.");
      return "it fit whatever the plans still in flight came to, and waited for none of them";
    }
    return "it was certified independent of the plans still in flight, and waited for none of them";
  }

  private String explainQuarantine() {
    int limit = plan.options().ruleVersion().getMaxLinkedCorridors(airspace);
    details.add("No rule failed, but a component above max_linked_corridors is not solved.");
    details.add("The plan holds no airspace and is listed for review.");
    details.add("Name fewer corridors in choice constraints, or withdraw one that links them.");
    for (Footprint.Interval<CorridorClause> clause : footprint.getClauses()) {
      var location = new Footprint.NetworkSlot(clause.startSlot(), clause.value().networkIndex());
      for (BitSet component :
          CorridorSolver.listComponents(footprint.getCorridorDemand(location).clauses())) {
        if (component.cardinality() > limit) {
          return "not proved safe, because it links %d corridors of %s, and the limit is %d"
              .formatted(component.cardinality(), formatNetworkSlot(location), limit);
        }
      }
    }
    return "not proved safe, because its choice constraints and those of active plans link more"
        + " corridors than the limit of "
        + limit;
  }

  private String explainConflict(Conflict conflict) {
    if (conflict.target() != null) {
      return explainInactiveTarget(conflict.target());
    }
    members.addAll(conflict.core());
    members.add(decided.getId());
    relation =
        conflict.rule() == Rule.FREEZE
            ? Explanation.Relation.ORDER_DEPENDENT_PAIR
            : Explanation.Relation.HYPEREDGE;
    if (conflict.core().isEmpty()) {
      details.add("The plan fails by itself, whatever other plans do.");
    } else {
      details.add(
          "It conflicts with %s. Without any one of them the rule holds for the rest:"
              .formatted(formatCount(conflict.core().size(), "earlier plan")));
      conflict.core().forEach(id -> details.add("  " + redactId(id)));
    }
    String cellSlot =
        "cell %s at %s".formatted(Cells.formatCell(conflict.cell()), formatSlot(conflict.slot()));
    return switch (conflict.rule()) {
      case CAPACITY ->
          "in layer %d of %s, %s".formatted(conflict.layer(), cellSlot, explainLoad(conflict));
      case NOISE -> "in %s, %s".formatted(cellSlot, explainLoad(conflict));
      case FREEZE ->
          "an earlier plan froze %s, so no later plan may reserve it".formatted(cellSlot);
      case CORRIDOR -> explainCorridors(conflict);
      case TARGET_INACTIVE -> throw new IllegalArgumentException("conflict.target is null");
    };
  }

  private String explainInactiveTarget(PlanId target) {
    PlanState state = related.get(target);
    DecidedPlan targetPlan = state == null ? null : state.decided();
    String prefix = "it replaces plan " + target + ", which ";
    if (state == null || targetPlan == null || targetPlan.position() > decided.position()) {
      return prefix + "was not active";
    }
    if (targetPlan.verdict().status() != Status.ADMITTED) {
      return prefix + "was " + targetPlan.verdict().status().getApiName();
    }
    PlanId replacement = state.replacedBy();
    if (replacement == null) {
      return prefix + "was already replaced";
    }
    relation = Explanation.Relation.ORDER_DEPENDENT_PAIR;
    members.addAll(List.of(replacement, decided.getId()));
    details.add("A plan is replaced at most once. To change it again, name its replacement.");
    return prefix + "was already replaced by plan " + replacement;
  }

  private String explainLoad(Conflict conflict) {
    if (conflict.core().stream().anyMatch(id -> findRelatedPlan(id) == null)) {
      details.add("An earlier plan is missing from the history, as after a forced recovery.");
      return "the load exceeded the limit at that time";
    }
    boolean isNoise = conflict.rule() == Rule.NOISE;
    long total = 0;
    int flightCount = 0;
    boolean hasDefaultNoise = false;
    long limit =
        isNoise || !isCapacityKnown
            ? Footprint.NO_LIMIT
            : rules.getCapacity(conflict.cell(), conflict.slot(), decided.position());
    PlanId limitSource = null;
    boolean needsOpen =
        members.stream().anyMatch(member -> getFootprint(member).getDemand(conflict).needsOpen());
    for (PlanId member : members) {
      Footprint memberFootprint = getFootprint(member);
      CellDemand demand = memberFootprint.getDemand(conflict);
      hasDefaultNoise |= demand.load() > 0 && memberFootprint.getPlan().noiseDb() == Noise.UNSTATED;
      total += demand.load();
      flightCount += Long.signum(demand.load());
      long memberLimit = needsOpen ? demand.getOrdinaryLimit() : demand.limit();
      if (memberLimit < limit) {
        limit = memberLimit;
        limitSource = member;
      }
    }
    if (!isNoise && total <= limit) {
      return "the load of %s, %s, exceeded the cell's capacity at that time"
          .formatted(formatCount(flightCount, "flight"), formatCount(total, "unit"));
    }
    if (isNoise && hasDefaultNoise && !isCapacityKnown) {
      // A reconfiguration may have lowered default_noise_db too.
      return "the noise of %s exceeded the cap of %d dB"
          .formatted(
              formatCount(flightCount, "flight"),
              findLimitDb(getFootprint(Objects.requireNonNull(limitSource)), conflict));
    }
    if (isNoise && plan.noiseDb() == Noise.UNSTATED && footprint.getDemand(conflict).load() > 0) {
      details.add(
          "The plan has no noise_db, so it counts as %d dB."
              .formatted(airspace.getConfig().defaultNoiseDb()));
    }
    if (limitSource != null) {
      boolean isOwn = limitSource.equals(decided.getId());
      details.add(
          "The cap is set by " + (isOwn ? "this plan." : "plan " + redactId(limitSource) + "."));
    }
    PlanId shownSource = limitSource == null ? null : redactId(limitSource);
    String flights = formatCount(flightCount, "flight");
    String verbSuffix = flightCount == 1 ? "s" : "";
    if (!isNoise) {
      figures =
          new Explanation.Figures(
              Explanation.Unit.UNITS, flightCount, (double) total, (double) limit, shownSource);
      String limitName = limitSource == null ? "capacity" : "cap";
      return "%s need%s %s, the %s is %d"
          .formatted(flights, verbSuffix, formatCount(total, "unit"), limitName, limit);
    }
    // Rounding up keeps the total visibly above the cap.
    double totalDb = Math.ceil(100 * StrictMath.log10((double) total)) / 10;
    int limitDb = findLimitDb(getFootprint(Objects.requireNonNull(limitSource)), conflict);
    figures =
        new Explanation.Figures(
            Explanation.Unit.DECIBELS, flightCount, totalDb, limitDb, shownSource);
    return String.format(
        Locale.ROOT, "%s make%s %.1f dB, the cap is %d", flights, verbSuffix, totalDb, limitDb);
  }

  /** Reads the stated decibels, because several low levels have one integer energy. */
  private static int findLimitDb(Footprint source, Conflict conflict) {
    int limitDb = Noise.MAX_DECIBELS;
    for (Constraint constraint : source.listConstraints(conflict)) {
      if (constraint instanceof Constraint.NoiseCap cap) {
        limitDb = Math.min(limitDb, cap.limitDb());
      }
    }
    return limitDb;
  }

  private String explainCorridors(Conflict conflict) {
    var location = new Footprint.NetworkSlot(conflict.slot(), conflict.networkIndex());
    CorridorDemand own = footprint.getCorridorDemand(location);
    for (CorridorClause clause : own.clauses()) {
      for (int corridor : clause.corridors().stream().toArray()) {
        String name = airspace.getCorridorName(conflict.networkIndex(), corridor);
        if (rules.isRetired(name, conflict.slot(), decided.position())) {
          return "in %s, corridor %s is retired, so no constraint may name it"
              .formatted(formatNetworkSlot(location), name);
        }
      }
    }
    if (!own.reserved().isEmpty()) {
      details.add(
          "This plan's reservations need these corridors open: %s."
              .formatted(formatCorridors(location, own.reserved())));
    }
    for (CorridorClause clause : own.clauses()) {
      details.add(
          "This plan needs at least %d of these corridors %s: %s."
              .formatted(
                  clause.atLeast(),
                  clause.isClosure() ? "closed" : "open",
                  formatCorridors(location, clause.corridors())));
    }
    return "in %s, no choice of open and closed corridors satisfies %s"
        .formatted(
            formatNetworkSlot(location),
            members.size() == 1 ? "this plan" : members.size() + " plans together");
  }

  private Footprint getFootprint(PlanId id) {
    if (id.equals(decided.getId())) {
      return footprint;
    }
    return createConflictFootprint(Objects.requireNonNull(findRelatedPlan(id)).plan().decodePlan());
  }

  /** Omits the reservations outside the conflict's slot, which an explanation never reads. */
  private Footprint createConflictFootprint(Plan member) {
    List<Reservation> reservations =
        decided.verdict().conflict() instanceof Conflict conflict && conflict.target() == null
            ? Amendments.clipReservations(
                member.reservations(),
                new Window(
                    airspace.getSlotStartNanos(conflict.slot()),
                    airspace.getSlotStartNanos(conflict.slot() + 1)))
            : List.of();
    return new Footprint(
        member.withEffects(reservations, member.constraints(), List.of()), airspace);
  }

  private @Nullable DecidedPlan findRelatedPlan(PlanId id) {
    PlanState state = related.get(id);
    return state == null ? null : state.decided();
  }

  private String formatCorridors(Footprint.NetworkSlot location, BitSet indexes) {
    List<AirspaceConfig.Corridor> corridors =
        airspace.getConfig().corridorNetworks().get(location.networkIndex()).corridors();
    return indexes.stream()
        .mapToObj(index -> corridors.get(index).name())
        .collect(Collectors.joining(", "));
  }

  private String formatNetworkSlot(Footprint.NetworkSlot location) {
    return "network %s at %s"
        .formatted(airspace.getNetworkName(location.networkIndex()), formatSlot(location.slot()));
  }

  private String formatSlot(long slot) {
    return Instant.ofEpochSecond(airspace.getSlotStartSeconds(slot)).toString();
  }

  private static String formatCount(long count, String noun) {
    return count + " " + noun + (count == 1 ? "" : "s");
  }
}

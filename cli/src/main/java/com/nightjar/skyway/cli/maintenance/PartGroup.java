package com.nightjar.skyway.cli.maintenance;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.ReservedIntervals;
import com.nightjar.skyway.model.RuleVersion;
import com.nightjar.skyway.model.Window;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The active plans into which a release before 0.4.0 split one flight or closure.
 *
 * @param reference that of the merged plan
 * @param parts not empty
 */
record PartGroup(String reference, List<Part> parts, Basis basis) {
  /** A new constraint may start twice as long ago. */
  private static final long MAX_CONSTRAINT_AGE_NANOS =
      PlanValidator.MAX_PAST_SECONDS / 2 * Window.NANOS_PER_SECOND;

  record Part(PlanId id, Plan plan) {}

  /** What is known about the parts. */
  enum Basis {
    /** Their {@code flight_parts} name each other. */
    LINKED,
    /** Only their references and shapes relate them, so they may be separate plans. */
    INFERRED,
    /** The parts belong to several flights, and no stored field assigns them. */
    AMBIGUOUS,
    /** Another part was never admitted, is withdrawn, or cannot be told from a second copy. */
    INCOMPLETE
  }

  /** The flight keeps the reference of its first part's active version. */
  static PartGroup ofFlight(List<Part> parts, Basis basis) {
    return new PartGroup(parts.getFirst().plan().reference(), parts, basis);
  }

  Part getFirstPart() {
    return parts.getFirst();
  }

  Window getWindow() {
    return Objects.requireNonNull(
        getFirstPart()
            .plan()
            .withEffects(listEffects(Plan::reservations), listEffects(Plan::constraints), List.of())
            .findEnclosingWindow());
  }

  /** Returns false for a closure that is divided only by period, as it still is today. */
  boolean isSplit() {
    List<Constraint> constraints = listEffects(Plan::constraints);
    return !listEffects(Plan::reservations).isEmpty()
        || constraints.stream().map(PartGroup::removeCells).distinct().count() < constraints.size();
  }

  /** Returns the plan that replaces the parts, or raises {@link RequestException} if none can. */
  Plan createUnion(long nowNanos, Airspace airspace) {
    FreezeExit exit = selectExit(nowNanos, airspace);
    List<Plan> headers =
        parts.stream().map(part -> createHeader(part.plan(), exit, airspace)).distinct().toList();
    if (headers.size() > 1) {
      throw RequestException.createInvalid(
          "the parts differ in units, noise_db or emergency; the operator must replace them by one plan");
    }
    Plan union =
        headers
            .getFirst()
            .withEffects(
                ReservedIntervals.mergeReservations(listEffects(Plan::reservations), airspace),
                mergeConstraints(nowNanos - MAX_CONSTRAINT_AGE_NANOS),
                parts.stream().map(Part::id).toList());
    PlanValidator.validatePlan(union, airspace);
    return union;
  }

  /**
   * Returns the latest exit. Only the part that was being flown states it, and every amendment of
   * that part must repeat it until it expires.
   */
  private @Nullable FreezeExit selectExit(long nowNanos, Airspace airspace) {
    List<FreezeExit> exits =
        parts.stream()
            .flatMap(part -> Stream.ofNullable(part.plan().options().exit()))
            .map(exit -> exit.withCurrent(null))
            .distinct()
            .sorted(Comparator.comparingLong(FreezeExit::timeNanos).reversed())
            .toList();
    if (exits.size() > 1 && nowNanos < exits.get(1).getExpiryNanos(airspace)) {
      throw RequestException.createInvalid(
          "the parts have different exits that have not expired, and a plan has only one; run the command again after %s",
          Instant.EPOCH.plusNanos(exits.get(1).getExpiryNanos(airspace)));
    }
    return exits.isEmpty() ? null : exits.getFirst();
  }

  private Plan createHeader(Plan part, @Nullable FreezeExit exit, Airspace airspace) {
    // A node keeps the amendment of a silent flight silent if it states 0 dB.
    int noiseDb = part.getCountedNoiseDb(airspace) == Noise.SILENT ? 0 : part.noiseDb();
    return new Plan(
        part.operator(),
        reference,
        part.units(),
        noiseDb,
        part.isEmergency(),
        List.of(),
        List.of(),
        List.of(),
        new Plan.Options(RuleVersion.DEFAULT, exit, null, false));
  }

  private List<Constraint> mergeConstraints(long minStartNanos) {
    Map<Constraint, LongStream.Builder> cellsByConstraint = new LinkedHashMap<>();
    for (Constraint constraint : listEffects(Plan::constraints)) {
      Window window = constraint.window();
      if (window.endNanos() > minStartNanos) {
        Window rest = new Window(Math.max(window.startNanos(), minStartNanos), window.endNanos());
        LongStream.Builder cells =
            cellsByConstraint.computeIfAbsent(
                removeCells(constraint).withWindow(rest), _ -> LongStream.builder());
        if (constraint instanceof Constraint.CellConstraint area) {
          area.cells().stream().forEach(cells);
        }
      }
    }
    return cellsByConstraint.entrySet().stream()
        .map(entry ->
            entry.getKey() instanceof Constraint.CellConstraint area
                ? area.withCells(CellSet.of(entry.getValue().build().toArray()))
                : entry.getKey())
        .toList();
  }

  private static Constraint removeCells(Constraint constraint) {
    return constraint instanceof Constraint.CellConstraint area
        ? area.withCells(CellSet.of())
        : constraint;
  }

  private <T> List<T> listEffects(Function<Plan, List<T>> getEffects) {
    return parts.stream().flatMap(part -> getEffects.apply(part.plan()).stream()).toList();
  }
}

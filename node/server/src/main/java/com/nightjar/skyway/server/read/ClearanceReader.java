package com.nightjar.skyway.server.read;

import com.nightjar.skyway.api.AreaRequest;
import com.nightjar.skyway.api.ClearanceAnswer;
import com.nightjar.skyway.api.ClearanceAnswer.Denial;
import com.nightjar.skyway.api.ClosedArea;
import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanParts;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.TakeOffs;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.server.configuration.SalvageGuard;
import com.nightjar.skyway.server.request.Disclosure;
import com.nightjar.skyway.server.request.RemovedPlans;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers whether a flight may take off now.
 *
 * <p>No time bounds a commit. But a withdrawal with {@code unless_started}, and a change that was
 * decided before a leg could be cleared, have a position at or below that leg's {@link TakeOffs
 * clearance time}. A leg is cleared only by a read whose {@code through} covers that time. Nothing
 * appears later at or below {@code through}, so no such plan can follow a clearance.
 */
public final class ClearanceReader {
  private final Supplier<Airspace> airspace;
  private final ReplicaCalls replica;
  private final SalvageGuard salvage;
  private final ClosureFinder closures;

  public ClearanceReader(SalvageGuard salvage, Supplier<Airspace> airspace, ReplicaCalls replica) {
    this.airspace = airspace;
    this.replica = replica;
    this.salvage = salvage;
    closures = new ClosureFinder(airspace, replica);
  }

  /** Answers at a position that a majority of every shard along the flight has confirmed. */
  public CompletableFuture<ClearanceAnswer> confirmFlight(RequestContext context, PlanId id) {
    context.caller().authorizeReading();
    ReadBound latest = context.withConsistency(Consistency.LATEST).getBound();
    CompletableFuture<ClearanceAnswer> clearance =
        replica
            .readDecidedPlans(context, List.of(id), latest)
            .thenCompose(found -> {
              DecidedPlan decided = found.get(id);
              if (decided == null) {
                throw new RequestException(ErrorCode.NOT_FOUND, "no decided plan has id " + id);
              }
              context.caller().authorizeReading(decided);
              return confirmPlan(context, decided, decided.plan().decodePlan());
            });
    return RemovedPlans.reportRemoval(replica, context, id, clearance);
  }

  /** Yields the other plans' closures over the rest of {@code flight}, which has not ended. */
  public CompletableFuture<ReadResult<List<ClosedArea>>> findCrossedClosures(
      RequestContext context, PlanId id, Plan flight, ReadBound bound) {
    Window window = Objects.requireNonNull(flight.findFlightWindow());
    long startNanos =
        Math.clamp(replica.getTimeNanos(), window.startNanos(), window.endNanos() - 1);
    return closures
        .findClosures(
            context,
            new AreaRequest(PlanParts.listCells(flight), new Window(startNanos, window.endNanos())),
            bound,
            closure -> Closures.coversFlight(closure, flight, airspace.get()))
        .thenApply(result ->
            new ReadResult<>(
                result.through(),
                result.value().stream().filter(area -> !area.plan().equals(id)).toList()));
  }

  private CompletableFuture<ClearanceAnswer> confirmPlan(
      RequestContext context, DecidedPlan decided, Plan flight) {
    long nowNanos = replica.getTimeNanos();
    Denial ownDenial = findOwnDenial(decided, flight, nowNanos);
    if (ownDenial != null) {
      ReadBound latest = new ReadBound(context.session(), ReadBound.Mode.LATEST);
      return createResponse(context, decided, flight, latest, ownDenial, List.of(), nowNanos);
    }
    long deadlineMicros = findDeadlineMicros(flight, nowNanos);
    boolean isEarly = TimeUnit.NANOSECONDS.toMicros(nowNanos) <= deadlineMicros;
    // A read just after the deadline waits for it, unless positions lag and would take too long.
    long minPosition =
        isEarly || replica.hasClockLag()
            ? Positions.ORIGIN
            : Positions.createPosition(deadlineMicros + 1, 0);
    ReadBound bound =
        new ReadBound(Math.max(context.session(), minPosition), ReadBound.Mode.LATEST);
    Denial denialIfStarted =
        TakeOffs.hasPassed(flight, nowNanos, airspace.get()) ? Denial.TAKE_OFF_PASSED : null;
    Denial denialIfOpen = isEarly ? Denial.TOO_EARLY : denialIfStarted;
    return findCrossedClosures(context, decided.getId(), flight, bound)
        .thenCompose(result -> {
          boolean isOpen =
              result.value().stream()
                  .allMatch(area -> flight.isEmergency() && !area.bindsEmergencies());
          return createResponse(
              context,
              decided,
              flight,
              ReadBound.ofExact(result.through()),
              isOpen ? denialIfOpen : Denial.CLOSED,
              result.value(),
              nowNanos);
        });
  }

  /** Returns the denial that depends on no other plan, if there is one. */
  private static @Nullable Denial findOwnDenial(DecidedPlan decided, Plan flight, long nowNanos) {
    if (decided.verdict().status() != Status.ADMITTED) {
      return Denial.NOT_ADMITTED;
    }
    if (!(flight.findFlightWindow() instanceof Window window)) {
      return Denial.NO_RESERVATIONS;
    }
    if (window.endNanos() <= nowNanos) {
      return Denial.ENDED;
    }
    return flight.options().annotations().flightParts().isEmpty() ? null : Denial.UNMERGED_PART;
  }

  /** {@code denialIfActive} applies unless the plan is replaced at {@code bound}. */
  private CompletableFuture<ClearanceAnswer> createResponse(
      RequestContext context,
      DecidedPlan decided,
      Plan flight,
      ReadBound bound,
      @Nullable Denial denialIfActive,
      List<ClosedArea> closed,
      long nowNanos) {
    PlanId id = decided.getId();
    Instant validFrom =
        flight.reservations().isEmpty()
            ? null
            : Instant.EPOCH.plusNanos(
                TakeOffs.findCurrentClearanceNanos(flight, nowNanos, airspace.get()));
    return replica
        .runQuery(context, new Query.PlanById(id), bound)
        .thenCompose(result -> {
          PlanId replacedBy = result.value().replacedBy();
          Denial denial = replacedBy == null ? denialIfActive : Denial.REPLACED;
          boolean isOpen =
              denial == null || denial == Denial.TOO_EARLY || denial == Denial.TAKE_OFF_PASSED;
          if (isOpen) {
            salvage.checkClearance(id, flight);
          }
          if ((isOpen || denial == Denial.ENDED) && replica.isTimeDisputed()) {
            throw new RequestException(
                ErrorCode.UNAVAILABLE,
                "the nodes' clocks disagree, so it is unknown whether flight %s may take off now"
                    .formatted(id));
          }
          if (denial == null) {
            requireCoveredDeadline(id, findDeadlineMicros(flight, nowNanos), result.through());
          }
          CompletableFuture<@Nullable PlanId> replacement =
              new Disclosure(airspace, replica).redactReplacement(context, replacedBy);
          // The closures hold at one position, so the chain must neither lower nor raise it.
          return AmendmentChain.followChain(
                  replica,
                  context.consistency() == Consistency.LOCAL
                      ? context.withConsistency(Consistency.DEFAULT)
                      : context,
                  replacedBy == null ? null : id,
                  result.through())
              .thenCompose(chain ->
                  chain.getThrough() > result.through()
                      ? confirmPlan(context.withSession(chain.getThrough()), decided, flight)
                      : replacement.thenApply(visibleReplacement ->
                          new ClearanceAnswer(
                              id,
                              denial == null,
                              denial,
                              visibleReplacement,
                              chain.current(),
                              validFrom,
                              closed,
                              chain.appliedSet())));
        });
  }

  private void requireCoveredDeadline(PlanId id, long deadlineMicros, long through) {
    if (!replica.coversAllAttempts(through, deadlineMicros)) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE,
          "positions lag behind the time, so a withdrawal or shift of flight %s may still be saved; ask again"
              .formatted(id));
    }
  }

  private long findDeadlineMicros(Plan flight, long nowNanos) {
    return TimeUnit.NANOSECONDS.toMicros(
        TakeOffs.findCurrentClearanceNanos(flight, nowNanos, airspace.get()));
  }
}

package com.nightjar.skyway.server.configuration;

import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.DamagedZones;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.DelayedFlights;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanIdentity;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.replica.NodeStatus;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.server.request.RemovedPlans;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.request.Workers;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps flights out of the zones in which a salvage may have lost plans. It is thread-safe. */
public final class SalvageGuard {
  private final ApiConfig config;
  private final ReplicaService replica;
  private final ReplicaCalls calls;
  private final Workers workers;

  public SalvageGuard(
      ApiConfig config, ReplicaService replica, ReplicaCalls calls, Workers workers) {
    this.workers = workers;
    this.config = config;
    this.replica = replica;
    this.calls = calls;
  }

  /** Returns a token that covers {@code position}. That of a kept plan would count as lost. */
  public String formatSession(long position) {
    boolean isLost =
        position < config.originPosition()
            && config.lineage().findSalvagePosition(position) != Positions.ORIGIN;
    return Positions.formatPosition(isLost ? replica.getClockPosition() : position);
  }

  /**
   * Refuses a lost plan of which a later version is kept, and new airspace for an ordinary flight
   * in a damaged zone. It returns null if {@code plan} needs no check.
   */
  public @Nullable CompletableFuture<?> startFilingCheck(
      RequestContext context, Plan plan, EncodedPlan encoded) {
    List<PlanId> ids =
        context.isResent()
            ? PlanIdentity.listLookupIds(encoded, config.layouts().getAirspace())
            : List.of(encoded.id());
    ids.forEach(getRestoredConfiguration()::requireNotLostAndReplaced);
    if (context.isResent()) {
      return mayPrecedeLostBooking(encoded.id(), plan) ? checkDelays(context, plan, ids) : null;
    }
    if (plan.isEmergency() || !mayBeDamaged(encoded.id(), plan)) {
      return null;
    }
    return RemovedPlans.readPlansOrStubs(
            calls,
            context,
            PlanIdentity.listLookupIds(encoded, config.layouts().getAirspace()),
            ReadBound.ofSession(context.session()))
        .thenCompose(saved ->
            saved.isEmpty() && mayBeDamaged(encoded.id(), plan)
                ? checkAmendment(context, plan)
                : CompletableFuture.completedFuture(null));
  }

  private boolean mayPrecedeLostBooking(PlanId id, Plan plan) {
    return getRestoredConfiguration().hasLostAndReplacedPlans(id.getHomeZone())
        && plan.replaces().isEmpty()
        && plan.constraints().isEmpty();
  }

  /** A lost flight may be an excluded attempt of a request that booked it with a delay. */
  private CompletableFuture<?> checkDelays(RequestContext context, Plan flight, List<PlanId> ids) {
    return RemovedPlans.readPlansOrStubs(
            calls, context, ids, ReadBound.ofSession(context.session()))
        .thenAcceptAsync(
            saved -> {
              if (saved.isEmpty()) {
                requireNoReplacedDelay(flight);
              }
            },
            workers.getExecutor(context))
        .thenRunAsync(() -> {}, context.executor());
  }

  private void requireNoReplacedDelay(Plan flight) {
    Airspace airspace = config.layouts().getAirspace();
    for (int slotCount = 1; slotCount <= DelayedFlights.MAX_DELAY_SLOT_COUNT; slotCount++) {
      long delaySeconds = airspace.getSlotStartSeconds(slotCount);
      Plan delayed = DelayedFlights.delayFlight(flight, delaySeconds);
      for (PlanId id : PlanIdentity.listIds(PlanCodec.encodePlan(delayed, airspace), airspace)) {
        if (replica.getConfiguration().isLostAndReplaced(id)) {
          throw RequestException.createInvalid(
              "a salvage lost plan %s, which is this flight with a delay of %d s, but kept a plan that replaces it; a separate flight needs its own reference",
              id, delaySeconds);
        }
      }
    }
  }

  /** A saved flight may leave a freeze, and keep what it holds in the damaged zones. */
  private CompletableFuture<Void> checkAmendment(RequestContext context, Plan plan) {
    if (plan.replaces().isEmpty()) {
      throw createFilingRefusal();
    }
    CompletableFuture<Map<PlanId, DecidedPlan>> targetsById =
        calls.readDecidedPlans(
            context, plan.replaces(), context.withConsistency(Consistency.LATEST).getBound());
    calls.flushRequests();
    Airspace airspace = config.layouts().getAirspace();
    return targetsById
        .thenCompose(targets -> {
          targets.values().forEach(context.caller()::authorizeReplacing);
          return new ExitCheck(calls, context, airspace, selectDamagedCells(plan, airspace))
              .addsOnlyExit(
                  targets.values().stream().map(target -> target.plan().decodePlan()).toList());
        })
        .thenAccept(isPermitted -> {
          if (!isPermitted) {
            throw createFilingRefusal();
          }
        });
  }

  /** Returns {@code plan} with only the cells that lie in a damaged zone or corridor network. */
  private Plan selectDamagedCells(Plan plan, Airspace airspace) {
    DamagedZones damage = getRestoredConfiguration().getDamagedZones();
    LongPredicate isDamaged =
        cell ->
            damage.containsZone(Zones.getCellZone(cell))
                || airspace.listCorridors(cell).stream()
                    .anyMatch(corridor ->
                        damage.containsZone(Zones.getNetworkZone(corridor.networkIndex())));
    return plan.withEffects(
        plan.reservations().stream()
            .map(reservation ->
                new Reservation(
                    CellSet.of(reservation.cells().stream().filter(isDamaged).toArray()),
                    reservation.layerMask(),
                    reservation.window()))
            .filter(reservation -> reservation.cells().size() > 0)
            .toList(),
        List.of(),
        plan.replaces());
  }

  /** It follows a read, so that this node has the configuration of the cluster's origin. */
  public void checkClearance(PlanId id, Plan flight) {
    if (mayBeDamaged(id, flight)) {
      throw createRefusal("no flight is cleared there");
    }
  }

  private Configuration getRestoredConfiguration() {
    if (config.originPosition() != Positions.ORIGIN
        && replica.getConfigurationThrough() < config.originPosition()) {
      throw NodeStatus.createNotServingError("it has not loaded the restored plans");
    }
    return replica.getConfiguration();
  }

  private boolean mayBeDamaged(PlanId id, Plan plan) {
    DamagedZones damage = getRestoredConfiguration().getDamagedZones();
    return !damage.equals(DamagedZones.NONE)
        && !plan.reservations().isEmpty()
        && IntStream.of(Zones.listPlanZones(id, plan, List.of(), config.layouts().getAirspace()))
            .anyMatch(damage::containsZone);
  }

  private static RequestException createFilingRefusal() {
    return createRefusal(
        "only emergencies, exits from a freeze and lost flights, sent with resent=true, get new airspace there");
  }

  private static RequestException createRefusal(String consequence) {
    return new RequestException(
        ErrorCode.UNAVAILABLE,
        "the flight touches a damaged zone, in which a salvage may have lost plans; until the authority releases it, "
            + consequence);
  }
}

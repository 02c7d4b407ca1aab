package com.nightjar.skyway.server.service;

import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.importer.PlanSplitter;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.AreaSelection;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Footprint;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanAnnotations;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Lets an exit pass all parts of the split closure over its position, and of a closure that has
 * covered the aircraft since. The parts have one window, which it records in {@link
 * PlanAnnotations#exitFreezeWindows} unless another freeze on the way has it too.
 */
final class ExitResolver {
  /**
   * What the freezes of one closure share. It has {@code lastReference} if it is split, and else
   * its {@code cells} on the route and the {@code cellsDigest} of all that its plan freezes with
   * these terms and layers.
   */
  private record Closure(
      String operator,
      @Nullable String lastReference,
      @Nullable CellSet cells,
      @Nullable UUID cellsDigest,
      Constraint.Terms terms,
      long layerMask) {}

  private final Plan plan;
  private final FreezeExit exit;
  private final Airspace airspace;
  private final Set<Closure> closuresOverPosition = new LinkedHashSet<>();

  /** The freezes in the route's cells that do not cover the position, restricted to those cells. */
  private final Set<Map.Entry<Closure, Constraint.CellConstraint>> freezesOnRoute = new HashSet<>();

  /** The closures that were in force at the exit's time, and cover the aircraft only now. */
  private final Set<Closure> closuresOverPresence = new LinkedHashSet<>();

  private final Map<Closure, Set<PlanId>> planIdsByClosure = new HashMap<>();

  ExitResolver(Plan plan, FreezeExit exit, Airspace airspace) {
    this.plan = plan;
    this.exit = exit;
    this.airspace = airspace;
  }

  /** Yields the plan, which is valid, with this node's windows instead of any that it states. */
  CompletableFuture<Plan> resolveExit(ReplicaCalls replica, RequestContext context) {
    return readFreezes(replica, context, context.withConsistency(Consistency.LATEST).getBound())
        .thenApplyAsync(_ -> annotatePlan(plan), context.executor());
  }

  CompletableFuture<?> readFreezes(ReplicaCalls replica, RequestContext context, ReadBound bound) {
    Window window = airspace.alignWindow(exit.getWindow());
    long nowNanos = replica.getTimeNanos();
    if (!window.overlapsWindow(new Window(nowNanos, nowNanos + FreezeExit.DURATION.toNanos()))) {
      return CompletableFuture.completedFuture(true);
    }
    CellSet cells =
        CellSet.of(
            LongStream.concat(
                    LongStream.of(exit.cell()),
                    plan.reservations().stream()
                        .flatMapToLong(reservation -> reservation.cells().stream()))
                .toArray());
    Query.ActivePlans query =
        new Query.ActivePlans(cells, exit.getWindow(), AreaSelection.CONSTRAINTS);
    var targets = replica.readDecidedPlans(context, plan.replaces(), bound);
    return replica
        .runQuery(context, query, bound)
        .thenCompose(result ->
            targets.thenCompose(targetById -> {
              Plan presence = createPresence(targetById.values(), nowNanos);
              CompletableFuture<?> scan =
                  replica.scanActivePlans(
                      context,
                      query,
                      result,
                      Positions.ORIGIN,
                      record -> addFreezes(record, cells, presence, targetById.values()));
              replica.flushRequests();
              return scan.thenCompose(
                  _ -> addBackdatedClosures(replica, context, bound, targetById.values()));
            }));
  }

  /**
   * Adds the closures whose first version is newer than that of the exit. Those versions may lie in
   * other shards, so they are read only for a closure that would otherwise exclude the plan.
   */
  private CompletableFuture<?> addBackdatedClosures(
      ReplicaCalls replica,
      RequestContext context,
      ReadBound bound,
      Collection<DecidedPlan> targets) {
    List<Closure> candidates = listBindingClosures(targets);
    if (candidates.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    ExitHistory history = new ExitHistory(replica, context, bound, exit, airspace);
    return history
        .readExitPosition(plan.replaces())
        .thenCompose(_ ->
            Futures.visitAll(
                candidates.iterator(),
                closure ->
                    history
                        .isFiledAfterExit(Objects.requireNonNull(planIdsByClosure.get(closure)))
                        .thenApply(isNewer -> isNewer && closuresOverPosition.add(closure))))
        .thenCompose(passesAll ->
            !passesAll && history.getReadError() instanceof RequestException error
                ? replica.failUnlessDecided(
                    context, PlanCodec.encodePlan(plan, airspace).id(), error)
                : CompletableFuture.allOf());
  }

  /**
   * Returns those of {@link #closuresOverPresence} that exclude the plan unless the exit passes
   * them.
   */
  private List<Closure> listBindingClosures(Collection<DecidedPlan> targets) {
    List<Map.Entry<Closure, Constraint.CellConstraint>> freezes =
        freezesOnRoute.stream()
            .filter(entry ->
                closuresOverPresence.contains(entry.getKey())
                    && !closuresOverPosition.contains(entry.getKey()))
            .toList();
    if (freezes.isEmpty()) {
      return List.of();
    }
    Footprint route = new Footprint(plan.withAnnotations(PlanAnnotations.NONE), airspace);
    Map<Footprint.CellSlot, Long> heldLayers = new HashMap<>();
    route.getLayerMasks().keySet().forEach(location -> heldLayers.put(location, 0L));
    for (DecidedPlan target : targets) {
      Plan flight = target.plan().decodePlan();
      if (flight.units() >= plan.units()) {
        new Footprint(flight, airspace)
            .getLayerMasks()
            .forEach((location, layers) ->
                heldLayers.computeIfPresent(location, (_, mask) -> mask | layers));
      }
    }
    return freezes.stream()
        .filter(entry -> bindsRoute(entry.getValue(), route, heldLayers))
        .map(Map.Entry::getKey)
        .distinct()
        .toList();
  }

  private boolean bindsRoute(
      Constraint.CellConstraint freeze, Footprint route, Map<Footprint.CellSlot, Long> heldLayers) {
    return heldLayers.entrySet().stream()
        .anyMatch(entry -> {
          long cell = entry.getKey().cell();
          long slot = entry.getKey().slot();
          return freeze.cells().contains(cell)
              && freeze.coversSlot(slot, airspace)
              && route.isBoundBy(
                  freeze, Conflict.createFreeze(slot, cell, List.of()), entry.getValue());
        });
  }

  /** Returns what the targets that are already on this exit reserve in the current slot. */
  private Plan createPresence(Collection<DecidedPlan> targets, long nowNanos) {
    Window slot = airspace.alignWindow(new Window(nowNanos, nowNanos + 1));
    return plan.withEffects(
        targets.stream()
            .map(target -> target.plan().decodePlan())
            .filter(target -> exit.equals(target.options().exit()))
            .flatMap(target -> Amendments.clipReservations(target.reservations(), slot).stream())
            .toList(),
        List.of(),
        List.of());
  }

  private boolean addFreezes(
      PlanRecord record, CellSet cells, Plan presence, Collection<DecidedPlan> targets) {
    Plan other = record.decided().plan().decodePlan();
    String lastReference = PlanSplitter.findLastReference(other.reference());
    Map<Map.Entry<Constraint.Terms, Long>, UUID> digestByTermsAndLayers = new HashMap<>();
    for (Constraint constraint : other.constraints()) {
      if (constraint instanceof Constraint.Freeze freeze) {
        UUID cellsDigest =
            lastReference == null
                ? digestByTermsAndLayers.computeIfAbsent(
                    Map.entry(freeze.terms(), freeze.layerMask()),
                    _ -> computeCellsDigest(other, freeze.terms(), freeze.layerMask()))
                : null;
        Closure closure =
            new Closure(
                other.operator(),
                lastReference,
                lastReference == null ? cells.intersectCells(freeze.cells()) : null,
                cellsDigest,
                freeze.terms(),
                freeze.layerMask());
        if (exit.startsUnder(freeze, airspace)) {
          closuresOverPosition.add(closure);
        } else {
          // The aircraft cannot state a new exit yet for a freeze that has come into force since.
          if (Closures.coversFlight(freeze, presence, airspace)) {
            if (targets.stream().anyMatch(target -> isFiledDuringExit(record, freeze, target))
                || !freeze.coversSlot(airspace.getStartSlot(exit.getWindow()), airspace)) {
              closuresOverPosition.add(closure);
            } else {
              closuresOverPresence.add(closure);
            }
          }
          planIdsByClosure
              .computeIfAbsent(closure, _ -> new HashSet<>())
              .add(record.decided().getId());
          freezesOnRoute.add(
              Map.entry(closure, freeze.withCells(cells.intersectCells(freeze.cells()))));
        }
      }
    }
    return true;
  }

  private static UUID computeCellsDigest(Plan closure, Constraint.Terms terms, long layerMask) {
    CellSet cells =
        CellSet.of(
            closure.constraints().stream()
                .flatMapToLong(constraint ->
                    constraint instanceof Constraint.Freeze freeze
                            && freeze.terms().equals(terms)
                            && freeze.layerMask() == layerMask
                        ? freeze.cells().stream()
                        : LongStream.empty())
                .toArray());
    ByteBuffer bytes = ByteBuffer.allocate(cells.size() * Long.BYTES);
    cells.stream().forEach(bytes::putLong);
    return UUID.nameUUIDFromBytes(bytes.array());
  }

  /**
   * A {@code target} must already have passed {@code freeze} if it is newer than {@code record}, or
   * if that is an amendment, since the freeze may then predate the exit.
   */
  private boolean isFiledDuringExit(
      PlanRecord record, Constraint.Freeze freeze, DecidedPlan target) {
    Plan.Options options = target.plan().decodePlan().options();
    return exit.equals(options.exit())
        && ((record.getPosition() > target.position()
                && record.decided().plan().decodePlan().replaces().isEmpty())
            || (options.annotations().exitFreezeWindows().contains(freeze.window())
                && TimeUnit.MICROSECONDS.toNanos(record.decided().getFiledMicros())
                    > exit.timeNanos()));
  }

  /** Follows {@link #readFreezes}. {@code variant} is the plan, in any layers and at any time. */
  Plan annotatePlan(Plan variant) {
    Map<Window, List<Closure>> closuresByWindow =
        freezesOnRoute.stream()
            .filter(entry -> Closures.coversFlight(entry.getValue(), variant, airspace))
            .map(Map.Entry::getKey)
            .distinct()
            .collect(Collectors.groupingBy(closure -> closure.terms().window()));
    List<Window> windows =
        closuresOverPosition.stream()
            .filter(
                closure -> List.of(closure).equals(closuresByWindow.get(closure.terms().window())))
            .map(closure -> closure.terms().window())
            .limit(PlanValidator.MAX_CONSTRAINT_COUNT)
            .toList();
    return variant.withAnnotations(variant.options().annotations().withExitFreezeWindows(windows));
  }
}

package com.nightjar.skyway.server.flight;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceRules;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.OccupancyEntry;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.ReservedIntervals;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;

/**
 * The free capacity of some cells in a window, less that of the flights which a search has chosen.
 * It is filled on demand and has a size limit, so only a dry run shows that a flight fits. One
 * search uses it at a time.
 */
final class LoadTable {
  private static final int MAX_TRIPLE_COUNT = 200_000;

  /** A read's window must still be within its limit of age when the read runs. */
  private static final long MAX_AGE_NANOS =
      TimeUnit.SECONDS.toNanos(PlanValidator.MAX_PAST_SECONDS - 120);

  /** The keys are those of {@link #getKey}. */
  private static final class CellLoad {
    final Long2LongHashMap freeUnits = new Long2LongHashMap(Long.MIN_VALUE);
    final Long2LongHashMap chosenUnits = new Long2LongHashMap(0);

    /** The keys of these two are slots. */
    final Long2LongHashMap chosenEnergy = new Long2LongHashMap(0);

    final Long2LongHashMap minExcludedEnergy = new Long2LongHashMap(Long.MAX_VALUE);
    boolean isRead;
  }

  /** Gets a triple with the summed units there, and the summed noise energy of its cell. */
  @FunctionalInterface
  interface TripleVisitor {
    void visitTriple(long cell, int layer, long slot, long units, long energy);
  }

  @FunctionalInterface
  private interface TriplePredicate {
    boolean test(long cell, CellLoad load, long key);
  }

  private final ReplicaCalls replica;
  private final AirspaceRules rules;
  private final Airspace airspace;
  private final Window window;
  private final Long2ObjectHashMap<CellLoad> loadByCell = new Long2ObjectHashMap<>();
  private long readTripleCount;
  private long chosenTripleCount;

  LoadTable(ReplicaCalls replica, AirspaceRules rules, Window window) {
    this.replica = replica;
    this.rules = rules;
    this.window = window;
    airspace = rules.getAirspace();
  }

  /** Returns whether {@code flight}, which has no targets, overloads a cell that has been read. */
  boolean excludesFlight(Plan flight) {
    long energy = getEnergy(flight);
    TriplePredicate isOverloaded =
        (cell, load, key) -> {
          long freeUnits =
              load.freeUnits.containsKey(key)
                  ? load.freeUnits.get(key)
                  : rules.getCapacity(cell, key / Airspace.MAX_LAYER_COUNT, AirspaceRules.LATEST);
          return energy >= load.minExcludedEnergy.get(key / Airspace.MAX_LAYER_COUNT)
              || ((load.freeUnits.containsKey(key) || load.chosenUnits.containsKey(key))
                  && freeUnits - load.chosenUnits.get(key) < flight.units());
        };
    return !findCells(flight, /* isRead= */ true, isOverloaded, 1).isEmpty();
  }

  /** Returns as many unread cells in which {@code flight} meets a chosen one as a read can take. */
  Set<Long> findSharedCells(Plan flight) {
    return findCells(
        flight,
        /* isRead= */ false,
        (_, load, key) ->
            load.chosenUnits.containsKey(key)
                || load.minExcludedEnergy.containsKey(key / Airspace.MAX_LAYER_COUNT),
        countReadableCells());
  }

  boolean canReadCell(long cell) {
    return countReadableCells() > 0 && !getLoad(cell).isRead;
  }

  CompletableFuture<?> readCells(RequestContext context, Set<Long> cells, ReadBound bound) {
    long startNanos =
        Math.clamp(
            replica.getTimeNanos() - MAX_AGE_NANOS, window.startNanos(), window.endNanos() - 1);
    Query.Occupancy query =
        new Query.Occupancy(
            CellSet.of(cells.stream().mapToLong(Long::longValue).toArray()),
            new Window(startNanos, window.endNanos()));
    return replica
        .runStep(context, query, bound, /* isContinuation= */ true)
        .thenAccept(result -> {
          context.requireCurrent(result.isStale());
          cells.forEach(cell -> getLoad(cell).isRead = true);
          readTripleCount += result.value().entries().size();
          for (OccupancyEntry entry : result.value().entries()) {
            // A cap of 0 does not bind an emergency, so it is left to the dry runs.
            if (entry.capacity() > 0) {
              getLoad(entry.cell())
                  .freeUnits
                  .put(getKey(entry.slot(), entry.layer()), entry.capacity() - entry.units());
            }
          }
        });
  }

  /** Counts {@code flight} as admitted. */
  void addChosenFlight(Plan flight) {
    long energy = getEnergy(flight);
    Long2ObjectHashMap<LongHashSet> slotsByCell = new Long2ObjectHashMap<>();
    ReservedIntervals.visitIntervals(
        flight.reservations(),
        airspace,
        (cell, layer, interval) -> {
          LongHashSet slots = slotsByCell.computeIfAbsent(cell, (long _) -> new LongHashSet());
          for (long slot = airspace.getStartSlot(interval);
              slot < airspace.getEndSlot(interval) && chosenTripleCount++ < MAX_TRIPLE_COUNT;
              slot++) {
            CellLoad load = getLoad(cell);
            load.chosenUnits.merge(getKey(slot, layer), flight.units(), Long::sum);
            if (slots.add(slot) && energy > 0) {
              load.chosenEnergy.merge(slot, energy, Long::sum);
            }
          }
        });
  }

  /** Visits the triples that have not ended in which {@code flight} adds to a chosen one's load. */
  void visitSharedTriples(Plan flight, TripleVisitor visitor) {
    if (chosenTripleCount == 0) {
      return;
    }
    long energy = getEnergy(flight);
    long firstSlot = airspace.getStartSlot(TimeUnit.NANOSECONDS.toSeconds(replica.getTimeNanos()));
    ReservedIntervals.visitIntervals(
        flight.reservations(),
        airspace,
        (cell, layer, interval) -> {
          if (loadByCell.get(cell) instanceof CellLoad load) {
            for (long slot = Math.max(firstSlot, airspace.getStartSlot(interval));
                slot < airspace.getEndSlot(interval);
                slot++) {
              long otherUnits = load.chosenUnits.get(getKey(slot, layer));
              long otherEnergy = load.chosenEnergy.get(slot);
              if (otherUnits > 0 || otherEnergy > 0) {
                visitor.visitTriple(
                    cell, layer, slot, otherUnits + flight.units(), otherEnergy + energy);
              }
            }
          }
        });
  }

  /** Records that {@code flight} does not fit beside the chosen flights at {@code conflict}. */
  void addConflict(Plan flight, Conflict conflict) {
    CellLoad load = getLoad(conflict.cell());
    if (conflict.rule() == Rule.NOISE) {
      load.minExcludedEnergy.merge(conflict.slot(), getEnergy(flight), Math::min);
    } else if (conflict.rule() == Rule.CAPACITY) {
      long key = getKey(conflict.slot(), conflict.layer());
      load.freeUnits.merge(key, load.chosenUnits.get(key) + flight.units() - 1, Math::min);
    }
  }

  Airspace getAirspace() {
    return airspace;
  }

  private long getEnergy(Plan flight) {
    return Noise.getEnergy(flight.getCountedNoiseDb(airspace));
  }

  private long countReadableCells() {
    long slotCount = airspace.getEndSlot(window) - airspace.getStartSlot(window);
    return (MAX_TRIPLE_COUNT - readTripleCount) / (slotCount * airspace.getConfig().layerCount());
  }

  private Set<Long> findCells(
      Plan flight, boolean isRead, TriplePredicate predicate, long maxCellCount) {
    Set<Long> cells = new HashSet<>();
    for (Reservation reservation : flight.reservations()) {
      for (int index = 0; index < reservation.cells().size(); index++) {
        if (cells.size() >= maxCellCount) {
          return cells;
        }
        long cell = reservation.cells().getCell(index);
        if (loadByCell.get(cell) instanceof CellLoad load
            && load.isRead == isRead
            && hasTriple(reservation, key -> predicate.test(cell, load, key))) {
          cells.add(cell);
        }
      }
    }
    return cells;
  }

  private boolean hasTriple(Reservation reservation, LongPredicate keyPredicate) {
    long endSlot = airspace.getEndSlot(reservation.window());
    for (long slot = airspace.getStartSlot(reservation.window()); slot < endSlot; slot++) {
      for (long mask = reservation.layerMask(); mask != 0; mask &= mask - 1) {
        if (keyPredicate.test(getKey(slot, Long.numberOfTrailingZeros(mask)))) {
          return true;
        }
      }
    }
    return false;
  }

  private CellLoad getLoad(long cell) {
    return loadByCell.computeIfAbsent(cell, (long _) -> new CellLoad());
  }

  private static long getKey(long slot, int layer) {
    return slot * Airspace.MAX_LAYER_COUNT + layer;
  }
}

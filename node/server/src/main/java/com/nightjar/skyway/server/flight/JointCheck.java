package com.nightjar.skyway.server.flight;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.request.RequestContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Checks that a flight which fits by itself also fits the caps beside the chosen flights of a
 * {@link LoadTable}, which are not saved yet. It dry-runs the shared triples with the summed units
 * and noise, as <em>probes</em>.
 */
final class JointCheck {
  enum Result {
    FITS,
    CONFLICTS,
    /** A probe has failed, or a cap lies between the two roundings of a sum to whole decibels. */
    UNDETERMINED
  }

  private record Load(int units, int noiseDb) {}

  private final AlternativeFinder finder;
  private final RequestContext context;
  private final LoadTable table;
  private final Plan flight;

  JointCheck(AlternativeFinder finder, RequestContext context, LoadTable table, Plan flight) {
    this.finder = finder;
    this.context = context;
    this.table = table;
    this.flight = flight;
  }

  CompletableFuture<Result> checkFlight() {
    return runProbes(/* roundsUp= */ true)
        .thenCompose(conflicts -> {
          if (conflicts.isEmpty()) {
            return CompletableFuture.completedFuture(Result.FITS);
          }
          // Without saved flights, the rounded sum exceeds a cap only if the sum itself does.
          List<Conflict> exact =
              conflicts.stream()
                  .filter(conflict -> conflict.rule() != Rule.NOISE || conflict.core().isEmpty())
                  .toList();
          return (exact.isEmpty()
                  ? runProbes(/* roundsUp= */ false)
                  : CompletableFuture.completedFuture(exact))
              .thenApply(certain -> {
                certain.forEach(conflict -> table.addConflict(flight, conflict));
                return certain.isEmpty() ? Result.UNDETERMINED : Result.CONFLICTS;
              });
        })
        // A probe's slot may end during the check. The next pass reports any other failure.
        .exceptionally(_ -> Result.UNDETERMINED);
  }

  private CompletableFuture<List<Conflict>> runProbes(boolean roundsUp) {
    Airspace airspace = table.getAirspace();
    Map<Load, List<Reservation>> triplesByLoad = new HashMap<>();
    table.visitSharedTriples(
        flight,
        (cell, layer, slot, units, energy) ->
            triplesByLoad
                .computeIfAbsent(
                    new Load(Math.toIntExact(units), roundToDecibels(energy, roundsUp)),
                    _ -> new ArrayList<>())
                .add(
                    new Reservation(
                        CellSet.of(cell),
                        1L << layer,
                        new Window(
                            airspace.getSlotStartNanos(slot),
                            airspace.getSlotStartNanos(slot + 1)))));
    return finder.findConflicts(
        context,
        triplesByLoad.entrySet().stream()
            .map(entry ->
                // A saved plan would give its own verdict, but none has an empty reference.
                new Plan(
                    flight.operator(),
                    "",
                    entry.getKey().units(),
                    entry.getKey().noiseDb(),
                    flight.isEmergency(),
                    entry.getValue(),
                    List.of(),
                    List.of()))
            .toList());
  }

  private static int roundToDecibels(long energy, boolean roundsUp) {
    int decibels = 0;
    while (decibels < Noise.MAX_DECIBELS && Noise.getEnergy(decibels) < energy) {
      decibels++;
    }
    return roundsUp || Noise.getEnergy(decibels) <= energy ? decibels : Math.max(0, decibels - 1);
  }
}

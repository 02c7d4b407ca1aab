package com.nightjar.skyway.server.flight;

import com.nightjar.skyway.api.AlternativesAnswer.Alternative;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanIdentity;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The ids under which some changes of a flight may be saved. */
final class CandidateIds {
  /** One step of the scheduler builds candidates with about this many cells in all. */
  private static final int STEP_CELL_COUNT = 20_000;

  record Entry(Alternative candidate, PlanId id, EncodedPlan plan) {}

  private final Airspace airspace;
  private final List<Entry> entries = new ArrayList<>();

  CandidateIds(List<Alternative> candidates, Airspace airspace) {
    this.airspace = airspace;
    for (Alternative candidate : candidates) {
      EncodedPlan plan = PlanCodec.encodePlan(candidate.plan(), airspace);
      PlanIdentity.listIds(plan, airspace)
          .forEach(id -> entries.add(new Entry(candidate, id, plan)));
    }
  }

  /** Returns how many candidates of {@code flight} one step of the scheduler builds. */
  static int getStepSize(Plan flight) {
    return Math.ceilDiv(STEP_CELL_COUNT, countListedCells(flight));
  }

  static int countListedCells(Plan flight) {
    return flight.reservations().stream().mapToInt(reservation -> reservation.cells().size()).sum();
  }

  List<Entry> getEntries() {
    return entries;
  }

  /** Passes each decided candidate to {@code visitor}, in their order. */
  CompletableFuture<?> visitDecidedCandidates(
      ReplicaCalls replica,
      RequestContext context,
      ReadBound bound,
      BiConsumer<Alternative, PlanState> visitor) {
    return replica
        .runBatch(
            context, entries.stream().map(entry -> new Query.PlanById(entry.id())).toList(), bound)
        .thenAccept(results -> {
          for (int index = 0; index < entries.size(); index++) {
            PlanState state = results.get(index).value();
            if (isSavedAs(entries.get(index), state.decided())) {
              visitor.accept(entries.get(index).candidate(), state);
            }
          }
        });
  }

  boolean isSavedAs(Entry entry, @Nullable DecidedPlan saved) {
    return saved != null
        && PlanIdentity.isSamePlan(entry.plan(), saved.plan(), saved.position(), airspace);
  }
}

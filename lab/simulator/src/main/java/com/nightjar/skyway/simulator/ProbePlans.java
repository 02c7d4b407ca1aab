package com.nightjar.skyway.simulator;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.Submission;
import java.util.List;

/** Files flights that are each new, so that no stored verdict answers them. */
final class ProbePlans {
  private static final int WAIT_MILLIS = 2000;

  private final SimulatedCluster cluster;
  private final History history;
  private int planCount;

  ProbePlans(SimulatedCluster cluster, History history) {
    this.cluster = cluster;
    this.history = history;
  }

  /** Files a flight of 1 s that ends {@code endOffsetSeconds} after the true time. */
  History.Exchange<Submission, Acknowledgement> submitFlight(
      SimulatedNode node, CellSet cells, long endOffsetSeconds) {

    long endSeconds = cluster.getUnixMicros() / 1_000_000 + endOffsetSeconds;
    Reservation reservation =
        new Reservation(cells, 1, Window.ofSeconds(endSeconds - 1, endSeconds));
    Plan plan =
        new Plan(
            "probe",
            "probe-" + planCount++,
            1,
            Noise.UNSTATED,
            false,
            List.of(reservation),
            List.of(),
            List.of());
    return history.submitPlan(node, plan, Positions.ORIGIN, WAIT_MILLIS, _ -> {});
  }
}

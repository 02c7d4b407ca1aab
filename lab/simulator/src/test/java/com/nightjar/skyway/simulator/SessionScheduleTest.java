package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.Submission;
import org.junit.jupiter.api.Test;

final class SessionScheduleTest {
  @Test
  void copyWithoutSessionCannotPutAcknowledgedPlanBelowSession() {
    ScriptedCluster script = new ScriptedCluster(3, 1);
    Plan flight = script.createFlight(1, script.getCell(0));
    // A position of a shard or a stream that leads the others can be this far ahead.
    long session = Positions.createPosition(script.cluster.getUnixMicros() + SECOND_MICROS / 2, 0);
    Airspace airspace = script.cluster.getAirspace().getAirspace();
    Submission request =
        Submission.create(
                flight, PlanCodec.encodePlan(flight, airspace), airspace, session, 0, true)
            .withAuthorizedVersion(0);
    Acknowledgement first =
        script.awaitResult(
            script.simulator.getHistory().sendSubmission(script.getNode(0, 0), request, _ -> {}));

    Acknowledgement copy = script.submitPlan(script.getNode(0, 2), flight);

    assertThat(copy.id()).isEqualTo(first.id());
    assertThat(copy.position()).isGreaterThan(session);
    script.checkPromises();
  }
}

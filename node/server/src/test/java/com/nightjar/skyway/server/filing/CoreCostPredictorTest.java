package com.nightjar.skyway.server.filing;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.server.http.TestServer;
import org.junit.jupiter.api.Test;

class CoreCostPredictorTest {
  private static final PlanId ID =
      PlanCodec.encodePlan(TestServer.createFlight("acme", "a", 1), TestServer.AIRSPACE).id();

  @Test
  void predictsLargeCoreOnlyForItsAccountAndUntilAdmissionsFollow() {
    CoreCostPredictor predictor = new CoreCostPredictor();
    predictor.recordCost("acme", ID, 100);

    assertThat(predictor.predictCost("acme", ID)).isEqualTo(100);
    assertThat(predictor.predictCost("bolt", ID)).isZero();

    for (int count = 0; count < 20; count++) {
      predictor.recordCost("acme", ID, 0);
    }
    assertThat(predictor.predictCost("acme", ID)).isZero();
  }
}

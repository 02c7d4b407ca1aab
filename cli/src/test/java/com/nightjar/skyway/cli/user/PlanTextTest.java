package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlanTextTest {
  @Test
  void separatesUnreadClosuresOfEmergencyFromNone() {
    SubmitAnswer unread =
        new SubmitAnswer(new PlanId(1, 2, 3), PlanStatus.ADMITTED, "1", "1", null);

    assertThat(PlanText.describeCrossedClosures(createFlight(true), unread))
        .singleElement()
        .asString()
        .contains("MAY CROSS");
    assertThat(PlanText.describeCrossedClosures(createFlight(true), unread.withClosures(List.of())))
        .isEmpty();
    assertThat(PlanText.describeCrossedClosures(createFlight(false), unread)).isEmpty();
  }

  private static Plan createFlight(boolean isEmergency) {
    Reservation reservation =
        new Reservation(CellSet.of(0x8926cb91287ffffL), 1, Window.ofSeconds(0, 60));
    return new Plan("medic", "a", 1, 60, isEmergency, List.of(reservation), List.of(), List.of());
  }
}

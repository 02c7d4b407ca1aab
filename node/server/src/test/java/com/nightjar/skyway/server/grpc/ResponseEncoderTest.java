package com.nightjar.skyway.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.PlanId;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ResponseEncoderTest {
  @Test
  void separatesUnreadClosuresFromNone() {
    SubmitAnswer unread =
        new SubmitAnswer(new PlanId(1, 2, 3), PlanStatus.ADMITTED, "1", "1", null);

    assertThat(ResponseEncoder.encodeSubmission(unread).getClosedIsComplete()).isFalse();
    assertThat(
            ResponseEncoder.encodeSubmission(unread.withClosures(List.of())).getClosedIsComplete())
        .isTrue();
  }
}

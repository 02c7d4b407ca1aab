package com.nightjar.skyway.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.PlanId;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AttemptHeapTest {
  private static final Airspace AIRSPACE = new Airspace(AirspaceConfig.DEFAULT);

  @Test
  void ordersEqualPositionsLikePriorityQueue() {
    Random random = new Random(1);
    EncodedPlan plan = new EncodedPlan(PlanId.REDACTED, new byte[0]);
    AttemptHeap heap = new AttemptHeap();
    PriorityQueue<TrackedAttempt> expected = new PriorityQueue<>();
    for (int handle = 0; handle < 3000; handle++) {
      TrackedAttempt attempt =
          new TrackedAttempt(
              random.nextInt(100), plan, List.of(), handle, new int[0], false, AIRSPACE);
      heap.addAttempt(attempt);
      expected.add(attempt);
      while (!expected.isEmpty() && random.nextInt(10) < (handle / 1000 == 1 ? 7 : 2)) {
        assertThat(heap.getFirstPosition()).isEqualTo(expected.element().position);
        assertThat(heap.removeFirst()).isSameAs(expected.remove());
      }
      assertThat(heap.isEmpty()).isEqualTo(expected.isEmpty());
    }
  }
}

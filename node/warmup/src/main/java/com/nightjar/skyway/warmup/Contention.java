package com.nightjar.skyway.warmup;

import com.google.common.util.concurrent.Uninterruptibles;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.replica.ResponseHandlers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Takes the branches of a busy node in the training. The compiler omits a branch that was never
 * taken, and recompiles the method at its first use, when the node has the least CPU time to spare.
 */
final class Contention {
  private static final Duration STALL_INTERVAL = Duration.ofMillis(250);
  private static final Duration STALL_DURATION = Duration.ofMillis(230);
  private static final int ADDER_COUNT = 200;
  private static final int ADDITION_COUNT = 10_000;

  private Contention() {}

  /** Updates adders from several threads at once, as the API's threads update the metrics. */
  static void contendForAdders() {
    for (int count = 0; count < ADDER_COUNT; count++) {
      LongAdder longAdder = new LongAdder();
      DoubleAdder doubleAdder = new DoubleAdder();
      IntStream.range(0, ADDITION_COUNT)
          .parallel()
          .forEach(index -> {
            longAdder.add(index);
            doubleAdder.add(index);
          });
    }
  }

  /**
   * Stalls the deciding of {@code services} {@code count} times, in the background. On a minority
   * that causes handoffs and steering, and on a majority queueing and refusals.
   */
  static void startStalls(List<ReplicaService> services, int count) {
    Thread.ofPlatform()
        .name("warm-up-stalls")
        .daemon()
        .start(() -> {
          for (int index = 0; index < count; index++) {
            services.forEach(Contention::stallDeciding);
            LockSupport.parkNanos(STALL_INTERVAL.toNanos());
          }
        });
  }

  /** The handler of a read runs in the step of the plan's partition. */
  private static void stallDeciding(ReplicaService service) {
    service.runQuery(
        new Query.PlanById(new PlanId(1, 1, 1)),
        ReadBound.NONE,
        ResponseHandlers.createHandler(
            _ -> Uninterruptibles.sleepUninterruptibly(STALL_DURATION), _ -> {}));
    service.flushRequests();
  }
}

package com.nightjar.skyway.analysis;

import static com.nightjar.skyway.model.TestPlans.AIRSPACE;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.analysis.explanation.Explainer;
import com.nightjar.skyway.analysis.order.PlanOrder;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.TestPlans;
import com.nightjar.skyway.model.Verdict;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The cost of an analysis, as allocated bytes, follows the airspace of its plan. */
final class AnalysisCostTest {
  private static final long MAX_BYTES = 50 << 20;

  @Test
  void orderAndCertificateIgnoreOtherTriplesOfRelatedPlans() {
    List<DecidedPlan> related =
        LongStream.rangeClosed(1, 200)
            .mapToObj(position ->
                createFlight(
                    position,
                    List.of(
                        new Reservation(
                            TestPlans.getCells(10, 11), 1, TestPlans.createWindow(0, 5000)))))
            .toList();
    DecidedPlan plan =
        createFlight(
            201, List.of(new Reservation(TestPlans.getCells(10), 1, TestPlans.createWindow(0, 1))));

    assertThat(
            measureAllocation(
                () -> PlanOrder.of(plan, related, new PlanSlicer(AIRSPACE, () -> {}))))
        .isLessThan(MAX_BYTES);
    assertThat(measureAllocation(() -> InstanceCertificate.of(plan, related, AIRSPACE)))
        .isLessThan(MAX_BYTES);
  }

  @Test
  void explanationVisitsOverlappingReservationsOnce() {
    DecidedPlan plan =
        createFlight(
            1,
            IntStream.range(0, 5000)
                .mapToObj(slot ->
                    new Reservation(
                        TestPlans.getCells(10), 1, TestPlans.createWindow(slot, 10_000)))
                .toList());

    assertThat(measureAllocation(() -> Explainer.explainPlan(plan, Map.of(), AIRSPACE)))
        .isLessThan(MAX_BYTES);
  }

  private static long measureAllocation(Supplier<?> analysis) {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    assertThat(analysis.get()).isNotNull();
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }

  private static DecidedPlan createFlight(long position, List<Reservation> reservations) {
    Plan plan =
        TestPlans.createFlight("flight-" + position, 10, 1, 50)
            .withEffects(reservations, List.of(), List.of());
    return new DecidedPlan(
        PlanCodec.encodePlan(plan, AIRSPACE), position, Verdict.ADMITTED, Evidence.EMPTY);
  }
}

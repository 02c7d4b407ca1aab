package com.nightjar.skyway.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** How the client divides submissions among requests and queues. */
@Timeout(120)
final class SubmissionLimitsTest {
  private static final long CELL = 0x8926cb91287ffffL;

  @AutoClose private MockCluster cluster;
  @AutoClose private SkywayClient client;

  @BeforeEach
  void connectClient() throws IOException {
    cluster = new MockCluster();
    cluster.healthStatus = 200;
    Duration timeout = Duration.ofSeconds(30);
    client =
        SkywayClient.connect(
            cluster.createConfig().withTimeouts(timeout, timeout).withMaxInFlightCount(1));
  }

  /** Each flight lists 52,822 cells, and is written with H3 parents. */
  @Test
  void dividesBatchAtLimitOfCells() {
    cluster.responder = (_, exchange) -> MockCluster.writeError(exchange, ErrorCode.FORBIDDEN);
    CellSet cells =
        CellSet.of(
            Cells.H3.cellToChildren(Cells.H3.cellToParent(CELL, 5), 9).stream()
                .mapToLong(Long::longValue)
                .toArray());
    List<Reservation> legs =
        IntStream.range(0, 22).mapToObj(index -> createLeg(cells, index)).toList();
    List<Plan> flights =
        IntStream.range(0, 4)
            .mapToObj(index -> createPlan("flight-" + index, legs, List.of()))
            .toList();

    var _ = client.submitFlights(flights, Duration.ZERO);

    assertThat(cluster.requests)
        .extracting(request -> request.body().split("flight-", -1).length - 1)
        .containsExactly(3, 1);
  }

  @Test
  void sendsAmendmentWhileEarlierOneWaitsForOtherShard() {
    CountDownLatch endOfOutage = new CountDownLatch(1);
    cluster.responder =
        (request, exchange) -> {
          if (request.body().contains("stalled")) {
            endOfOutage.await();
          }
          MockCluster.writeError(exchange, ErrorCode.FORBIDDEN);
        };
    Plan amendment =
        createPlan(
            "amendment", List.of(createLeg(CellSet.of(CELL), 0)), List.of(new PlanId(1, 2, 3)));
    var stalled = client.submitPlanAsync(amendment.withReference("stalled"));

    assertThatThrownBy(() -> client.submitPlan(amendment))
        .hasFieldOrPropertyWithValue("code", ErrorCode.FORBIDDEN);

    assertThat(stalled).isNotDone();
    endOfOutage.countDown();
  }

  private static Reservation createLeg(CellSet cells, int index) {
    long startSeconds = 1_800_000_000L + 60L * index;
    return new Reservation(cells, 1, Window.ofSeconds(startSeconds, startSeconds + 60));
  }

  private static Plan createPlan(String reference, List<Reservation> legs, List<PlanId> replaces) {
    return new Plan("acme", reference, 1, Noise.SILENT, false, legs, List.of(), replaces);
  }
}

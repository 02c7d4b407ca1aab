package com.nightjar.skyway.replica.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.replica.message.PartitionRequest;
import com.nightjar.skyway.replica.status.PartitionProgress;
import com.nightjar.skyway.replica.status.SequencerReport;
import com.nightjar.skyway.replica.status.StatusRegistry;
import com.nightjar.skyway.replication.RecoveryConfig;
import com.nightjar.skyway.replication.RecoveryStatus;
import com.nightjar.skyway.replication.ReplicationStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The home partition's clock has passed the end of a flight, and the router's has not. */
final class FilingPipelineTest implements PartitionService {
  private static final long START_SECONDS = 1_799_258_400;
  private static final long ROUTER_MICROS = START_SECONDS * 1_000_000;
  private static final long PARTITION_MICROS = ROUTER_MICROS + 900_000_000;

  private final Airspace airspace = new Airspace(AirspaceConfig.DEFAULT);
  private final Plan flight = createFlight(2, List.of());
  private final DecidedPlan target =
      new DecidedPlan(PlanCodec.encodePlan(flight, airspace), 1, Verdict.ADMITTED, Evidence.EMPTY);
  private final List<RequestException> errors = new ArrayList<>();
  private int acceptedCount;
  private long until;

  @Test
  void submitsAmendmentWithinItsTargetAgain() {
    submitPlan(createFlight(2, List.of(target.getId())));

    assertThat(errors).isEmpty();
    assertThat(acceptedCount).isOne();
  }

  @Test
  void boundsPositionByEarliestRemovalOfTarget() {
    submitPlan(createFlight(2, List.of(target.getId())));

    assertThat(until)
        .isEqualTo(Positions.createPosition((START_SECONDS + 600 + 7200) * 1_000_000, 0));
  }

  @Test
  void refusesAmendmentThatAddsUnits() {
    submitPlan(createFlight(3, List.of(target.getId())));

    assertThat(errors).singleElement().asString().contains("has wholly ended");
    assertThat(acceptedCount).isZero();
  }

  @Override
  @SuppressWarnings("unchecked") // The only read is that of the target.
  public <T> void callPartition(
      int partition, PartitionRequest<T> request, ResponseHandler<T> handler) {
    if (!(request instanceof PartitionRequest.Submit submit)) {
      handler.onResult((T) new ReadResult<>(1, new PlanState(target, null)));
    } else if (submit.expiryMicros() < PARTITION_MICROS) {
      handler.onError(RequestException.createInvalid("expired"));
    } else {
      acceptedCount++;
      until = submit.until();
    }
  }

  private void submitPlan(Plan plan) {
    ReplicaConfig config = createConfig();
    StatusRegistry registry = new StatusRegistry(config, () -> ROUTER_MICROS, ROUTER_MICROS);
    registry.publishReport(
        new SequencerReport(
            new ReplicationStatus(
                true, true, 1, "", List.of(), RecoveryStatus.UNKNOWN, ROUTER_MICROS, 0, 0),
            0,
            Map.of()));
    registry.publishProgress(
        0,
        new PartitionProgress(
            ROUTER_MICROS, ROUTER_MICROS, 1, 1, 1, 0, 0, "", false, true, true, false, false));
    WorkerResources resources =
        new WorkerResources(
            () -> ROUTER_MICROS,
            defect -> {
              throw defect;
            });
    new FilingPipeline(config, registry, this, resources)
        .submitPlan(
            Submission.create(
                plan, PlanCodec.encodePlan(plan, airspace), airspace, Positions.ORIGIN, 0, false),
            ResponseHandlers.createHandler(_ -> {}, errors::add));
  }

  private static Plan createFlight(int units, List<PlanId> targets) {
    Reservation reservation =
        new Reservation(
            CellSet.of(0x8926cb91287ffffL),
            1,
            Window.ofSeconds(START_SECONDS, START_SECONDS + 600));
    return new Plan("acme", "a", units, 60, false, List.of(reservation), List.of(), targets);
  }

  private ReplicaConfig createConfig() {
    ShardMap shardMap = ShardMap.createHashed(1, airspace);
    Topology topology =
        new Topology(
            List.of(new Topology.Region("east", 0, 0)),
            List.of(new Topology.Node("east-0", "east", 0, "localhost", 7000, 8000, 9000)));
    return new ReplicaConfig(
        topology, airspace, shardMap, 0, 1, 2000, 1, RecoveryConfig.DEFAULT, 1 << 30);
  }
}

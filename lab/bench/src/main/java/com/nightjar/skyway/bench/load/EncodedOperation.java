package com.nightjar.skyway.bench.load;

import com.nightjar.skyway.api.AreaRequest;
import com.nightjar.skyway.api.PlanWriter;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.workload.Operation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The target and body of an operation's request. {@code id} is null for a read. */
@SuppressWarnings("ArrayRecordComponent") // Nobody modifies or compares the array.
record EncodedOperation(String target, byte[] body, int shard, @Nullable PlanId id) {
  static EncodedOperation create(RunContext context, Operation operation, List<PlanId> targetIds) {
    TargetCluster cluster = context.getCluster();
    return switch (operation) {
      case Operation.Submit submit -> {
        Plan plan = submit.resolvePlan(context.getBaseSeconds(), targetIds);
        PlanId id = PlanCodec.encodePlan(plan, cluster.airspace()).id();
        // The node acknowledges within the attempt timeout, even if the verdict is late.
        long waitMillis = context.getConfig().attemptTimeout().toMillis() * 4 / 5;
        yield new EncodedOperation(
            "/v1/plans?wait_ms=" + waitMillis,
            PlanWriter.DEFAULT.formatPlan(plan),
            cluster.shardMap().getHomeShard(id),
            id);
      }
      case Operation.Read read ->
          new EncodedOperation(
              "/v1/occupancy",
              new AreaRequest(read.cells(), read.resolveWindow(context.getBaseSeconds()))
                  .formatArea(),
              cluster.shardMap().getShard(Zones.getCellZone(read.cells().getCell(0))),
              null);
    };
  }
}

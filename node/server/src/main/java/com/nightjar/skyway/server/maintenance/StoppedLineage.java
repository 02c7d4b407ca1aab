package com.nightjar.skyway.server.maintenance;

import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.server.cluster.StartPositions;
import java.io.IOException;

/** The {@link Lineage} of a stopped cluster, with the loss that its first start has extended. */
public final class StoppedLineage {
  private StoppedLineage() {}

  /**
   * Without a start position, the loss extends to the first plan of {@code history} above the
   * origin. No earlier session token of this cluster covers a plan of its own.
   */
  public static Lineage findLineage(
      ClusterDirectory cluster, StartPositions startPositions, History history) throws IOException {
    long originPosition = cluster.getOrigin().position();
    long[] endPosition = {startPositions.findLowestPosition()};
    if (endPosition[0] == Positions.ORIGIN
        && cluster.getOrigin().lostRanges().stream()
            .anyMatch(range -> range.before() == originPosition)) {
      endPosition[0] = history.getThrough();
      History.RecordVisitor visitor =
          record -> {
            if (record.getPosition() > originPosition) {
              endPosition[0] = Math.min(endPosition[0], record.getPosition());
            }
          };
      history.scanStubs(visitor);
      var _ = history.scanPlans(visitor);
    }
    return cluster.getLineage().extendLoss(originPosition, endPosition[0]);
  }
}

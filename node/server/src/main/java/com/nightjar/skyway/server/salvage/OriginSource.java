package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.PositionInterval;
import com.nightjar.skyway.server.maintenance.History;
import com.nightjar.skyway.server.maintenance.RecordPages;
import java.nio.file.Path;
import java.util.List;

/**
 * The positions between the backup from which a cluster was restored and its origin. It has no plan
 * there, so its logs continue that backup.
 *
 * @param lastPosition no valid session token or plan lies between the origin and this position
 */
record OriginSource(Path clusterPath, PositionInterval emptyInterval, long lastPosition)
    implements PlanSource {
  @Override
  public boolean hasZone(int zone) {
    return true;
  }

  @Override
  public List<PositionInterval> listCoveredIntervals(int zone) {
    return List.of(emptyInterval);
  }

  @Override
  public long getStartPosition() {
    return emptyInterval.after();
  }

  @Override
  public long getLastPosition() {
    return lastPosition;
  }

  @Override
  public ArchivedRange getRemovedRange() {
    return ArchivedRange.NONE;
  }

  @Override
  public RecordPages openPlans(long after) {
    return List::of;
  }

  @Override
  public void scanStubs(ArchivedRange range, History.RecordVisitor visitor) {}

  @Override
  public String toString() {
    return clusterPath.toString();
  }
}

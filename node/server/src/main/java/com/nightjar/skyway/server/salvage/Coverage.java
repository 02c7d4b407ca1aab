package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.LayoutEdit;
import com.nightjar.skyway.model.PositionInterval;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replica.Generation;
import com.nightjar.skyway.replica.status.GenerationRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntPredicate;

/**
 * The <em>known position</em> of each zone: every plan at or below it that touches the zone has a
 * surviving verdict or an {@link OpenAttempt}.
 */
final class Coverage {
  /** The known position of a zone that has lost nothing. */
  static final long COMPLETE = Long.MAX_VALUE;

  private final Survivors survivors;
  private final ZoneClasses zoneClasses;
  private final Map<UUID, PositionInterval> intervalByLayout = new HashMap<>();
  private final Set<ShardLog> intactLogs;
  private final long archivedThrough;
  private final Map<List<Integer>, Long> positionByClass = new HashMap<>();

  /**
   * Derives the positions of each generation from the admitted and the open handovers.
   *
   * @param intactLogs the logs that hold every entry that their group has committed
   */
  Coverage(
      Survivors survivors,
      ZoneClasses zoneClasses,
      Configuration configuration,
      List<OpenAttempt> attempts,
      Set<ShardLog> intactLogs) {
    this.survivors = survivors;
    this.zoneClasses = zoneClasses;
    this.intactLogs = intactLogs;
    archivedThrough = configuration.getArchive().range().through();
    for (Layout layout : survivors.layouts.listLayouts()) {
      GenerationRange range = findRange(layout, configuration);
      long endPosition =
          attempts.stream()
              .filter(attempt -> attempt.belongsTo(layout) && attempt.mayEndGeneration())
              .mapToLong(attempt -> attempt.position + LayoutEdit.HANDOVER_DELAY)
              .reduce(range.endPosition(), Math::min);
      intervalByLayout.put(layout.id(), new PositionInterval(range.startPosition(), endPosition));
    }
  }

  static GenerationRange findRange(Layout layout, Configuration configuration) {
    return GenerationRange.findRange(
        new Generation(
            layout.id().toString(),
            layout.predecessorId() == null ? null : layout.predecessorId().toString(),
            layout.gatewayNodes(),
            layout.archivedThrough()),
        configuration);
  }

  long getKnownPosition(int zone) {
    return positionByClass.computeIfAbsent(
        zoneClasses.listPartitions(zone), _ -> computePosition(zone));
  }

  /** Returns the lowest known position of the matching zones. */
  long getLowestPosition(IntPredicate zoneFilter) {
    return zoneClasses
        .streamRepresentatives()
        .filter(zoneFilter)
        .mapToLong(this::getKnownPosition)
        .min()
        .orElse(COMPLETE);
  }

  long getPartitionPosition(Layout layout, int partition) {
    return getLowestPosition(zone -> layout.shardMap().getPartition(zone) == partition);
  }

  /** Returns the positions that certainly belong to {@code layout}, as far as a zone is known. */
  PositionInterval getInterval(Layout layout) {
    return Objects.requireNonNull(intervalByLayout.get(layout.id()));
  }

  private long computePosition(int zone) {
    long position = Positions.ORIGIN;
    long previousPosition;
    do {
      previousPosition = position;
      for (PlanSource source : survivors.sources) {
        // A stub stands for its plan only if the history has the change that archives it.
        long removedThrough = source.getRemovedRange().through();
        long start = removedThrough > archivedThrough ? removedThrough : Positions.ORIGIN;
        for (PositionInterval interval : source.listCoveredIntervals(zone)) {
          if (Math.max(start, interval.after()) <= position) {
            position = Math.max(position, interval.through());
          }
        }
      }
      for (ShardLog log : survivors.logs) {
        PositionInterval interval = getInterval(log.layout);
        if (log.hasZone(zone) && interval.after() <= position) {
          long closedPosition =
              intactLogs.contains(log) && log.learner.continuesStore(position)
                  ? COMPLETE
                  : log.learner.findClosedPosition(position);
          position = Math.max(position, Math.min(closedPosition, interval.through()));
        }
      }
    } while (position > previousPosition);
    return position;
  }
}

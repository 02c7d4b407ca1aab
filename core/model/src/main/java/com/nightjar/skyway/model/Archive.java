package com.nightjar.skyway.model;

import java.util.List;
import java.util.TreeSet;

/**
 * The sum of a configuration's {@link RetentionEdit}s.
 *
 * @param summary the whole cluster's summary at the end of {@code range}
 * @param changePosition the position of the last edit
 */
public record Archive(ArchivedRange range, StateSummary summary, long changePosition) {
  /** Ignores an edit that does not extend the range. */
  static Archive of(List<Configuration.Version> versions) {
    TreeSet<Long> keptPositions = new TreeSet<>();
    long through = Positions.ORIGIN;
    long cutoffSeconds = 0;
    StateSummary summary = StateSummary.EMPTY;
    long changePosition = Positions.ORIGIN;
    for (Configuration.Version version : versions) {
      if (version.edit() instanceof RetentionEdit edit && edit.parseThrough() > through) {
        through = edit.parseThrough();
        cutoffSeconds = Math.max(cutoffSeconds, edit.cutoff().getEpochSecond());
        summary = edit.parseSummary();
        changePosition = version.position();
        edit.keptPositions()
            .forEach(text -> keptPositions.add(Positions.parsePosition("kept_positions", text)));
        edit.releasedPositions()
            .forEach(
                text -> keptPositions.remove(Positions.parsePosition("released_positions", text)));
      }
    }
    return new Archive(
        new ArchivedRange(
            through, cutoffSeconds, List.copyOf(keptPositions.headSet(through, true))),
        summary,
        changePosition);
  }
}

package com.nightjar.skyway.cli.maintenance;

import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.server.maintenance.History;

/** The line with which each maintenance command identifies the history that it wrote. */
final class HistoryReport {
  private HistoryReport() {}

  static String formatReport(History history, StateSummary summary) {
    long through = history.getThrough();
    return "%d admitted, %d excluded, %d quarantined through %s, digest %s"
        .formatted(
            summary.admittedCount(),
            summary.excludedCount(),
            summary.quarantinedCount(),
            Positions.formatPosition(through),
            summary.formatDigest());
  }
}

package com.nightjar.skyway.membership;

import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.LayoutEdit;
import com.nightjar.skyway.model.RequestException;

/**
 * The conditions for filing a handover. It is admitted only at its base version, so they still hold
 * then.
 */
public final class HandoverCheck {
  private HandoverCheck() {}

  /** Returns the successor that {@code edit} names. An announcement needs no more than that. */
  public static Layout requirePrepared(LayoutEdit edit, ClusterLayouts layouts) {
    Layout successor = layouts.successor();
    if (successor == null
        || !successor.id().toString().equals(edit.successorId())
        || !String.valueOf(successor.predecessorId()).equals(edit.predecessorId())) {
      throw RequestException.createInvalid(
          "layout %s is not a prepared successor of %s; use 'skyway layout change'",
          edit.successorId(), edit.predecessorId());
    }
    return successor;
  }

  /** Raises {@link RequestException} unless the successor in {@code edit} may take over. */
  public static void checkHandover(
      long baseVersion,
      LayoutEdit edit,
      ClusterLayouts layouts,
      StageReports reports,
      Observation observation) {
    Layout successor = requirePrepared(edit, layouts);
    Configuration configuration = observation.configuration();
    if (baseVersion > configuration.getVersion()
        || LayoutEdit.isArchiveOutdated(
            configuration, edit.predecessorId(), successor.archivedThrough())) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE,
          "the successor's archive may differ from that of version " + baseVersion);
    }
    if (baseVersion == configuration.getVersion()) {
      CorridorExtensions.requireRetired(
          layouts.current().airspace(), successor.airspace(), configuration, observation.through());
    }
    if (!successor.hasMajorities(
        reports.listNodes(successor, Stage.FOLLOWING, observation.nowNanos()))) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE, "a shard of the successor has no majority that has caught up");
    }
  }
}

package com.nightjar.skyway.api;

import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.Stage;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in a layout change.
 *
 * @param node the answering node, which may have taken the address of a lost one
 * @param needsLayoutFile its cluster directory is read-only, and must get {@code layout.json}
 *     before the switch
 * @param handoverAdmitted the switch to the successor is decided, so it cannot be aborted
 * @param decidedPosition the position through which its shard has decided
 * @param successor null unless the node runs a replica of the successor
 */
public record LayoutProgress(
    String node,
    ClusterLayouts.Summary layouts,
    boolean needsLayoutFile,
    boolean handoverAdmitted,
    long decidedPosition,
    Usage usage,
    @Nullable Replica successor) {

  /** What the serving generation occupies, and what is left beside all generations. */
  public record Usage(long indexBytes, long freeMemoryBytes, long storeBytes, long freeDiskBytes) {}

  /** {@code copiedThrough} is the time of the position through which it has the plans. */
  public record Replica(Stage stage, Instant copiedThrough, RecoveryAnswer recovery) {}
}

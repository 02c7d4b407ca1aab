package com.nightjar.skyway.server.configuration;

import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.RuleEdit;

/** Bounds the memory of the capacity changes, all of which each partition keeps. */
final class ChangeBudget {
  /** A partition needs 8 bytes for a cell, so four use an eighth of the heap at this limit. */
  private static final long HEAP_BYTES_PER_CELL = 256;

  /** A change of up to this many cells is never refused, since it may be urgent. */
  private static final long MAX_SMALL_CELL_COUNT = 1000;

  private ChangeBudget() {}

  /** Only the versions through {@code baseVersion} count, so a saved change can be resent. */
  static void requireMemory(
      Configuration configuration, long baseVersion, RuleEdit edit, long heapBytes) {
    long cellCount = countCells(edit);
    if (cellCount <= MAX_SMALL_CELL_COUNT) {
      return;
    }
    for (Configuration.Version version : configuration.listVersions()) {
      if (version.number() <= baseVersion && version.edit() instanceof RuleEdit earlier) {
        cellCount += countCells(earlier);
      }
    }
    if (cellCount > heapBytes / HEAP_BYTES_PER_CELL) {
      throw new RequestException(
          ErrorCode.OVERLOADED,
          "all capacity changes would name %d cells, but this node's heap allows %d; raise every node's -Xmx"
              .formatted(cellCount, heapBytes / HEAP_BYTES_PER_CELL));
    }
  }

  static long countCells(RuleEdit edit) {
    return edit.defaultCells().size()
        + edit.capacities().stream().mapToLong(entry -> entry.cells().size()).sum();
  }
}

package com.nightjar.skyway.simulator;

import com.nightjar.skyway.model.PlanId;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Checks that a plan is acknowledged only after a majority of the regions has synced it. The final
 * listing shows an early acknowledgement only if a crash happens to follow it.
 */
final class DurabilityChecker {
  private final int regionCount;

  /** The {@link PlanId#hashHigh} of each plan that was sent. */
  private final Set<Long> sentHashes;

  private final Map<Long, BitSet> syncedRegionsByHash = new HashMap<>();

  DurabilityChecker(int regionCount, Set<Long> sentHashes) {
    this.sentHashes = sentHashes;
    this.regionCount = regionCount;
  }

  /** Searches a log record for ids at every offset, so that it depends on no format. */
  void addSyncedRecord(int region, byte[] record) {
    ByteBuffer buffer = ByteBuffer.wrap(record);
    for (int offset = 0; offset + Long.BYTES <= record.length; offset++) {
      long hash = buffer.getLong(offset);
      if (sentHashes.contains(hash)) {
        syncedRegionsByHash.computeIfAbsent(hash, _ -> new BitSet()).set(region);
      }
    }
  }

  boolean isSyncedByMajority(PlanId id) {
    return syncedRegionsByHash.getOrDefault(id.hashHigh(), new BitSet()).cardinality()
        > regionCount / 2;
  }
}

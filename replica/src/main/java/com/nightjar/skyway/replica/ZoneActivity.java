package com.nightjar.skyway.replica;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides in which coarse zones this node's stream stays active. See journal/quiet-zones.md. */
final class ZoneActivity {
  /** A zone stays active for this long after its last plan. */
  private static final long IDLE_TIMEOUT_MICROS = 600_000_000;

  /** More active zones than this make the annotation too large to be worth sending. */
  private static final int MAX_ACTIVE_ZONE_COUNT = 2000;

  /**
   * A miss is a plan for a zone that is not active. The adaptive policy promises only while the
   * last MISS_HISTORY_LENGTH misses span this many entries of the group for each stream, so that
   * about 0.1% of plans at most are forwarded.
   */
  private static final long MIN_ENTRY_COUNT_PER_STREAM = 2000;

  private static final int MISS_HISTORY_LENGTH = 3;

  private final ZonePolicy policy;
  private final long minEntryCount;
  private final Map<Integer, long[]> lastUseMicrosByZone = new HashMap<>();
  private final long[] entryCountsAtMisses = new long[MISS_HISTORY_LENGTH];
  private int oldestMissIndex;
  private long entryCount;

  ZoneActivity(ZonePolicy policy, int streamCount) {
    this.policy = policy;
    this.minEntryCount = MIN_ENTRY_COUNT_PER_STREAM * streamCount;
  }

  /** Counts an entry of any stream. */
  void countEntry() {
    entryCount++;
  }

  /** Records a plan for {@code coarseZones}; {@code isPromised} if a promise is in its way. */
  void recordUse(int[] coarseZones, boolean isPromised, long nowMicros) {
    boolean isMiss = isPromised;
    for (int zone : coarseZones) {
      long[] lastUseMicros = lastUseMicrosByZone.get(zone);
      if (lastUseMicros == null) {
        lastUseMicrosByZone.put(zone, new long[] {nowMicros});
        isMiss = true;
      } else {
        lastUseMicros[0] = nowMicros;
      }
    }
    if (isMiss) {
      entryCountsAtMisses[oldestMissIndex] = entryCount;
      oldestMissIndex = (oldestMissIndex + 1) % MISS_HISTORY_LENGTH;
    }
  }

  /** Returns the sorted active zones for the next promise, or null to promise nothing. */
  int @Nullable [] listActiveZones(long nowMicros) {
    lastUseMicrosByZone.values().removeIf(micros -> nowMicros - micros[0] > IDLE_TIMEOUT_MICROS);
    boolean isQuiet =
        switch (policy) {
          case ALWAYS_ACTIVE -> false;
          case ALWAYS_QUIET -> true;
          case ADAPTIVE -> entryCount - entryCountsAtMisses[oldestMissIndex] >= minEntryCount;
        };
    return isQuiet && lastUseMicrosByZone.size() <= MAX_ACTIVE_ZONE_COUNT
        ? lastUseMicrosByZone.keySet().stream().mapToInt(Integer::intValue).sorted().toArray()
        : null;
  }
}

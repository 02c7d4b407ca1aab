package com.nightjar.skyway.replica.history;

import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.Query;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The scans that wait for the read worker, of all its partitions. A step runs about one long scan,
 * so the lookups of closures and clearances wait for no more.
 */
public final class ScanQueue {
  private static final int MAX_LOOKUP_KEY_COUNT = 16;
  private static final long MAX_STEP_MICROS = 1_000;

  private final LongSupplier clock;
  private final ArrayDeque<Runnable> scans = new ArrayDeque<>();

  /** {@code clock} gives the monotonic time in microseconds. */
  public ScanQueue(LongSupplier clock) {
    this.clock = clock;
  }

  /** Runs {@code read} at once, unless {@code query} is a scan. */
  void addRead(Query<?> query, Runnable read) {
    if (isScan(query)) {
      scans.add(read);
    } else {
      read.run();
    }
  }

  /** Runs one step's share. */
  public void runScans() {
    if (scans.isEmpty()) {
      return;
    }
    long endMicros = clock.getAsLong() + MAX_STEP_MICROS;
    do {
      scans.remove().run();
    } while (!scans.isEmpty() && clock.getAsLong() < endMicros);
  }

  public boolean isEmpty() {
    return scans.isEmpty();
  }

  private static boolean isScan(Query<?> query) {
    return query instanceof Query.Listing listing
        && listing.limit() > 0
        && switch (listing.filter()) {
          case PlanFilter.ByLabel _ -> false;
          case PlanFilter.ByIds(List<PlanId> ids) -> ids.size() > MAX_LOOKUP_KEY_COUNT;
          case PlanFilter.AtPositions keys -> keys.positions().size() > MAX_LOOKUP_KEY_COUNT;
          default -> true;
        };
  }
}

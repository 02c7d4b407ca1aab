package com.nightjar.skyway.bench.load;

import com.nightjar.skyway.checker.HistoryEntry;
import com.nightjar.skyway.checker.Outcome;
import com.nightjar.skyway.workload.Operation;
import org.jspecify.annotations.Nullable;

/**
 * A finished operation.
 *
 * @param entry its history entry, or null if it was never sent
 * @param readyMicros its intended send time, or its last target's acknowledgement if that is later
 * @param failure a description of its last failed attempt
 */
record Sample(
    Operation operation,
    @Nullable HistoryEntry entry,
    long readyMicros,
    int retryCount,
    boolean isSteered,
    @Nullable String failure) {
  Outcome getOutcome() {
    return entry == null ? Outcome.SKIPPED : entry.exchange().outcome();
  }
}

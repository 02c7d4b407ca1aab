package com.nightjar.skyway.replica;

import com.nightjar.skyway.replication.ReplicationStatus;
import java.util.Map;

/**
 * The sequencer's periodic report to the executor.
 *
 * @param clockOffsetMicros the steered clock minus the monotonic clock
 */
record SequencerReport(
    ReplicationStatus replication, long clockOffsetMicros, Map<String, Long> counters) {}

package com.nightjar.skyway.replica;

/**
 * One measurement of a node's load.
 *
 * @param delayMicros the longest queueing delay of its own threads
 * @param groupDelayMicros the queueing delay of its shard group, without that of a slow minority
 * @param utilization the share of a core that its busiest thread uses
 * @param linkBacklogMicros how long a new plan would wait for congested links to a majority, or 0
 * @param hasRetryBacklog whether retries that ignore {@code Retry-After} keep requests in its
 *     sockets, or in those of a node of its shard group
 */
public record NodeLoad(
    long delayMicros,
    long groupDelayMicros,
    double utilization,
    long linkBacklogMicros,
    boolean hasRetryBacklog) {
  public NodeLoad(
      long delayMicros, long groupDelayMicros, double utilization, long linkBacklogMicros) {
    this(delayMicros, groupDelayMicros, utilization, linkBacklogMicros, false);
  }

  /** Creates the load of a node whose links are not congested. */
  public NodeLoad(long delayMicros, long groupDelayMicros, double utilization) {
    this(delayMicros, groupDelayMicros, utilization, 0);
  }
}

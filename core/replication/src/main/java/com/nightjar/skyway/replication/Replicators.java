package com.nightjar.skyway.replication;

/** Creates {@link Replicator} instances. */
public final class Replicators {
  /** The largest payload that {@link Replicator#appendEntry} accepts. */
  public static final int MAX_PAYLOAD_BYTES = 4 << 20;

  /** A larger payload needs {@link Replicator#stagePayload}. */
  public static final int MAX_UNSTAGED_BYTES = PayloadWindow.INITIAL_BYTES;

  /** The largest group. Frames describe sets of members as 32-bit masks. */
  public static final int MAX_MEMBER_COUNT = 32;

  private Replicators() {}

  /** Returns how long a message that no commit waits for may be held to share a packet. */
  public static long getDeferralMicros(long flushIntervalMicros) {
    return Math.min(4 * flushIntervalMicros, Timing.MAX_HEARTBEAT_INTERVAL_MICROS);
  }

  /** Returns a member with an empty log. {@code listener} may call back into the member. */
  public static <H> Replicator createReplicator(
      ReplicationConfig config,
      ReplicationEnvironment environment,
      ReplicationListener<H> listener) {
    requireRange("memberCount", config.getMemberCount(), 1, MAX_MEMBER_COUNT);
    requireRange("memberIndex", config.memberIndex(), 0, config.getMemberCount() - 1);
    requireRange(
        "flushIntervalMicros", config.flushIntervalMicros(), 1, Timing.MAX_FLUSH_INTERVAL_MICROS);
    return new GroupReplicator(config, environment, listener);
  }

  /** Returns how many disks include an intact copy of whatever a majority has stored. */
  public static int getRequiredDiskCount(int memberCount) {
    int majority = memberCount / 2 + 1;
    return Math.max(majority, 2 * (memberCount - majority) + 1);
  }

  private static void requireRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          name + " is " + value + ", expected " + minimum + " to " + maximum);
    }
  }
}

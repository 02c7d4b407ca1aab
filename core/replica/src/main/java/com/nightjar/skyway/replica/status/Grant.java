package com.nightjar.skyway.replica.status;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;

/**
 * The work that a node accepts from each partition of another shard. It names no plan and no
 * sender, so a lost grant or a restart leaks no credit. See journal/shard-credits.md.
 *
 * @param majorityDelayMicros the fastest majority of its shard group has processed the entries
 *     older than this, whose credits return to their senders
 * @param baseCreditCount what a sender may have outstanding besides its recently returned credits
 * @param creditsPerSecond the rate of the shard's entries, divided equally among the senders
 * @param requestsPerSecond the limit on a sender's requests for late votes
 * @param isCongested whether that majority has had a backlog within the last moment
 * @param isLoaded whether it or the node has had one within some seconds, so that the node takes no
 *     failed node's work
 * @param isLagging whether the node is far behind that majority
 */
public record Grant(
    int majorityDelayMicros,
    int baseCreditCount,
    int creditsPerSecond,
    int requestsPerSecond,
    boolean isCongested,
    boolean isLoaded,
    boolean isLagging) {
  static Grant readFrom(BinaryReader reader) {
    return new Grant(
        reader.readInt(),
        reader.readInt(),
        reader.readInt(),
        reader.readInt(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean());
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeVarint(majorityDelayMicros)
        .writeVarint(baseCreditCount)
        .writeVarint(creditsPerSecond)
        .writeVarint(requestsPerSecond)
        .writeBoolean(isCongested)
        .writeBoolean(isLoaded)
        .writeBoolean(isLagging);
  }

  /** Returns the same grant as stated {@code ageMicros} later, so that it returns no more. */
  Grant addAge(long ageMicros) {
    return new Grant(
        Math.clamp(majorityDelayMicros + ageMicros, 0, Integer.MAX_VALUE),
        baseCreditCount,
        creditsPerSecond,
        requestsPerSecond,
        isCongested,
        isLoaded,
        isLagging);
  }
}

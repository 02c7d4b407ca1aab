package com.nightjar.skyway.replica.status;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.Steering;
import org.jspecify.annotations.Nullable;

/**
 * What a node states about itself in each batch of its workers.
 *
 * @param isHealthy see {@link StatusRegistry#isHealthy}
 * @param queueDelayMicros see {@link StatusRegistry#getQueueDelayMicros}
 * @param partPermille the share of their new plans across its shard that other shards may propose
 *     before cluster version 6
 * @param delayMicros see {@link DelayMeter}
 * @param commitMicros its round trip to a majority
 * @param handoff the nodes of its shard group that should stamp and vote in its place
 * @param grant null before cluster version 6, and in a cluster of one shard
 */
public record LoadReport(
    boolean isHealthy,
    int queueDelayMicros,
    int partPermille,
    int delayMicros,
    int commitMicros,
    Steering handoff,
    @Nullable Grant grant) {
  public static final int ALL_PARTS = 1_000;

  private static final int HEALTHY_FLAG = 1;
  private static final int GRANT_FLAG = 2;

  public static LoadReport readFrom(BinaryReader reader, int nodeCount) {
    int flags = reader.readInt(HEALTHY_FLAG | GRANT_FLAG);
    return new LoadReport(
        (flags & HEALTHY_FLAG) != 0,
        reader.readInt(),
        reader.readInt(ALL_PARTS),
        reader.readInt(),
        reader.readInt(),
        new Steering(
            reader.readList(element ->
                new Steering.Share(element.readInt(nodeCount - 1), element.readInt(100)))),
        (flags & GRANT_FLAG) != 0 ? Grant.readFrom(reader) : null);
  }

  public void writeTo(BinaryWriter writer) {
    writer
        .writeVarint((isHealthy ? HEALTHY_FLAG : 0) | (grant != null ? GRANT_FLAG : 0))
        .writeVarint(queueDelayMicros)
        .writeVarint(partPermille)
        .writeVarint(delayMicros)
        .writeVarint(commitMicros)
        .writeList(
            handoff.shares(),
            (share, element) -> element.writeVarint(share.node()).writeVarint(share.percent()));
    if (grant != null) {
      grant.writeTo(writer);
    }
  }
}

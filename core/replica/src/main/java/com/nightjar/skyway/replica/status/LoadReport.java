package com.nightjar.skyway.replica.status;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.Steering;

/**
 * What a node states about itself in each batch of its workers.
 *
 * @param isHealthy see {@link StatusRegistry#isHealthy}
 * @param queueDelayMicros see {@link StatusRegistry#getQueueDelayMicros}
 * @param partPermille the share of their new plans across its shard that other shards may propose
 * @param delayMicros see {@link DelayMeter}
 * @param commitMicros its round trip to a majority
 * @param handoff the nodes of its shard group that should stamp and vote in its place
 */
public record LoadReport(
    boolean isHealthy,
    int queueDelayMicros,
    int partPermille,
    int delayMicros,
    int commitMicros,
    Steering handoff) {
  public static final int ALL_PARTS = 1_000;

  public static LoadReport readFrom(BinaryReader reader, int nodeCount) {
    return new LoadReport(
        reader.readBoolean(),
        reader.readInt(),
        reader.readInt(ALL_PARTS),
        reader.readInt(),
        reader.readInt(),
        new Steering(
            reader.readList(element ->
                new Steering.Share(element.readInt(nodeCount - 1), element.readInt(100)))));
  }

  public void writeTo(BinaryWriter writer) {
    writer
        .writeBoolean(isHealthy)
        .writeVarint(queueDelayMicros)
        .writeVarint(partPermille)
        .writeVarint(delayMicros)
        .writeVarint(commitMicros)
        .writeList(
            handoff.shares(),
            (share, element) -> element.writeVarint(share.node()).writeVarint(share.percent()));
  }
}

package com.nightjar.skyway.replica.message;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Topology;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * A request to stamp and append one attempt of a plan.
 *
 * @param after the position must be above this
 * @param until the position must not be above this, because the request expires or a target may be
 *     archived
 * @param expiryMicros the position must not be later, because a window would be too old
 * @param remainingForwardCount how many more times another region may be asked to stamp it
 */
public record Proposal(
    EntryPayload payload, long after, long until, long expiryMicros, int remainingForwardCount) {
  public static Proposal readFrom(BinaryReader reader) {
    return new Proposal(
        EntryPayload.readFrom(reader),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readInt());
  }

  public void writeTo(BinaryWriter writer) {
    payload.writeTo(writer);
    writer
        .writeLong(after)
        .writeLong(until)
        .writeLong(expiryMicros)
        .writeVarint(remainingForwardCount);
  }

  /** Returns the proposal as {@code region} stamps it, with all parts in that region's streams. */
  public Proposal forwardTo(int region, Topology topology) {
    return replacePartNodes(node -> topology.getNodeIndex(topology.getShard(node), region))
        .consumeForward();
  }

  public Proposal consumeForward() {
    return new Proposal(
        payload, after, until, expiryMicros, Math.max(0, remainingForwardCount - 1));
  }

  public Proposal withClockOffset(long offsetMicros) {
    EncodedPlan plan = payload.plan();
    return offsetMicros == plan.clockOffsetMicros()
        ? this
        : withPayload(
            new EntryPayload(
                new EncodedPlan(plan.id(), plan.content(), offsetMicros),
                payload.zones(),
                payload.partNodes()));
  }

  public Proposal replacePartNodes(IntUnaryOperator replacement) {
    int[] partNodes = Arrays.stream(payload.partNodes()).map(replacement).toArray();
    return withPayload(new EntryPayload(payload.plan(), payload.zones(), partNodes));
  }

  private Proposal withPayload(EntryPayload newPayload) {
    return new Proposal(newPayload, after, until, expiryMicros, remainingForwardCount);
  }
}

package com.nightjar.skyway.replica.message;

import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.DecidedPlan;
import java.util.List;

/** What a partition exchanges with those of other shards after a forced recovery of its own. */
public sealed interface ReconciliationMessage extends WireMessage {
  MessageCodec<ReconciliationMessage> CODEC =
      new MessageCodec<>(
          List.of(
              new MessageCodec.Type<>(VoteReset.class, reader -> new VoteReset(reader.readLong())),
              new MessageCodec.Type<>(
                  PageRequest.class,
                  reader -> new PageRequest(reader.readLong(), reader.readLong())),
              new MessageCodec.Type<>(
                  Page.class,
                  reader ->
                      new Page(
                          reader.readInt(),
                          reader.readLong(),
                          reader.readLong(),
                          reader.readList(DecidedPlan::readFrom)))));

  /** The sender's earlier votes at or below {@code lossBound} may concern lost entries. */
  record VoteReset(long lossBound) implements ReconciliationMessage {
    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeLong(lossBound);
    }
  }

  /** Asks for the first {@link Page} of (after, through]. */
  record PageRequest(long after, long through) implements ReconciliationMessage {
    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeLong(after).writeLong(through);
    }
  }

  /** The sender's decided plans in (after, through] that may touch the receiver. */
  record Page(int senderRegion, long after, long through, List<DecidedPlan> plans)
      implements ReconciliationMessage {
    @Override
    public void writeTo(BinaryWriter writer) {
      writer
          .writeVarint(senderRegion)
          .writeLong(after)
          .writeLong(through)
          .writeList(plans, DecidedPlan::writeTo);
    }
  }
}

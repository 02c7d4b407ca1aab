package com.nightjar.skyway.replica.message;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.storage.StoreBase;
import java.util.List;

/** What one partition sends to another, or to its own replica in another region. */
public sealed interface PartitionMessage extends WireMessage
    permits Vote,
        ConditionalVote,
        PartitionMessage.Digest,
        PartitionMessage.PositionRequest,
        PartitionMessage.PositionReport,
        PartitionMessage.SnapshotRequest,
        PartitionMessage.SnapshotChunk,
        PartitionMessage.ChunkAcknowledgement {
  MessageCodec<PartitionMessage> CODEC =
      new MessageCodec<>(
          List.of(
              new MessageCodec.Type<>(0, Vote.class, Vote::readFrom),
              new MessageCodec.Type<>(
                  1, PositionRequest.class, reader -> new PositionRequest(reader.readLong())),
              new MessageCodec.Type<>(
                  2,
                  PositionReport.class,
                  reader -> new PositionReport(reader.readLong(), reader.readLong())),
              new MessageCodec.Type<>(3, ConditionalVote.class, ConditionalVote::readFrom),
              new MessageCodec.Type<>(
                  4,
                  Digest.class,
                  reader ->
                      new Digest(
                          reader.readLong(),
                          reader.readLong(),
                          reader.readList(BinaryReader::readLong),
                          StateSummary.readFrom(reader))),
              new MessageCodec.Type<>(
                  5, SnapshotRequest.class, reader -> new SnapshotRequest(reader.readLong())),
              new MessageCodec.Type<>(
                  6,
                  SnapshotChunk.class,
                  reader ->
                      new SnapshotChunk(
                          reader.readLong(),
                          reader.readLong(),
                          reader.readBoolean(),
                          StoreBase.readFrom(reader),
                          reader.readList(PlanRecord::readFrom),
                          reader.readBytes())),
              new MessageCodec.Type<>(
                  7, ChunkAcknowledgement.class, _ -> new ChunkAcknowledgement())));

  /** The summary of the plans in (after, position], apart from the sender's undecided attempts. */
  record Digest(long after, long position, List<Long> undecidedPositions, StateSummary summary)
      implements PartitionMessage {
    @Override
    public void writeTo(BinaryWriter writer) {
      writer
          .writeLong(after)
          .writeLong(position)
          .writeList(undecidedPositions, (undecided, _) -> writer.writeLong(undecided));
      summary.writeTo(writer);
    }
  }

  /** Asks for the decided plans above {@code after}. */
  record SnapshotRequest(long after) implements PartitionMessage {
    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeLong(after);
    }
  }

  /**
   * All plans and deferred attempts in (after, lastPosition] that {@code base} has not removed, the
   * stubs of the home plans that it has, and whether the sender has more. In {@code plans}, each
   * follows a boolean that is true for an attempt.
   */
  @SuppressWarnings("ArrayRecordComponent") // Nobody modifies or compares the array.
  record SnapshotChunk(
      long after,
      long lastPosition,
      boolean hasMore,
      StoreBase base,
      List<PlanRecord> stubs,
      byte[] plans)
      implements PartitionMessage {
    public static void writePlan(DecidedPlan plan, BinaryWriter plans) {
      plan.writeTo(plans.writeBoolean(false));
    }

    @Override
    public void writeTo(BinaryWriter writer) {
      base.writeTo(writer.writeLong(after).writeLong(lastPosition).writeBoolean(hasMore));
      writer.writeList(stubs, PlanRecord::writeTo).writeBytes(plans);
    }
  }

  /** Allows one more {@link SnapshotChunk}. */
  record ChunkAcknowledgement() implements PartitionMessage {
    @Override
    public void writeTo(BinaryWriter writer) {}
  }

  /** Asks a voter for a {@link PositionReport}. */
  record PositionRequest(long round) implements PartitionMessage {
    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeLong(round);
    }
  }

  /** No entry that the sender has voted for is above {@code position}. */
  record PositionReport(long round, long position) implements PartitionMessage {
    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeLong(round).writeLong(position);
    }
  }
}

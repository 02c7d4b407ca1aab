package com.nightjar.skyway.server.maintenance;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.replica.message.EntryPayload;
import java.util.List;
import java.util.UUID;

/**
 * What a salvage has learned besides the verdicts. It stands in for the stores that {@code restore
 * --adopt} has moved when the cluster is salvaged again.
 *
 * @param lastPosition the plans above it were filed by the salvage, and not by the cluster
 * @param attempts those that are in doubt
 * @param placeholderPositions the plans that the salvage has inserted for lost changes
 */
public record SalvageState(
    long lastPosition,
    List<KnownPositions> knownPositions,
    List<Attempt> attempts,
    List<Long> placeholderPositions) {

  /**
   * For each partition of a layout, the position through which every plan that touches it is kept
   * or among the attempts. That holds even if the logs were old copies.
   */
  public record KnownPositions(UUID layoutId, List<Long> positionsByPartition) {
    private static KnownPositions readFrom(BinaryReader reader) {
      return new KnownPositions(readId(reader), reader.readList(BinaryReader::readLong));
    }

    private void writeTo(BinaryWriter writer) {
      writeId(layoutId, writer)
          .writeList(positionsByPartition, (position, _) -> writer.writeLong(position));
    }
  }

  /** The part of an attempt that survives in the logs of {@code shard}. */
  public record Attempt(
      UUID layoutId, int shard, long position, EntryPayload payload, boolean isCommitted) {
    private static Attempt readFrom(BinaryReader reader) {
      return new Attempt(
          readId(reader),
          reader.readInt(),
          reader.readLong(),
          EntryPayload.readFrom(reader),
          reader.readBoolean());
    }

    private void writeTo(BinaryWriter writer) {
      payload.writeTo(writeId(layoutId, writer).writeVarint(shard).writeLong(position));
      writer.writeBoolean(isCommitted);
    }
  }

  static SalvageState readFrom(BinaryReader reader) {
    return new SalvageState(
        reader.readLong(),
        reader.readList(KnownPositions::readFrom),
        reader.readList(Attempt::readFrom),
        reader.readList(BinaryReader::readLong));
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeLong(lastPosition)
        .writeList(knownPositions, KnownPositions::writeTo)
        .writeList(attempts, Attempt::writeTo)
        .writeList(placeholderPositions, (position, _) -> writer.writeLong(position));
  }

  static UUID readId(BinaryReader reader) {
    return new UUID(reader.readLong(), reader.readLong());
  }

  static BinaryWriter writeId(UUID id, BinaryWriter writer) {
    return writer.writeLong(id.getMostSignificantBits()).writeLong(id.getLeastSignificantBits());
  }
}

package com.nightjar.skyway.server.cluster;

import com.fasterxml.jackson.core.JsonGenerator;
import com.nightjar.skyway.api.JsonInput;
import com.nightjar.skyway.model.PositionInterval;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.storage.PlanStore;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The history that a cluster starts from. A shard group serves only once it has that history.
 *
 * @param position the end of the history; the cluster issues only higher positions
 * @param partitionDigests the digest of each partition's home plans, or empty for a new cluster
 * @param lostRanges what each restore among the cluster's predecessors lost
 * @param endedClusterIds the predecessors that were salvaged, whose nodes must never run again
 */
public record ClusterOrigin(
    long position,
    List<String> partitionDigests,
    List<LostRange> lostRanges,
    List<UUID> endedClusterIds) {
  /** The origin of a new cluster. */
  public static final ClusterOrigin EMPTY =
      new ClusterOrigin(Positions.ORIGIN, List.of(), List.of());

  private static final List<String> REQUIRED_FIELDS =
      List.of("position", "partition_digests", "lost_ranges");
  private static final List<String> FIELDS =
      Stream.concat(REQUIRED_FIELDS.stream(), Stream.of("ended_cluster_ids")).toList();
  private static final List<String> RANGE_FIELDS = List.of("after", "before", "kept_through");

  /**
   * The positions from a backup's end, or a salvage's cut, to the restore. Only the predecessor
   * issued them, and any of its plans there may be missing.
   *
   * @param keptThrough the range has no plan above it. It exceeds {@code after} only after a
   *     salvage
   */
  public record LostRange(long after, long before, long keptThrough) {
    public LostRange(long after, long before) {
      this(after, before, after);
    }

    public boolean containsPosition(long position) {
      return after < position && position < before;
    }

    /** Returns whether both ranges come from restores of one backup. */
    public boolean hasSameBackup(LostRange other) {
      return after == other.after && keptThrough == other.keptThrough;
    }
  }

  /** Creates an origin that ends no cluster. */
  public ClusterOrigin(long position, List<String> partitionDigests, List<LostRange> lostRanges) {
    this(position, partitionDigests, lostRanges, List.of());
  }

  /** Returns the positions at which a salvage has kept some plans, and may have lost others. */
  public List<PositionInterval> listSalvagedIntervals() {
    return lostRanges.stream()
        .map(range -> new PositionInterval(range.after(), range.keptThrough()))
        .filter(interval -> !interval.isEmpty())
        .toList();
  }

  /** Refuses a {@code store} of {@code partition} that reaches the origin with other plans. */
  public void checkStore(int partition, PlanStore store) throws IOException {
    if (partitionDigests.isEmpty()
        || store.getDurableThrough() < position
        || position < store.getBase().range().through()) {
      return;
    }
    String digest = store.getSummary(position).formatDigest();
    if (!digest.equals(partitionDigests.get(partition))) {
      throw new IOException(
          "the plan store has digest %s at the cluster's origin %s, expected %s"
              .formatted(
                  digest, Positions.formatPosition(position), partitionDigests.get(partition)));
    }
  }

  static ClusterOrigin readJson(JsonInput input) throws IOException {
    long position = Positions.ORIGIN;
    List<String> partitionDigests = List.of();
    List<LostRange> lostRanges = List.of();
    List<UUID> endedClusterIds = List.of();
    JsonInput.Fields fields = input.startObject(FIELDS);
    while (fields.advanceField()) {
      switch (fields.getName()) {
        case "position" -> position = readPosition(input);
        case "partition_digests" -> partitionDigests = input.readList(JsonInput::readString);
        case "lost_ranges" -> lostRanges = input.readList(ClusterOrigin::readRange);
        case "ended_cluster_ids" -> endedClusterIds = input.readList(JsonInput::readUuid);
        default -> throw fields.createUnhandled();
      }
    }
    fields.requireFields(REQUIRED_FIELDS);
    return new ClusterOrigin(position, partitionDigests, lostRanges, endedClusterIds);
  }

  void writeJson(JsonGenerator generator) throws IOException {
    generator.writeStartObject();
    generator.writeStringField("position", Positions.formatPosition(position));
    generator.writeFieldName("partition_digests");
    generator.writeArray(partitionDigests.toArray(String[]::new), 0, partitionDigests.size());
    generator.writeArrayFieldStart("lost_ranges");
    for (LostRange range : lostRanges) {
      generator.writeStartObject();
      generator.writeStringField("after", Positions.formatPosition(range.after()));
      generator.writeStringField("before", Positions.formatPosition(range.before()));
      generator.writeStringField("kept_through", Positions.formatPosition(range.keptThrough()));
      generator.writeEndObject();
    }
    generator.writeEndArray();
    generator.writeArrayFieldStart("ended_cluster_ids");
    for (UUID id : endedClusterIds) {
      generator.writeString(id.toString());
    }
    generator.writeEndArray();
    generator.writeEndObject();
  }

  private static LostRange readRange(JsonInput input) throws IOException {
    long[] bounds = new long[RANGE_FIELDS.size()];
    JsonInput.Fields fields = input.startObject(RANGE_FIELDS);
    while (fields.advanceField()) {
      bounds[RANGE_FIELDS.indexOf(fields.getName())] = readPosition(input);
    }
    fields.requireFields(List.of("after", "before"));
    return new LostRange(bounds[0], bounds[1], Math.max(bounds[0], bounds[2]));
  }

  private static long readPosition(JsonInput input) throws IOException {
    return Positions.parsePosition(input.getPath(), input.readString());
  }
}

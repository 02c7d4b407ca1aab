package com.nightjar.skyway.server.cluster;

import com.nightjar.skyway.api.ClusterAnswer;
import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.cluster.ClusterOrigin.LostRange;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a successor inherits with a history, so that it can tell each client of its lost plans.
 *
 * @param sessionKey the key under which clients store their sessions
 * @param lostRanges what earlier restores of the history lost
 * @param ambiguousRanges positions that are either lost or issued by a shard that has not answered;
 *     these are not stored
 * @param owner null if a release before 0.5.0 has reported or stored the lineage
 */
public record Lineage(
    UUID sessionKey,
    List<LostRange> lostRanges,
    List<LostRange> ambiguousRanges,
    @Nullable Owner owner) {
  /**
   * The cluster that has the history. A successor does not inherit this, so it separates two
   * restores of one backup.
   *
   * @param originPosition that cluster alone has issued the positions above it
   */
  public record Owner(UUID clusterId, long originPosition) {
    public static Owner readFrom(BinaryReader reader) {
      return new Owner(new UUID(reader.readLong(), reader.readLong()), reader.readLong());
    }

    /** Returns a new id for which {@link #isSuccessorOf} holds with {@link #clusterId}. */
    public UUID createSuccessorId() {
      return deriveId(clusterId, UUID.randomUUID().getMostSignificantBits());
    }

    /** Returns whether a release from 0.5.0 on has built the owner from that cluster's history. */
    public boolean isSuccessorOf(UUID predecessorId) {
      return clusterId.equals(deriveId(predecessorId, clusterId.getMostSignificantBits()));
    }

    private static UUID deriveId(UUID predecessorId, long randomBits) {
      byte[] name = (predecessorId + "/" + randomBits).getBytes(StandardCharsets.UTF_8);
      return new UUID(randomBits, UUID.nameUUIDFromBytes(name).getLeastSignificantBits());
    }

    public void writeTo(BinaryWriter writer) {
      writer
          .writeLong(clusterId.getMostSignificantBits())
          .writeLong(clusterId.getLeastSignificantBits())
          .writeLong(originPosition);
    }
  }

  /** In a cursor, it precedes the {@link #findSalvagePosition} of the cursor's position. */
  public static final String CURSOR_SEPARATOR = "~";

  public Lineage(UUID sessionKey, List<LostRange> lostRanges) {
    this(sessionKey, lostRanges, List.of(), null);
  }

  public static Lineage of(ClusterAnswer cluster) {
    return new Lineage(
        cluster.resolveSessionKey(),
        cluster.lostRanges().stream()
            .map(range ->
                new LostRange(
                    Positions.parsePosition("after", range.after()),
                    Positions.parsePosition("before", range.before()),
                    range.parseKeptThrough()))
            .toList(),
        List.of(),
        cluster.clusterId() instanceof UUID id && cluster.origin() instanceof String origin
            ? new Owner(id, Positions.parsePosition("origin", origin))
            : null);
  }

  public Lineage withOwner(@Nullable Owner newOwner) {
    return new Lineage(sessionKey, lostRanges, ambiguousRanges, newOwner);
  }

  public Lineage withAmbiguousRanges(List<LostRange> ranges) {
    return new Lineage(sessionKey, lostRanges, ranges, owner);
  }

  public static Lineage readFrom(BinaryReader reader, boolean hasKeptPositions) {
    return new Lineage(
        new UUID(reader.readLong(), reader.readLong()),
        reader.readList(range ->
            hasKeptPositions
                ? new LostRange(range.readLong(), range.readLong(), range.readLong())
                : new LostRange(range.readLong(), range.readLong())));
  }

  /** Refuses a session token that covers plans which a restore may have lost. */
  public void requireRetained(String fieldName, long clientPosition) {
    requireRetained(fieldName, clientPosition, Positions.ORIGIN);
  }

  /**
   * Like the other overload, but accepts a position among the plans that a salvage has kept, if
   * that salvage's {@link LostRange#keptThrough} is at most {@code knownSalvagePosition}.
   */
  public void requireRetained(String fieldName, long clientPosition, long knownSalvagePosition) {
    for (LostRange range : lostRanges) {
      if (isLost(range, clientPosition, knownSalvagePosition)) {
        throw new RequestException(
            ErrorCode.HISTORY_LOST,
            ("%s is %s, but the cluster was restored from a backup that ends at position %s, and later"
                    + " plans may be lost; discard the value, read your plans again and resend the missing ones")
                .formatted(
                    fieldName,
                    Positions.formatPosition(clientPosition),
                    Positions.formatPosition(range.after())));
      }
    }
    for (LostRange range : ambiguousRanges) {
      if (isLost(range, clientPosition, knownSalvagePosition)) {
        throw new RequestException(
            ErrorCode.UNAVAILABLE,
            ("%s is %s, and whether a restore lost that position is unknown until the nodes of every"
                    + " shard have answered; retry later, or discard the value and read your plans again")
                .formatted(fieldName, Positions.formatPosition(clientPosition)));
      }
    }
  }

  /**
   * Returns the {@link LostRange#keptThrough} of the last range around {@code position}, or the
   * origin.
   */
  public long findSalvagePosition(long position) {
    long salvagePosition = Positions.ORIGIN;
    for (LostRange range : lostRanges) {
      if (range.containsPosition(position)) {
        salvagePosition = Math.max(salvagePosition, range.keptThrough());
      }
    }
    return salvagePosition;
  }

  private static boolean isLost(LostRange range, long position, long knownSalvagePosition) {
    return range.containsPosition(position)
        && (position > range.keptThrough() || knownSalvagePosition < range.keptThrough());
  }

  /** Extends the range that ends at {@code originPosition} up to {@code startPosition}. */
  public Lineage extendLoss(long originPosition, long startPosition) {
    return new Lineage(
        sessionKey,
        lostRanges.stream()
            .map(range ->
                range.before() == originPosition && startPosition > originPosition
                    ? new LostRange(range.after(), startPosition, range.keptThrough())
                    : range)
            .toList(),
        List.of(),
        owner);
  }

  /** Omits the owner, which follows the fields that release 0.4.0 reads. */
  public void writeTo(BinaryWriter writer) {
    writer
        .writeLong(sessionKey.getMostSignificantBits())
        .writeLong(sessionKey.getLeastSignificantBits())
        .writeList(
            lostRanges,
            (range, output) ->
                output
                    .writeLong(range.after())
                    .writeLong(range.before())
                    .writeLong(range.keptThrough()));
  }

  public List<ClusterAnswer.PositionRange> formatLostRanges() {
    return lostRanges.stream()
        .map(range ->
            new ClusterAnswer.PositionRange(
                Positions.formatPosition(range.after()),
                Positions.formatPosition(range.before()),
                range.keptThrough() == range.after()
                    ? null
                    : Positions.formatPosition(range.keptThrough())))
        .toList();
  }
}

package com.nightjar.skyway.model;

import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Extends the {@link Archive} to the position {@code through}, at which the cluster has the stated
 * counts and digest.
 *
 * @param keptPositions added to {@link ArchivedRange#keptPositions}
 * @param releasedPositions removed from them
 */
public record RetentionEdit(
    String through,
    Instant cutoff,
    Long admitted,
    Long excluded,
    Long quarantined,
    String digest,
    List<String> keptPositions,
    List<String> releasedPositions)
    implements ConfigurationEdit {
  /** Returns the edit from {@code previous} to {@code range}, whose end has {@code summary}. */
  public static RetentionEdit of(
      ArchivedRange previous, ArchivedRange range, StateSummary summary) {
    return new RetentionEdit(
        Positions.formatPosition(range.through()),
        Instant.ofEpochSecond(range.cutoffSeconds()),
        summary.admittedCount(),
        summary.excludedCount(),
        summary.quarantinedCount(),
        summary.formatDigest(),
        subtractKeptPositions(range, previous),
        subtractKeptPositions(previous, range));
  }

  static RetentionEdit readFrom(BinaryReader reader) {
    return new RetentionEdit(
        reader.readString(),
        Instant.ofEpochSecond(reader.readSignedVarint()),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readString(),
        reader.readList(BinaryReader::readString),
        reader.readList(BinaryReader::readString));
  }

  @Override
  public void writeTo(BinaryWriter writer) {
    writer.writeString(through).writeSignedVarint(cutoff.getEpochSecond());
    writer.writeVarint(admitted).writeVarint(excluded).writeVarint(quarantined).writeString(digest);
    for (List<String> positions : List.of(keptPositions, releasedPositions)) {
      writer.writeList(positions, (position, _) -> writer.writeString(position));
    }
  }

  @Override
  public void validateEdit(Airspace airspace) {
    ArchivedRange _ = applyTo(ArchivedRange.NONE);
    StateSummary _ = parseSummary();
  }

  private static List<String> subtractKeptPositions(ArchivedRange range, ArchivedRange other) {
    Set<Long> otherPositions = Set.copyOf(other.keptPositions());
    return range.keptPositions().stream()
        .filter(position -> !otherPositions.contains(position))
        .map(Positions::formatPosition)
        .toList();
  }

  /** An edit that does not extend the range has no effect. */
  public boolean extendsRange(ArchivedRange previous) {
    return parseThrough() > previous.through();
  }

  /** Returns the range after this edit, which extends {@code previous}. */
  public ArchivedRange applyTo(ArchivedRange previous) {
    long lastPosition = parseThrough();
    Set<Long> released = Set.copyOf(parsePositions("released_positions", releasedPositions));
    return new ArchivedRange(
        lastPosition,
        Math.max(previous.cutoffSeconds(), cutoff.getEpochSecond()),
        Stream.concat(
                previous.keptPositions().stream(),
                parsePositions("kept_positions", keptPositions).stream())
            .filter(position -> position <= lastPosition && !released.contains(position))
            .sorted()
            .distinct()
            .toList());
  }

  private static List<Long> parsePositions(String fieldName, List<String> positions) {
    return positions.stream().map(text -> Positions.parsePosition(fieldName, text)).toList();
  }

  public long parseThrough() {
    return Positions.parsePosition("through", through);
  }

  public StateSummary parseSummary() {
    if (digest.length() != 32 || !PlanId.isHexadecimal(digest)) {
      throw RequestException.createInvalid(
          "digest is \"%.64s\", expected 32 hexadecimal digits", digest);
    }
    return new StateSummary(
        admitted,
        excluded,
        quarantined,
        HexFormat.fromHexDigitsToLong(digest, 0, 16),
        HexFormat.fromHexDigitsToLong(digest, 16, 32));
  }
}

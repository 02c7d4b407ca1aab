package com.nightjar.skyway.model;

import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A plan's content-derived identifier.
 *
 * @param prefix a 38-bit hash of the operator and reference, then the 26-bit home zone. Ids with
 *     one operator and reference are therefore adjacent in unsigned order
 * @param hashHigh the first 64 bits of the SHA-256 of the canonical encoding
 * @param hashLow the next 64 bits
 */
public record PlanId(long prefix, long hashHigh, long hashLow) implements Comparable<PlanId> {
  /** The bits of {@link #prefix} that hash the operator and reference. */
  public static final long REFERENCE_MASK = -1L << Zones.ZONE_BITS;

  /** Stands in an answer for a plan that the caller may not know. Its text is "redacted". */
  public static final PlanId REDACTED = new PlanId(0, 0, 0);

  private static final String REDACTED_TEXT = "redacted";
  private static final int TEXT_LENGTH = 48;

  /** Parses an id of an answer, which may be {@link #REDACTED}. */
  public static PlanId parseResponseId(String text) {
    return text.equals(REDACTED_TEXT) ? REDACTED : parseId(text);
  }

  public static PlanId parseId(String text) {
    if (text.length() != TEXT_LENGTH || !isHexadecimal(text)) {
      throw new RequestException(
          ErrorCode.NOT_FOUND,
          "no plan has id \"%.64s\": an id is 48 hexadecimal digits".formatted(text));
    }
    return new PlanId(
        HexFormat.fromHexDigitsToLong(text, 0, 16),
        HexFormat.fromHexDigitsToLong(text, 16, 32),
        HexFormat.fromHexDigitsToLong(text, 32, 48));
  }

  static boolean isHexadecimal(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (!HexFormat.isHexDigit(text.charAt(index))) {
        return false;
      }
    }
    return true;
  }

  public static PlanId readFrom(BinaryReader reader) {
    return new PlanId(reader.readLong(), reader.readLong(), reader.readLong());
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeLong(prefix).writeLong(hashHigh).writeLong(hashLow);
  }

  public int getHomeZone() {
    return (int) (prefix & ~REFERENCE_MASK);
  }

  /** Returns whether the plan is a {@link ConfigurationChange}. */
  public boolean isChange() {
    return getHomeZone() == Zones.CONFIGURATION;
  }

  @Override
  public int compareTo(PlanId other) {
    int order = Long.compareUnsigned(prefix, other.prefix);
    order = order != 0 ? order : Long.compareUnsigned(hashHigh, other.hashHigh);
    return order != 0 ? order : Long.compareUnsigned(hashLow, other.hashLow);
  }

  /** The record's own method is not inlined. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PlanId id
        && hashLow == id.hashLow
        && hashHigh == id.hashHigh
        && prefix == id.prefix;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(hashLow);
  }

  @Override
  public String toString() {
    return equals(REDACTED) ? REDACTED_TEXT : formatDigits();
  }

  /** Returns the id as a request states it, even if it equals {@link #REDACTED}. */
  public String formatDigits() {
    HexFormat format = HexFormat.of();
    return format.toHexDigits(prefix) + format.toHexDigits(hashHigh) + format.toHexDigits(hashLow);
  }
}

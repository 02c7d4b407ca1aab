package com.nightjar.skyway.model;

import java.util.regex.Pattern;

/** Derives references that stay within their length limit. */
public final class References {
  /** A reference of this length keeps all its text when it gets a part number. */
  public static final int MAX_UNNUMBERED_LENGTH =
      PlanValidator.MAX_LABEL_LENGTH - " (9999/9999)".length();

  private static final Pattern PART_NUMBER = Pattern.compile(" \\((\\d+)/(\\d+)\\)$");
  private static final Pattern ORDER_NUMBER = Pattern.compile("(?<=^zones/[^/]{1,32}/)(#\\d+ )+");
  private static final Pattern QUALIFIER = Pattern.compile(" \\[[^\\[]*]$");
  private static final String CANCELLATION_SUFFIX = " (cancellation)";

  private References() {}

  /** Returns the reference of one of the plans of a closure that is too large for one. */
  public static String appendPartNumber(String name, int partIndex, int partCount) {
    return appendSuffix(name, partCount == 1 ? "" : " (%d/%d)".formatted(partIndex + 1, partCount));
  }

  /** Inverts {@link #appendPartNumber}. */
  public static String removePartNumber(String reference) {
    return PART_NUMBER.matcher(reference).replaceFirst("");
  }

  /** Turns {@code zones/SOURCE/#2 NAME}, as release 0.4.0 names a zone, into {@code .../NAME}. */
  public static String removeOrderNumber(String reference) {
    return ORDER_NUMBER.matcher(reference).replaceFirst("");
  }

  /** Removes the id or checksum in brackets that separates a zone from others with its label. */
  public static String removeQualifier(String reference) {
    return QUALIFIER.matcher(reference).replaceFirst("");
  }

  /** Returns a publisher's {@code name} in a form that is no other closure's part. */
  public static String escapePartNumber(String name) {
    return PART_NUMBER.matcher(name).replaceFirst(" ($1 of $2)");
  }

  public static String appendCancellationSuffix(String reference) {
    return appendSuffix(reference, CANCELLATION_SUFFIX);
  }

  public static String removeCancellationSuffix(String reference) {
    return reference.endsWith(CANCELLATION_SUFFIX)
        ? reference.substring(0, reference.length() - CANCELLATION_SUFFIX.length())
        : reference;
  }

  /** Appends {@code suffix}, and cuts {@code name} so that the result is a valid reference. */
  public static String appendSuffix(String name, String suffix) {
    return truncateText(name, PlanValidator.MAX_LABEL_LENGTH - suffix.length()) + suffix;
  }

  public static String truncateText(String text, int maxCodePointCount) {
    return text.substring(
        0,
        text.offsetByCodePoints(
            0, Math.min(text.codePointCount(0, text.length()), maxCodePointCount)));
  }
}

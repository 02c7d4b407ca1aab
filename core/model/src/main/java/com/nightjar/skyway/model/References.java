package com.nightjar.skyway.model;

import java.util.regex.Pattern;

/** Derives references that stay within their length limit. */
public final class References {
  private static final Pattern PART_NUMBER = Pattern.compile(" \\(\\d+/\\d+\\)$");

  private References() {}

  /** Returns the reference of one of the plans of a closure that is too large for one. */
  public static String appendPartNumber(String name, int partIndex, int partCount) {
    return appendSuffix(name, partCount == 1 ? "" : " (%d/%d)".formatted(partIndex + 1, partCount));
  }

  /** Inverts {@link #appendPartNumber}. */
  public static String removePartNumber(String reference) {
    return PART_NUMBER.matcher(reference).replaceFirst("");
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

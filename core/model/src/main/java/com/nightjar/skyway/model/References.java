package com.nightjar.skyway.model;

/** Derives references that stay within their length limit. */
public final class References {
  private References() {}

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

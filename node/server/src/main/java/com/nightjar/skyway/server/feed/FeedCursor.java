package com.nightjar.skyway.server.feed;

import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.server.configuration.ApiConfig;
import com.nightjar.skyway.server.request.RequestContext;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The id of a feed's event, or a listing's {@code next_after}: a position, and within a salvaged
 * range the position of that salvage.
 */
public final class FeedCursor {
  private FeedCursor() {}

  /**
   * Returns the position of the parameter {@code after}. An id of 0.3.0 may continue after a dot.
   */
  public static long parseStart(@Nullable String after) {
    return RequestContext.parseSession("after", splitCursor(after)[0].split("(?<=.)[.]", 2)[0]);
  }

  /**
   * Refuses a parameter {@code after} that covers lost plans. Among the plans that a salvage has
   * kept, that is any cursor from before the salvage, if {@code isSuffixRequired}.
   */
  public static void requireRetained(
      Lineage lineage, @Nullable String after, boolean isSuffixRequired) {
    if (after != null) {
      String[] parts = splitCursor(after);
      long salvagePosition =
          parts.length == 1 ? Positions.ORIGIN : Positions.parsePosition("after", parts[1]);
      if (parts.length > 1
          && lineage.lostRanges().stream()
              .noneMatch(range -> range.keptThrough() == salvagePosition)) {
        throw new RequestException(
            ErrorCode.HISTORY_LOST,
            "after comes from a salvaged history that a restore has given up; discard the value, read your plans again and resend the missing ones");
      }
      lineage.requireRetained(
          "after", parseStart(after), isSuffixRequired ? salvagePosition : Long.MAX_VALUE);
    }
  }

  /** Returns whether listings use the suffix, which a node of release 0.4.0 refuses there. */
  public static boolean hasListingSuffix(ApiConfig config) {
    return config.layouts().getClusterVersion().compareTo(ClusterVersion.V6) >= 0;
  }

  /** Returns the {@code next_after} of a page that ends at {@code position}. */
  public static String formatListingCursor(long position, ApiConfig config) {
    return hasListingSuffix(config)
            && formatCursor(position, config.lineage()) instanceof String cursor
        ? cursor
        : Positions.formatPosition(position);
  }

  /** Returns null if {@code position} alone resumes the feed. */
  static @Nullable String formatCursor(long position, Lineage lineage) {
    long salvagePosition = lineage.findSalvagePosition(position);
    return salvagePosition == Positions.ORIGIN || position > salvagePosition
        ? null
        : Positions.formatPosition(position)
            + Lineage.CURSOR_SEPARATOR
            + Positions.formatPosition(salvagePosition);
  }

  /** Separates the {@link Lineage#findSalvagePosition} that a cursor may end with. */
  private static String[] splitCursor(@Nullable String after) {
    return Objects.requireNonNullElse(after, "").split(Lineage.CURSOR_SEPARATOR, 2);
  }
}

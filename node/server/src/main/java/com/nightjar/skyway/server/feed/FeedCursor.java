package com.nightjar.skyway.server.feed;

import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.server.request.RequestContext;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The id of a feed's event: a position, and within a salvaged range the position of that salvage.
 */
public final class FeedCursor {
  private static final String SALVAGE_SEPARATOR = "~";

  private FeedCursor() {}

  /**
   * Returns the position of the parameter {@code after}. An id of 0.3.0 may continue after a dot.
   */
  public static long parseStart(@Nullable String after) {
    return RequestContext.parseSession("after", splitCursor(after)[0].split("(?<=.)[.]", 2)[0]);
  }

  /**
   * Refuses a parameter {@code after} that covers lost plans. A listing pages through the plans
   * that a salvage has kept by their positions, but a feed only by a cursor that is newer than the
   * salvage.
   */
  public static void requireRetained(Lineage lineage, @Nullable String after, boolean isFeed) {
    if (after != null) {
      String[] parts = splitCursor(after);
      long salvagePosition =
          parts.length == 1 ? Positions.ORIGIN : Positions.parsePosition("after", parts[1]);
      lineage.requireRetained(
          "after", parseStart(after), isFeed ? salvagePosition : Long.MAX_VALUE);
    }
  }

  /** Returns null if {@code position} alone resumes the feed. */
  static @Nullable String formatCursor(long position, Lineage lineage) {
    long salvagePosition = lineage.findSalvagePosition(position);
    return salvagePosition == Positions.ORIGIN || position > salvagePosition
        ? null
        : Positions.formatPosition(position)
            + SALVAGE_SEPARATOR
            + Positions.formatPosition(salvagePosition);
  }

  /** Separates the {@link Lineage#findSalvagePosition} that a cursor may end with. */
  private static String[] splitCursor(@Nullable String after) {
    return Objects.requireNonNullElse(after, "").split(SALVAGE_SEPARATOR, 2);
  }
}

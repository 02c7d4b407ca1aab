package com.nightjar.skyway.server.service;

import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.server.cluster.Lineage;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a feed has sent early. An event's cursor appends it to the position, so that any node can
 * resume the feed without a repetition. A second position would not do, because a withdrawal can be
 * decided below one that was sent.
 *
 * @param lastPosition the highest position of a plan that was sent early
 * @param fingerprints the hashes of the newest pairs of such a position and a plan that its event
 *     named
 */
public record FeedCursor(long lastPosition, List<String> fingerprints) {
  static final FeedCursor EMPTY = new FeedCursor(Positions.ORIGIN, List.of());

  /**
   * A cursor then has under 2 KB, and fits in a request line. A notice with more ids has one
   * fingerprint.
   */
  private static final int MAX_FINGERPRINT_COUNT = 200;

  private static final int FINGERPRINT_LENGTH = 8;
  private static final String SALVAGE_SEPARATOR = "~";

  private static final Pattern FORMAT =
      Pattern.compile(
          "[^.]+\\.([^.]+)\\.((?:[\\w-]{%d}){1,%d})"
              .formatted(FINGERPRINT_LENGTH, MAX_FINGERPRINT_COUNT));

  /** Returns the position of the parameter {@code after}. */
  public static long parseStart(@Nullable String after) {
    String cursor = splitCursor(after)[0];
    return RequestContext.parseSession(
        "after",
        FORMAT.matcher(cursor).matches() ? cursor.substring(0, cursor.indexOf('.')) : cursor);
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

  /** Separates the {@link Lineage#findSalvagePosition} that a cursor may end with. */
  private static String[] splitCursor(@Nullable String after) {
    return Objects.requireNonNullElse(after, "").split(SALVAGE_SEPARATOR, 2);
  }

  static FeedCursor parseCursor(@Nullable String after) {
    Matcher matcher = FORMAT.matcher(splitCursor(after)[0]);
    if (!matcher.matches()) {
      return EMPTY;
    }
    String text = matcher.group(2);
    return new FeedCursor(
        Positions.parsePosition("after", matcher.group(1)),
        IntStream.range(0, text.length() / FINGERPRINT_LENGTH)
            .mapToObj(index ->
                text.substring(index * FINGERPRINT_LENGTH, (index + 1) * FINGERPRINT_LENGTH))
            .toList());
  }

  /** Returns null if {@code position} alone resumes the feed. */
  @Nullable String formatCursor(long position) {
    return position >= lastPosition
        ? null
        : String.join(
            ".",
            Positions.formatPosition(position),
            Positions.formatPosition(lastPosition),
            String.join("", fingerprints));
  }

  boolean containsNotice(FeedPage.Notice notice) {
    return notice.record().getPosition() <= lastPosition
        && fingerprints.containsAll(listFingerprints(notice));
  }

  /**
   * Returns the cursor after {@code notice}, which is sent early at the feed's {@code position}.
   */
  FeedCursor withNotice(FeedPage.Notice notice, long position) {
    List<String> all =
        Stream.concat(
                position >= lastPosition ? Stream.empty() : fingerprints.stream(),
                listFingerprints(notice).stream())
            .distinct()
            .toList();
    return new FeedCursor(
        Math.max(lastPosition, notice.record().getPosition()),
        all.subList(Math.max(0, all.size() - MAX_FINGERPRINT_COUNT), all.size()));
  }

  private static List<String> listFingerprints(FeedPage.Notice notice) {
    long position = notice.record().getPosition();
    List<PlanId> ids =
        Stream.concat(notice.replaced().stream(), notice.covered().stream()).sorted().toList();
    return ids.isEmpty() || ids.size() > MAX_FINGERPRINT_COUNT
        ? List.of(computeFingerprint(position, ids))
        : ids.stream().map(id -> computeFingerprint(position, List.of(id))).toList();
  }

  private static String computeFingerprint(long position, List<PlanId> ids) {
    byte[] input =
        new BinaryWriter(64).writeLong(position).writeList(ids, PlanId::writeTo).toByteArray();
    long hash = UUID.nameUUIDFromBytes(input).getMostSignificantBits();
    return Base64.getUrlEncoder()
        .encodeToString(ByteBuffer.allocate(Long.BYTES).putLong(hash).array())
        .substring(0, FINGERPRINT_LENGTH);
  }
}

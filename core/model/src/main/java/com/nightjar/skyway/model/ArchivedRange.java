package com.nightjar.skyway.model;

import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The plans that a cluster has removed after archiving them. See journal/retention.md.
 *
 * @param through every plan at or below it is in the archive
 * @param cutoffSeconds each removed plan was filed before this Unix time, has no window after it,
 *     and cannot be filed again after it
 * @param keptPositions the rising positions of the archived plans that are not removed
 */
public record ArchivedRange(long through, long cutoffSeconds, List<Long> keptPositions) {
  public static final ArchivedRange NONE = new ArchivedRange(Positions.ORIGIN, 0, List.of());

  /** Exceeds the time for which an engine keeps a plan that has ended. */
  public static final long MIN_AGE_SECONDS = 2 * PlanValidator.MAX_PAST_SECONDS;

  /** No attempt this far above the change that archives a plan names that plan as a target. */
  private static final long GRACE_PERIOD = convertSeconds(5);

  public static ArchivedRange readFrom(BinaryReader reader) {
    return new ArchivedRange(
        reader.readLong(), reader.readVarint(), reader.readList(BinaryReader::readLong));
  }

  /**
   * Returns the highest position for an attempt at which every replica still has its target.
   *
   * @param configurationThrough no change at or below it removes the target
   */
  public static long getLastSafePosition(DecidedPlan target, long configurationThrough) {
    // Only a cutoff after the target's filing and end removes it. A later end fits no position.
    long endSeconds =
        Math.min(
            PlanCodec.decodeLatestEndSeconds(target.plan().content()),
            Long.MAX_VALUE / convertSeconds(1) - MIN_AGE_SECONDS);
    return getLastSafePosition(
        Math.max(target.position(), convertSeconds(endSeconds)), configurationThrough);
  }

  private static long getLastSafePosition(long targetPosition, long configurationThrough) {
    return Math.max(
        configurationThrough + GRACE_PERIOD, targetPosition + convertSeconds(MIN_AGE_SECONDS));
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeLong(through).writeVarint(cutoffSeconds);
    writer.writeList(keptPositions, (position, _) -> writer.writeLong(position));
  }

  /** Returns the position above which no verdict depends on a removed plan. */
  public long getRemovalPosition(long changePosition) {
    return getLastSafePosition(getCutoffPosition(), changePosition);
  }

  /**
   * Returns a position that is at least {@link #through}, and above which plans were filed after
   * the cutoff.
   */
  public long getCutoffPosition() {
    return Math.max(through, convertSeconds(cutoffSeconds));
  }

  public boolean isEmpty() {
    return through == Positions.ORIGIN;
  }

  /** Returns whether a plan with {@code deadline} can be a removed one. */
  public boolean mayIncludePlan(FilingDeadline deadline) {
    return !isEmpty()
        && deadline.unixMicros()
            <= TimeUnit.SECONDS.toMicros(cutoffSeconds + PlanValidator.MAX_PAST_SECONDS);
  }

  public boolean isRemoved(long position) {
    return position <= through && Collections.binarySearch(keptPositions, position) < 0;
  }

  /** Returns the kept positions in (after, last]. */
  public List<Long> listKeptPositions(long after, long last) {
    int startIndex = Math.abs(Collections.binarySearch(keptPositions, after) + 1);
    int endIndex = Math.abs(Collections.binarySearch(keptPositions, last) + 1);
    return keptPositions.subList(startIndex, Math.max(startIndex, endIndex));
  }

  /** Returns the refusal of a request that needs removed plans. */
  public RequestException createError(String problem) {
    return new RequestException(
        ErrorCode.ARCHIVED,
        "%s; plans through position %s that ended before %s are only in the archive"
            .formatted(
                problem, Positions.formatPosition(through), Instant.ofEpochSecond(cutoffSeconds)));
  }

  private static long convertSeconds(long seconds) {
    return Positions.createPosition(TimeUnit.SECONDS.toMicros(seconds), 0);
  }
}

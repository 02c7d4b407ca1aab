package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Window;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Maps filing times to the positions of one store. It has an entry only for each whole second of
 * clock offset that a plan has, so it is usually empty. It is thread-safe.
 */
public final class FilingTimes {
  /** The positions in (after, through]. */
  public record Range(long after, long through) {
    private Range extendTo(Range other) {
      return new Range(Math.min(after, other.after), Math.max(through, other.through));
    }
  }

  private static final long SECOND_MICROS = 1_000_000;
  private static final long NANOS_PER_MICRO = 1000;

  private final Map<Long, Range> rangeByOffsetSeconds = new ConcurrentSkipListMap<>();

  /** Returns rising, disjoint ranges that include every plan filed in {@code window}. */
  public List<Range> listRanges(Window window) {
    long startMicros = Math.ceilDiv(window.startNanos(), NANOS_PER_MICRO);
    long endMicros = Math.ceilDiv(window.endNanos(), NANOS_PER_MICRO);
    List<Range> ranges = new ArrayList<>();
    ranges.add(new Range(getPositionBefore(startMicros), getPositionBefore(endMicros)));
    rangeByOffsetSeconds.forEach((seconds, range) ->
        ranges.add(
            new Range(
                Math.max(
                    range.after, getPositionBefore(startMicros - (seconds + 1) * SECOND_MICROS)),
                Math.min(range.through, getPositionBefore(endMicros - seconds * SECOND_MICROS)))));
    ranges.removeIf(range -> range.after >= range.through);
    ranges.sort(Comparator.comparingLong(Range::after));
    List<Range> merged = new ArrayList<>();
    for (Range range : ranges) {
      boolean isOverlapping = !merged.isEmpty() && range.after <= merged.getLast().through;
      merged.add(isOverlapping ? merged.removeLast().extendTo(range) : range);
    }
    return merged;
  }

  /**
   * Returns a time, in Unix seconds, after which no plan at or below {@code position} was filed.
   */
  public long getLatestSeconds(long position) {
    return Math.ceilDiv(Positions.getMicros(position), SECOND_MICROS)
        + 1
        + rangeByOffsetSeconds.keySet().stream().reduce(0L, Math::max);
  }

  void addPlan(DecidedPlan plan) {
    long offsetMicros = plan.plan().clockOffsetMicros();
    if (offsetMicros != 0) {
      rangeByOffsetSeconds.merge(
          Math.floorDiv(offsetMicros, SECOND_MICROS),
          new Range(plan.position() - 1, plan.position()),
          Range::extendTo);
    }
  }

  /** Adds the output of {@link #writeTo}. */
  void addEntries(BinaryReader reader) {
    for (int count = reader.readCount(); count > 0; count--) {
      rangeByOffsetSeconds.merge(
          reader.readSignedVarint(),
          new Range(reader.readLong(), reader.readLong()),
          Range::extendTo);
    }
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(
        List.copyOf(rangeByOffsetSeconds.entrySet()),
        (entry, _) ->
            writer
                .writeSignedVarint(entry.getKey())
                .writeLong(entry.getValue().after)
                .writeLong(entry.getValue().through));
  }

  private static long getPositionBefore(long micros) {
    long clampedMicros = Math.clamp(micros, 0, Positions.getMicros(Long.MAX_VALUE));
    return Math.max(Positions.ORIGIN, Positions.createPosition(clampedMicros, 0) - 1);
  }
}

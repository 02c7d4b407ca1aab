package com.nightjar.skyway.model;

import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The instants whose local time in a time zone lies in one of some weekly periods.
 *
 * @param timeZone an IANA name or a fixed offset
 * @param periods in any order. The constructor splits them at midnight, sorts and merges them
 * @param offsets the zone's rules when the plan was saved. They are not part of its id
 */
public record WeeklySchedule(String timeZone, List<Period> periods, UtcOffsets offsets) {
  public static final int MAX_PERIOD_COUNT = 64;
  public static final int DAY_SECONDS = 86_400;

  private static final int WEEK_SECONDS = 7 * DAY_SECONDS;

  /** The Unix epoch is on a Thursday. */
  private static final int EPOCH_SECOND_OF_WEEK = 3 * DAY_SECONDS;

  /**
   * The local times from {@code startSecond} of {@code day} to {@code endSecond}, which is on the
   * next day if it is lower.
   */
  public record Period(DayOfWeek day, int startSecond, int endSecond) {
    /** Raises {@link RequestException} for an empty period or a second outside the day. */
    public Period {
      PlanValidator.requireRange(
          "schedule.periods.start in seconds", startSecond, 0, DAY_SECONDS - 1);
      PlanValidator.requireRange("schedule.periods.end in seconds", endSecond, 0, DAY_SECONDS);
      if (startSecond == endSecond) {
        throw RequestException.createInvalid(
            "schedule.periods has an end equal to its start; a whole day is 00:00 to 24:00");
      }
    }

    /** Returns the same local times on each of {@code days}, of which there must be one. */
    public static List<Period> repeatOnDays(
        Collection<DayOfWeek> days, int startSecond, int endSecond) {
      if (days.isEmpty()) {
        throw RequestException.createInvalid(
            "schedule.periods.days is empty, expected at least one day");
      }
      return days.stream().map(day -> new Period(day, startSecond, endSecond)).toList();
    }
  }

  private interface OffsetRangePredicate {
    boolean testRange(long startSeconds, long endSeconds, long offsetSeconds);
  }

  /** Makes the periods canonical, or raises {@link RequestException}. */
  public WeeklySchedule {
    periods = mergePeriods(periods);
    PlanValidator.requireRange(
        "the number of daily periods in schedule", periods.size(), 1, MAX_PERIOD_COUNT);
  }

  /** Creates a schedule with this process's rules for {@code timeZone}. */
  public static WeeklySchedule of(String timeZone, List<Period> periods) {
    return new WeeklySchedule(timeZone, periods, UtcOffsets.loadOffsets(timeZone));
  }

  static WeeklySchedule readFrom(BinaryReader reader) {
    try {
      return new WeeklySchedule(
          reader.readString(),
          reader.readList(
              input -> new Period(DayOfWeek.of(input.readInt()), input.readInt(), input.readInt())),
          UtcOffsets.readFrom(reader));
    } catch (DateTimeException | RequestException exception) {
      throw new MalformedDataException("a stored schedule is invalid: " + exception.getMessage());
    }
  }

  void writeTo(BinaryWriter writer, boolean includesOffsets) {
    writer.writeString(timeZone).writeVarint(periods.size());
    for (Period period : periods) {
      writer.writeVarint(period.day().getValue());
      writer.writeVarint(period.startSecond()).writeVarint(period.endSecond());
    }
    if (includesOffsets) {
      offsets.writeTo(writer);
    }
  }

  /** Returns whether the schedule has an instant of the Unix seconds [startSeconds, endSeconds). */
  public boolean overlapsSeconds(long startSeconds, long endSeconds) {
    return findInOffsetRanges(
        startSeconds,
        endSeconds,
        (start, end, offset) -> overlapsLocalTime(start + offset, end - start));
  }

  /**
   * Returns the rising, disjoint intervals of the schedule in the Unix seconds [startSeconds,
   * endSeconds).
   */
  public List<Window> listIntervals(long startSeconds, long endSeconds) {
    List<Window> intervals = new ArrayList<>();
    findInOffsetRanges(
        startSeconds,
        endSeconds,
        (start, end, offset) -> {
          addIntervals(start, end, offset, intervals);
          return false;
        });
    return intervals;
  }

  private void addIntervals(
      long startSeconds, long endSeconds, long offsetSeconds, List<Window> intervals) {
    for (long weekStart =
            startSeconds
                - Math.floorMod(startSeconds + offsetSeconds + EPOCH_SECOND_OF_WEEK, WEEK_SECONDS);
        weekStart < endSeconds;
        weekStart += WEEK_SECONDS) {
      for (Period period : periods) {
        long dayStart = weekStart + (period.day().getValue() - 1L) * DAY_SECONDS;
        long start = Math.max(startSeconds, dayStart + period.startSecond());
        long end = Math.min(endSeconds, dayStart + period.endSecond());
        if (start < end) {
          intervals.add(Window.ofSeconds(start, end));
        }
      }
    }
  }

  /**
   * Returns whether {@code predicate} holds for one of the ranges between changes of the offset.
   */
  private boolean findInOffsetRanges(
      long startSeconds, long endSeconds, OffsetRangePredicate predicate) {
    long seconds = startSeconds;
    while (seconds < endSeconds) {
      Instant time = Instant.ofEpochSecond(seconds);
      ZoneOffsetTransition transition = offsets.rules().nextTransition(time);
      long offsetEndSeconds =
          transition == null ? endSeconds : Math.min(endSeconds, transition.toEpochSecond());
      if (predicate.testRange(
          seconds, offsetEndSeconds, offsets.rules().getOffset(time).getTotalSeconds())) {
        return true;
      }
      seconds = offsetEndSeconds;
    }
    return false;
  }

  private boolean overlapsLocalTime(long localSeconds, long lengthSeconds) {
    long start = Math.floorMod(localSeconds + EPOCH_SECOND_OF_WEEK, WEEK_SECONDS);
    for (Period period : periods) {
      long dayStart = (period.day().getValue() - 1L) * DAY_SECONDS;
      long weekStart = dayStart + period.endSecond() > start ? 0 : WEEK_SECONDS;
      if (weekStart + dayStart + period.startSecond() < start + lengthSeconds) {
        return true;
      }
    }
    return false;
  }

  private static List<Period> mergePeriods(List<Period> periods) {
    List<Period> sorted =
        periods.stream()
            .flatMap(WeeklySchedule::splitAtMidnight)
            .sorted(Comparator.comparing(Period::day).thenComparingInt(Period::startSecond))
            .toList();
    List<Period> merged = new ArrayList<>();
    for (Period period : sorted) {
      Period last = merged.isEmpty() ? null : merged.getLast();
      if (last != null && last.day() == period.day() && period.startSecond() <= last.endSecond()) {
        int endSecond = Math.max(last.endSecond(), period.endSecond());
        merged.set(merged.size() - 1, new Period(last.day(), last.startSecond(), endSecond));
      } else {
        merged.add(period);
      }
    }
    return List.copyOf(merged);
  }

  private static Stream<Period> splitAtMidnight(Period period) {
    if (period.startSecond() < period.endSecond()) {
      return Stream.of(period);
    }
    Period firstDay = new Period(period.day(), period.startSecond(), DAY_SECONDS);
    return period.endSecond() == 0
        ? Stream.of(firstDay)
        : Stream.of(firstDay, new Period(period.day().plus(1), 0, period.endSecond()));
  }
}

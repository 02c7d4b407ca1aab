package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.WeeklySchedule;
import com.nightjar.skyway.model.Window;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A time interval. A null bound is open.
 *
 * @param schedule the recurring intervals that apply between the bounds; empty means always
 */
record Period(@Nullable Instant start, @Nullable Instant end, List<DailyInterval> schedule) {
  static final Period PERMANENT = new Period(null, null, List.of());

  /** The longest span in which no interval of a weekly schedule recurs. */
  private static final Duration WEEK = Duration.ofDays(7);

  /** An interval that begins on each of {@code days}, in the offset of {@code start}. */
  record DailyInterval(Set<DayOfWeek> days, OffsetTime start, OffsetTime end) {
    /**
     * An end at or before the start, as a local time or as an instant, belongs to a later day. With
     * two offsets, the result can exceed a day.
     */
    Duration getDuration() {
      Duration duration =
          Duration.between(start, end)
              .plusDays(end.toLocalTime().isAfter(start.toLocalTime()) ? 0 : 1);
      while (!duration.isPositive()) {
        duration = duration.plusDays(1);
      }
      return duration;
    }

    List<WeeklySchedule.Period> listWeeklyPeriods() {
      int startSecond = start.toLocalTime().toSecondOfDay();
      long endSecond =
          Math.ceilDiv(
              start.toLocalTime().toNanoOfDay() + getDuration().toNanos(), Window.NANOS_PER_SECOND);
      List<WeeklySchedule.Period> periods = new ArrayList<>();
      for (DayOfWeek day : days) {
        for (long index = 0; index * WeeklySchedule.DAY_SECONDS < endSecond; index++) {
          periods.add(
              new WeeklySchedule.Period(
                  day.plus(index),
                  index == 0 ? startSecond : 0,
                  (int)
                      Math.min(
                          endSecond - index * WeeklySchedule.DAY_SECONDS,
                          WeeklySchedule.DAY_SECONDS)));
        }
      }
      return periods;
    }
  }

  Period {
    if (start != null && end != null && !end.isAfter(start)) {
      throw RequestException.createInvalid(
          "the end time is %s, expected a time after the start time %s", end, start);
    }
  }

  /**
   * Returns the terms of the constraints that cover this period within [rangeStart, rangeEnd). An
   * end after {@link Windows#MAX_TIME}, such as the placeholder year 9999, is open.
   */
  List<Constraint.Terms> listTerms(Instant rangeStart, @Nullable Instant rangeEnd, String reason) {
    Instant first = start == null ? rangeStart : getLater(start, rangeStart);
    Instant last =
        Stream.of(end, rangeEnd)
            .filter(Objects::nonNull)
            .filter(Windows.MAX_TIME::isAfter)
            .min(Comparator.naturalOrder())
            .orElse(Instant.ofEpochSecond(Window.OPEN_END_SECONDS));
    if (!first.isBefore(getEarlier(last, Windows.MAX_TIME))) {
      return List.of();
    }
    Window window = createWindow(first, last);
    if (schedule.isEmpty()) {
      return List.of(new Constraint.Terms(window, null, reason));
    }
    if (!last.isAfter(first.plus(WEEK))) {
      return Windows.mergeWindows(listOccurrences(first, last)).stream()
          .map(occurrence -> new Constraint.Terms(occurrence, null, reason))
          .toList();
    }
    Map<ZoneOffset, List<WeeklySchedule.Period>> periodsByOffset = new TreeMap<>();
    for (DailyInterval interval : schedule) {
      periodsByOffset
          .computeIfAbsent(interval.start().getOffset(), _ -> new ArrayList<>())
          .addAll(interval.listWeeklyPeriods());
    }
    return periodsByOffset.entrySet().stream()
        .flatMap(entry ->
            entry.getValue().stream()
                .gather(Gatherers.windowFixed(WeeklySchedule.MAX_PERIOD_COUNT))
                .map(periods ->
                    new Constraint.Terms(
                        window, WeeklySchedule.of(entry.getKey().getId(), periods), reason)))
        .toList();
  }

  private List<Window> listOccurrences(Instant first, Instant last) {
    List<Window> windows = new ArrayList<>();
    for (DailyInterval interval : schedule) {
      LocalDate previousDate =
          LocalDate.ofInstant(first.minus(interval.getDuration()), interval.start().getOffset());
      for (OffsetDateTime time = interval.start().atDate(previousDate);
          time.toInstant().isBefore(last);
          time = time.plusDays(1)) {
        if (interval.days().contains(time.getDayOfWeek())) {
          addWindow(
              getLater(time.toInstant(), first),
              getEarlier(time.toInstant().plus(interval.getDuration()), last),
              windows);
        }
      }
    }
    return windows;
  }

  private static Instant getEarlier(Instant first, Instant second) {
    return first.isBefore(second) ? first : second;
  }

  private static Instant getLater(Instant first, Instant second) {
    return first.isAfter(second) ? first : second;
  }

  private static void addWindow(Instant start, Instant end, List<Window> windows) {
    if (start.isBefore(end)) {
      windows.add(createWindow(start, end));
    }
  }

  private static Window createWindow(Instant start, Instant end) {
    return Window.ofSeconds(
        start.getEpochSecond(), end.plusNanos(Window.NANOS_PER_SECOND - 1).getEpochSecond());
  }
}

package com.nightjar.skyway.importer;

import java.time.DayOfWeek;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/** Reads the times at which an ED-269 or ED-318 zone applies. */
final class ApplicabilityReader {
  static final AllowList PERIOD_FIELDS =
      AllowList.parseNames("permanent startDateTime endDateTime schedule dailyPeriod");
  private static final AllowList INTERVAL_FIELDS =
      AllowList.parseNames("day startTime endTime startEvent endEvent");
  private static final List<String> DAY_NAMES =
      List.of("MON", "TUE", "WED", "THU", "FRI", "SAT", "SUN");
  private static final OffsetTime MIDNIGHT = LocalTime.MIDNIGHT.atOffset(ZoneOffset.UTC);

  private ApplicabilityReader() {}

  /** Reads the {@link #PERIOD_FIELDS} of {@code period}, which belongs to the zone {@code name}. */
  static Period readPeriod(String name, JsonField period, ImportContext context) {
    List<JsonField> entries =
        Stream.of("schedule", "dailyPeriod")
            .flatMap(field -> period.getField(field).listOptionalElements().stream())
            .toList();
    entries.forEach(entry -> entry.requireKnownFields(INTERVAL_FIELDS));
    boolean dependsOnDaylight =
        entries.stream()
            .anyMatch(entry -> entry.hasField("startEvent") || entry.hasField("endEvent"));
    if (dependsOnDaylight) {
      context.addWarning(
          "\"%s\" is closed day and night: its startEvent or endEvent depends on daylight"
              .formatted(name));
    }
    boolean hasBlankEntry =
        !dependsOnDaylight && entries.stream().anyMatch(ApplicabilityReader::isBlank);
    if (hasBlankEntry) {
      context.addWarning(
          "\"%s\" is closed day and night: its schedule has an entry without values"
              .formatted(name));
    }
    if (entries.stream().anyMatch(ApplicabilityReader::startsAtHour24)) {
      context.addWarning(
          "\"%s\" has a startTime of 24:00, which is read as both midnights of its day"
              .formatted(name));
    }
    List<Period.DailyInterval> schedule =
        dependsOnDaylight || hasBlankEntry
            ? List.of()
            : entries.stream().map(ApplicabilityReader::readDailyInterval).toList();
    return isPermanent(period.getField("permanent"))
        ? new Period(null, null, schedule)
        : new Period(
            period.getField("startDateTime").readOptionalTime(),
            period.getField("endDateTime").readOptionalTime(),
            schedule);
  }

  /** An entry without values restricts no time. */
  private static boolean isBlank(JsonField entry) {
    return entry.getField("day").listOptionalElements().isEmpty()
        && !entry.hasField("startTime")
        && !entry.hasField("endTime");
  }

  private static boolean startsAtHour24(JsonField entry) {
    return entry.getField("startTime").node().asText().strip().startsWith("24:");
  }

  private static boolean isPermanent(JsonField permanent) {
    return switch (permanent.readName("NO").toUpperCase(Locale.ROOT)) {
      case "YES", "TRUE" -> true;
      case "NO", "FALSE" -> false;
      default -> throw permanent.createError("YES or NO");
    };
  }

  private static Period.DailyInterval readDailyInterval(JsonField entry) {
    Set<DayOfWeek> days = EnumSet.noneOf(DayOfWeek.class);
    for (JsonField day : entry.getField("day").listOptionalElements()) {
      String keyword = day.readKeyword();
      if (keyword.equals("ANY")) {
        days.addAll(EnumSet.allOf(DayOfWeek.class));
      } else if (DAY_NAMES.contains(keyword)) {
        days.add(DayOfWeek.of(DAY_NAMES.indexOf(keyword) + 1));
      } else {
        throw day.createError("MON to SUN, or ANY");
      }
    }
    if (days.isEmpty()) {
      throw entry.getField("day").createError("at least one day");
    }
    if (!entry.hasField("startTime") && !entry.hasField("endTime")) {
      return new Period.DailyInterval(days, MIDNIGHT, MIDNIGHT);
    }
    if (startsAtHour24(entry)) {
      // ISO 8601 makes 24:00 the end of a day, but the date pattern "kk" prints it for the start.
      days.addAll(days.stream().map(day -> day.plus(1)).toList());
    }
    return new Period.DailyInterval(
        days, readTimeOfDay(entry.getField("startTime")), readTimeOfDay(entry.getField("endTime")));
  }

  private static OffsetTime readTimeOfDay(JsonField time) {
    try {
      // The smart resolver reads 24:00 as midnight.
      return OffsetTime.parse(
          time.readText(),
          DateTimeFormatter.ISO_OFFSET_TIME.withResolverStyle(ResolverStyle.SMART));
    } catch (DateTimeParseException error) {
      throw time.createError("a time of day with a UTC offset, such as 17:00:00Z");
    }
  }
}

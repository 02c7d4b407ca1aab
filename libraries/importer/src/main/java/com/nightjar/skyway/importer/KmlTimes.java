package com.nightjar.skyway.importer;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads a KML TimeSpan or TimeStamp, whose values can also be a year, a month or a date. */
final class KmlTimes {
  private static final Pattern DATE = Pattern.compile("\\d{4}(-\\d\\d){0,2}");
  private static final List<ChronoUnit> DATE_UNITS =
      List.of(ChronoUnit.YEARS, ChronoUnit.MONTHS, ChronoUnit.DAYS);
  private static final ZoneOffset EASTERNMOST_OFFSET = ZoneOffset.ofHours(14);
  private static final ZoneOffset WESTERNMOST_OFFSET = ZoneOffset.ofHours(-12);

  private KmlTimes() {}

  /** A date states no take-off or landing, so it is an open bound. */
  static Period readRoutePeriod(@Nullable XmlElement time) {
    if (time == null) {
      return Period.PERMANENT;
    }
    TextField start = time.getField(time.getName().equals("TimeSpan") ? "begin" : "when");
    TextField end = time.getField("end");
    return new Period(
        isDate(start) ? null : start.readOptionalTime(),
        isDate(end) ? null : end.readOptionalTime(),
        List.of());
  }

  /** A date has no offset, so the result includes all of it in every time zone. */
  static Period readAreaPeriod(XmlElement time, ImportContext context) {
    if (time.getField("when").isPresent()) {
      throw time.getText().createError("a TimeSpan, because an area needs a duration");
    }
    TextField start = time.getField("begin");
    TextField end = time.getField("end");
    if (isDate(start) || isDate(end)) {
      context.addWarning("a date without a time is taken as that whole date in every time zone");
    }
    return new Period(
        isDate(start) ? readDate(start, 0, EASTERNMOST_OFFSET) : start.readOptionalTime(),
        isDate(end) ? readDate(end, 1, WESTERNMOST_OFFSET) : end.readOptionalTime(),
        List.of());
  }

  private static boolean isDate(TextField field) {
    return DATE.matcher(field.text()).matches();
  }

  /** Returns the start of the year, month or day that is {@code unitCount} after {@code field}. */
  private static Instant readDate(TextField field, int unitCount, ZoneOffset offset) {
    int hyphenCount = (int) field.text().chars().filter(character -> character == '-').count();
    try {
      return LocalDate.parse(field.text() + "-01".repeat(2 - hyphenCount))
          .plus(unitCount, DATE_UNITS.get(hyphenCount))
          .atStartOfDay()
          .toInstant(offset);
    } catch (DateTimeParseException error) {
      throw field.createError("a date such as 2027-01-06");
    }
  }
}

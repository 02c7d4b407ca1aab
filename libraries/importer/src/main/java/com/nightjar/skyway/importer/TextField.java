package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.RequestException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A text value and its location in the file, whose accessors name both when they fail. */
record TextField(String path, String text) {
  /** RFC 3339, and also the offset +0100 that strftime writes. */
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
          .parseLenient()
          .appendOffset("+HH", "Z")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private static final Pattern NUMBER =
      Pattern.compile("[+-]?(\\d++\\.?\\d*+|\\.\\d++)([eE][+-]?\\d{1,2})?");
  private static final int MAX_NUMBER_LENGTH = 100;

  boolean isPresent() {
    return !text.isEmpty();
  }

  double readNumber() {
    if (text.length() > MAX_NUMBER_LENGTH || !NUMBER.matcher(text).matches()) {
      throw createError("a number such as -12.5, with a decimal point and no unit or grouping");
    }
    return Double.parseDouble(text);
  }

  double readNumber(double defaultValue) {
    return isPresent() ? readNumber() : defaultValue;
  }

  /** Reads a number from 0 to {@code maximum}. An absent value is 0. */
  double readNonNegative(double maximum) {
    ImportOptions.requireRange(path, readNumber(0), 0, maximum);
    return readNumber(0);
  }

  /** Reads two coordinates and a height, which is 0 if it is absent. */
  double[] readTuple(String separatorPattern) {
    String[] values = text.split(separatorPattern, -1);
    if (values.length < 2 || values.length > 3) {
      throw createError("two coordinates and optionally a height");
    }
    return Arrays.copyOf(
        Arrays.stream(values)
            .mapToDouble(value -> new TextField(path, value.strip()).readNumber())
            .toArray(),
        3);
  }

  /** Returns null for an absent value or 0, which both select a default speed. */
  @Nullable SpeedRange readOptionalSpeed() {
    return readNumber(0) == 0 ? null : SpeedRange.createExact(path, readNumber());
  }

  @Nullable Instant readOptionalTime() {
    return isPresent() ? readTime() : null;
  }

  Instant readTime() {
    try {
      return OffsetDateTime.parse(text.replace(' ', 'T'), TIME_FORMAT).toInstant();
    } catch (DateTimeParseException error) {
      throw createError("an RFC 3339 time with a UTC offset, such as 2027-01-06T18:00:00Z");
    }
  }

  RequestException createError(String expected) {
    return RequestException.createInvalid(
        "%s is %s, expected %s",
        path, isPresent() ? "\"%.80s\"".formatted(text) : "missing", expected);
  }
}

package com.nightjar.skyway.api;

import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Window;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.stream.IntStream;

/**
 * Parses and formats RFC 3339 times. A plan has tens of times, and {@code DateTimeFormatter} would
 * take longer for them than the rest of the request.
 */
public final class Rfc3339 {
  static final long INVALID = -1;

  /** The result for a valid time that non-negative Unix nanoseconds cannot represent. */
  static final long OUT_OF_RANGE = -2;

  static final String DESCRIPTION = "an RFC 3339 time, such as \"2027-01-06T18:00:00Z\"";

  /** The latest accepted time, in the year 2255. */
  public static final long MAX_UNIX_SECONDS = Window.MAX_UNIX_SECONDS;

  static final int MAX_TEXT_LENGTH = Instant.MAX.toString().length();

  private static final byte[] TEMPLATE =
      "0000-00-00T00:00:00Z".getBytes(StandardCharsets.ISO_8859_1);
  private static final VarHandle WORD_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int DATE_TIME_LENGTH = "2027-01-06T18:00:00".length();
  private static final int OFFSET_LENGTH = "+00:00".length();

  /** With an offset, a time in this year can be at or after the epoch. */
  private static final int FIRST_YEAR = 1969;

  /**
   * The epoch day on which each month starts, from {@link #FIRST_YEAR} to beyond the latest time.
   */
  private static final int[] MONTH_START_DAYS =
      IntStream.rangeClosed(0, (2256 - FIRST_YEAR) * 12)
          .map(index -> (int) LocalDate.of(FIRST_YEAR, 1, 1).plusMonths(index).toEpochDay())
          .toArray();

  private Rfc3339() {}

  /** Returns the Unix nanoseconds of {@code text}. {@code fieldName} is for the error message. */
  public static long parseTime(String fieldName, String text) {
    long unixNanos = parseNanos(text);
    if (unixNanos < 0) {
      throw RequestException.createInvalid(
          "%s is \"%.64s\", expected %s", fieldName, text, DESCRIPTION);
    }
    return unixNanos;
  }

  public static String formatTime(long unixNanos) {
    return formatTime(Instant.EPOCH.plusNanos(unixNanos));
  }

  /** Equals {@link Instant#toString}, with a fast path for whole seconds. */
  static String formatTime(Instant time) {
    byte[] text = new byte[MAX_TEXT_LENGTH];
    return new String(text, 0, writeTime(time, text, 0), StandardCharsets.ISO_8859_1);
  }

  /** Writes {@link #formatTime} into {@code text} at {@code start}, and returns its length. */
  static int writeTime(Instant time, byte[] text, int start) {
    long unixSeconds = time.getEpochSecond();
    if (time.getNano() != 0 || unixSeconds < 0 || unixSeconds > MAX_UNIX_SECONDS) {
      byte[] bytes = time.toString().getBytes(StandardCharsets.ISO_8859_1);
      System.arraycopy(bytes, 0, text, start, bytes.length);
      return bytes.length;
    }
    int epochDay = (int) (unixSeconds / 86_400);
    // A month has 30.437 days on average, so this is its index or the one before.
    int monthIndex = Math.max(0, (epochDay - MONTH_START_DAYS[0] - 5) * 4800 / 146_097);
    monthIndex += epochDay >= MONTH_START_DAYS[monthIndex + 1] ? 1 : 0;
    int year = FIRST_YEAR + monthIndex / 12;
    int secondOfDay = (int) (unixSeconds % 86_400);
    System.arraycopy(TEMPLATE, 0, text, start, TEMPLATE.length);
    writeTwoDigits(text, start, year / 100);
    writeTwoDigits(text, start + 2, year % 100);
    writeTwoDigits(text, start + 5, monthIndex % 12 + 1);
    writeTwoDigits(text, start + 8, epochDay - MONTH_START_DAYS[monthIndex] + 1);
    writeTwoDigits(text, start + 11, secondOfDay / 3600);
    writeTwoDigits(text, start + 14, secondOfDay / 60 % 60);
    writeTwoDigits(text, start + 17, secondOfDay % 60);
    return TEMPLATE.length;
  }

  static long parseNanos(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return parseNanos(bytes, 0, bytes.length);
  }

  /** Returns Unix nanoseconds, {@link #INVALID} or {@link #OUT_OF_RANGE}. */
  static long parseNanos(byte[] text, int start, int length) {
    if (length <= DATE_TIME_LENGTH || (text[start + 10] | ' ') != 't') {
      return INVALID;
    }
    int century = parseTwoDigits(text, start, 99);
    long date = parseThreePairs(text, start + 2, '-');
    long time = parseThreePairs(text, start + 11, ':');
    int year = getPair(date, 0);
    int month = getPair(date, 1);
    int day = getPair(date, 2);
    int hour = getPair(time, 0);
    int minute = getPair(time, 1);
    int second = getPair(time, 2);
    if ((century
            | date
            | time
            | (12 - month)
            | (31 - day)
            | (23 - hour)
            | (59 - minute)
            | (59 - second))
        < 0) {
      return INVALID;
    }

    int end = start + length;
    int index = start + DATE_TIME_LENGTH;
    long fractionNanos = 0;
    if (text[index] == '.') {
      int firstDigitIndex = ++index;
      for (long scale = 100_000_000; index < end && isDigit(text[index]); scale /= 10) {
        fractionNanos += scale * (text[index++] - '0');
      }
      if (index == firstDigitIndex) {
        return INVALID;
      }
    }

    int offsetSeconds = 0;
    if (end - index == OFFSET_LENGTH && (text[index] == '+' || text[index] == '-')) {
      int offsetHour = parseTwoDigits(text, index + 1, 23);
      int offsetMinute = parseTwoDigits(text, index + 4, 59);
      if ((offsetHour | offsetMinute) < 0 || text[index + 3] != ':') {
        return INVALID;
      }
      offsetSeconds = (text[index] == '-' ? -60 : 60) * (offsetHour * 60 + offsetMinute);
    } else if (end - index != 1 || (text[index] != 'Z' && text[index] != 'z')) {
      return INVALID;
    }

    int monthIndex = (century * 100 + year - FIRST_YEAR) * 12 + month - 1;
    long epochDay;
    if (month == 0 || day == 0) {
      return INVALID;
    } else if (monthIndex >= 0 && monthIndex < MONTH_START_DAYS.length - 1) {
      epochDay = MONTH_START_DAYS[monthIndex] + day - 1L;
      if (epochDay >= MONTH_START_DAYS[monthIndex + 1]) {
        return INVALID;
      }
    } else {
      return YearMonth.of(century * 100 + year, month).isValidDay(day) ? OUT_OF_RANGE : INVALID;
    }
    long unixSeconds = epochDay * 86_400 + hour * 3600L + minute * 60L + second - offsetSeconds;
    return unixSeconds < 0 || unixSeconds > MAX_UNIX_SECONDS
        ? OUT_OF_RANGE
        : unixSeconds * Window.NANOS_PER_SECOND + fractionNanos;
  }

  /** Converts text such as "18:00:00" at once for {@link #getPair}, or returns -1. */
  private static long parseThreePairs(byte[] text, int index, char separator) {
    long digits =
        (long) WORD_VIEW.get(text, index)
            ^ (0x3030_0030_3000_3030L + separator * 0x0100_0001_0000L);
    // A byte's highest bit is set if it exceeds 9 for a digit, or 0 for a separator.
    long errors = (digits | (digits + 0x7676_7f76_767f_7676L)) & 0x8080_8080_8080_8080L;
    return errors == 0 ? 10 * digits + (digits >>> Byte.SIZE) : -1;
  }

  private static int getPair(long pairs, int pairIndex) {
    return (int) (pairs >>> (3 * Byte.SIZE * pairIndex)) & 0xff;
  }

  /** Returns a value from 0 to {@code maximum}, which is below 100, or else -1. */
  private static int parseTwoDigits(byte[] text, int index, int maximum) {
    int tens = text[index] - '0';
    int units = text[index + 1] - '0';
    int value = 10 * tens + units;
    return value | ((tens | units | (9 - units) | (maximum - value)) >> 31);
  }

  private static void writeTwoDigits(byte[] text, int index, int value) {
    text[index] = (byte) ('0' + value / 10);
    text[index + 1] = (byte) ('0' + value % 10);
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }
}

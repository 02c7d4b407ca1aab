package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.Rfc3339;
import com.nightjar.skyway.model.RequestException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a time option: RFC 3339, "now", or an offset from now such as +90m. */
final class TimeConverter implements ITypeConverter<Instant> {
  static final String FORMATS = "RFC 3339, 'now', or from now as in +30m (s, m, h, d)";

  /** Returns the offset from now that {@code text} states, or null if it states none. */
  static @Nullable Duration parseOffset(String text) {
    if (text.equals("now")) {
      return Duration.ZERO;
    }
    return text.matches("[+-]\\d{1,4}[smhd]")
        ? Duration.parse((text.endsWith("d") ? "P" : "PT") + text)
        : null;
  }

  @Override
  public Instant convert(String text) {
    Duration offset = parseOffset(text);
    if (offset != null) {
      return Instant.now().truncatedTo(ChronoUnit.SECONDS).plus(offset);
    }
    try {
      return Instant.EPOCH.plusNanos(Rfc3339.parseTime("the time", text));
    } catch (RequestException error) {
      throw new TypeConversionException(error.getMessage() + ", 'now', or an offset such as +30m");
    }
  }
}

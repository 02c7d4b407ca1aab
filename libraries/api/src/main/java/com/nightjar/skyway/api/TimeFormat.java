package com.nightjar.skyway.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.nightjar.skyway.model.Window;
import java.io.IOException;
import java.math.BigDecimal;

/** How the fields {@code start} and {@code end} are spelled. */
public sealed interface TimeFormat {
  /** The format of the API. */
  TimeFormat RFC_3339 = new Absolute();

  long readNanos(JsonInput input) throws IOException;

  void writeTimeField(JsonGenerator generator, String name, long unixNanos) throws IOException;

  default void writeWindowFields(JsonGenerator generator, Window window) throws IOException {
    writeTimeField(generator, "start", window.startNanos());
    writeTimeField(generator, "end", window.endNanos());
  }

  /** RFC 3339 strings. */
  record Absolute() implements TimeFormat {
    @Override
    public long readNanos(JsonInput input) throws IOException {
      return input.readTimeNanos();
    }

    @Override
    public void writeTimeField(JsonGenerator generator, String name, long unixNanos)
        throws IOException {
      generator.writeStringField(name, Rfc3339.formatTime(unixNanos));
    }
  }

  /** The format of workload files: a number of seconds after {@code baseUnixSeconds}. */
  record Relative(long baseUnixSeconds) implements TimeFormat {
    private static final double MAX_OFFSET_SECONDS = 4e9;

    @Override
    public long readNanos(JsonInput input) throws IOException {
      double seconds = input.readDouble();
      if (Math.abs(seconds) > MAX_OFFSET_SECONDS) {
        throw input.createMismatch("seconds after the base time");
      }
      double wholeSeconds = Math.floor(seconds);
      return (baseUnixSeconds + (long) wholeSeconds) * Window.NANOS_PER_SECOND
          + Math.round((seconds - wholeSeconds) * Window.NANOS_PER_SECOND);
    }

    @Override
    public void writeTimeField(JsonGenerator generator, String name, long unixNanos)
        throws IOException {
      long offsetNanos = unixNanos - baseUnixSeconds * Window.NANOS_PER_SECOND;
      if (offsetNanos % Window.NANOS_PER_SECOND == 0) {
        generator.writeNumberField(name, offsetNanos / Window.NANOS_PER_SECOND);
      } else {
        JsonOutput.writeDecimalField(generator, name, BigDecimal.valueOf(offsetNanos, 9));
      }
    }
  }
}

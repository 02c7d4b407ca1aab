package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.cli.UsageException;
import com.nightjar.skyway.model.Window;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name a time window. Add it as a picocli mixin. */
final class WindowOptions {
  private Duration defaultDuration = Duration.ofHours(1);

  @Option(
      names = "--start",
      paramLabel = "TIME",
      defaultValue = "now",
      converter = TimeConverter.class,
      description = TimeConverter.FORMATS + ". Default: now.")
  private Instant start;

  @Option(
      names = "--end",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description =
          "Required for close-area. Default: 1 hour after --start; for declare, 15 minutes.")
  private @Nullable Instant end;

  void setDefaultDuration(Duration duration) {
    defaultDuration = duration;
  }

  boolean hasEnd() {
    return end != null;
  }

  Instant getStart() {
    return start;
  }

  Instant getEnd() {
    return end == null ? start.plus(defaultDuration) : end;
  }

  Window createWindow() {
    if (!getEnd().isAfter(start)) {
      throw new UsageException("--end is %s, expected a time after --start %s", getEnd(), start);
    }
    return new Window(
        ChronoUnit.NANOS.between(Instant.EPOCH, start),
        ChronoUnit.NANOS.between(Instant.EPOCH, getEnd()));
  }

  String formatWindow() {
    return "from %s to %s".formatted(start, getEnd());
  }
}

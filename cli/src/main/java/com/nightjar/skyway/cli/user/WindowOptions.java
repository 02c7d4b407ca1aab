package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.cli.UsageException;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Window;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name a time window. Add it as a picocli mixin. */
final class WindowOptions {
  private Duration defaultDuration = Duration.ofHours(1);
  private Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);

  @Option(
      names = "--start",
      paramLabel = "TIME",
      defaultValue = "now",
      converter = TimeArgument.Converter.class,
      description = TimeConverter.FORMATS + ". Default: now.")
  private TimeArgument start;

  @Option(
      names = "--end",
      paramLabel = "TIME",
      converter = TimeArgument.Converter.class,
      description =
          "Required for close-area. Default: 1 hour after --start; for declare, 15 minutes.")
  private @Nullable TimeArgument end;

  void setDefaultDuration(Duration duration) {
    defaultDuration = duration;
  }

  /** Makes "now" the cluster's time, which this machine's clock may miss by any amount. */
  void synchronizeClock(SkywayClient client) {
    now = client.readServiceTime().truncatedTo(ChronoUnit.SECONDS);
  }

  boolean hasEnd() {
    return end != null;
  }

  Instant getStart() {
    return start.resolveTime(now);
  }

  Instant getEnd() {
    return end == null ? getStart().plus(defaultDuration) : end.resolveTime(now);
  }

  Window createWindow() {
    if (!getEnd().isAfter(getStart())) {
      throw new UsageException(
          "--end is %s, expected a time after --start %s", getEnd(), getStart());
    }
    return new Window(
        ChronoUnit.NANOS.between(Instant.EPOCH, getStart()),
        ChronoUnit.NANOS.between(Instant.EPOCH, getEnd()));
  }

  String formatWindow() {
    return "from %s to %s".formatted(getStart(), getEnd());
  }
}

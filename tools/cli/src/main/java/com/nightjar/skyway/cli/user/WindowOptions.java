package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.RecoveryAnswer;
import com.nightjar.skyway.cli.UsageException;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Window;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** The options that name a time window. Add it as a picocli mixin. */
final class WindowOptions {
  /** A time that may be relative to now. */
  private interface Bound {
    Instant resolveTime(Instant now);
  }

  private static final class BoundConverter implements ITypeConverter<Bound> {
    @Override
    public Bound convert(String text) {
      Duration offset = TimeConverter.parseOffset(text);
      if (offset != null) {
        return now -> now.plus(offset);
      }
      Instant time = new TimeConverter().convert(text);
      return _ -> time;
    }
  }

  private Duration defaultDuration = Duration.ofHours(1);
  private Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);

  @Option(
      names = "--start",
      paramLabel = "TIME",
      defaultValue = "now",
      converter = BoundConverter.class,
      description = TimeConverter.FORMATS + ". Default: now.")
  private Bound start;

  @Option(
      names = "--end",
      paramLabel = "TIME",
      converter = BoundConverter.class,
      description =
          "Required for close-area. Default: 1 hour after --start; for declare, 15 minutes.")
  private @Nullable Bound end;

  void setDefaultDuration(Duration duration) {
    defaultDuration = duration;
  }

  /** Makes "now" the cluster's time, which this machine's clock may miss by any amount. */
  void synchronizeClock(SkywayClient client) {
    now =
        client
            .readJson("/v1/recovery", RecoveryAnswer.class)
            .serviceTime()
            .truncatedTo(ChronoUnit.SECONDS);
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

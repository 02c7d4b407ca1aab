package com.nightjar.skyway.cli.user;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import picocli.CommandLine.ITypeConverter;

/** An option's time, which may be relative to the cluster's time. */
interface TimeArgument {
  Instant resolveTime(Instant now);

  /** Reads {@link TimeConverter#FORMATS}. */
  final class Converter implements ITypeConverter<TimeArgument> {
    @Override
    public TimeArgument convert(String text) {
      Duration offset = TimeConverter.parseOffset(text);
      if (offset != null) {
        return now -> now.truncatedTo(ChronoUnit.SECONDS).plus(offset);
      }
      Instant time = new TimeConverter().convert(text);
      return _ -> time;
    }
  }
}

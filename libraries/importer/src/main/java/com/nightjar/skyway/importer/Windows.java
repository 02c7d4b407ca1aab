package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Window;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Operations on times and windows. */
final class Windows {
  static final Instant MAX_TIME = Instant.parse("2200-01-01T00:00:00Z");

  private Windows() {}

  /** Returns the union of {@code windows} as sorted windows that neither overlap nor adjoin. */
  static List<Window> mergeWindows(List<Window> windows) {
    List<Window> merged = new ArrayList<>();
    for (Window window : windows.stream().sorted().toList()) {
      if (!merged.isEmpty() && window.startNanos() <= merged.getLast().endNanos()) {
        Window previous = merged.removeLast();
        merged.add(
            new Window(previous.startNanos(), Math.max(previous.endNanos(), window.endNanos())));
      } else {
        merged.add(window);
      }
    }
    return merged;
  }

  /** Returns {@code time} in Unix seconds, and refuses one that a window cannot hold. */
  static double convertToSeconds(Instant time) {
    if (time.isBefore(Instant.EPOCH) || time.isAfter(MAX_TIME)) {
      throw RequestException.createInvalid(
          "a time is %s, expected the years 1970 to 2199; correct it, or pass --start and --end",
          time);
    }
    return time.getEpochSecond() + (double) time.getNano() / Window.NANOS_PER_SECOND;
  }
}

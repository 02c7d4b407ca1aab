package com.nightjar.skyway.bench.features;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Times one call at a time, alternating between interfaces of type S, and checks every answer. */
public record CallTimer<S>(
    Map<String, S> interfaceByName,
    int warmUpCount,
    int repetitionCount,
    Consumer<Result> listener) {

  /** The durations of one feature on one input, by the name of the interface. */
  public record Result(String feature, String input, Map<String, Timing> timings) {}

  /** Milliseconds. */
  public record Timing(double min, double median, double max) {}

  /** The timed part. It returns null if the interface lacks the feature. */
  @FunctionalInterface
  interface Call<S> {
    @Nullable Object callService(S service) throws IOException, InterruptedException;
  }

  /** The untimed part, which precedes each call. */
  @FunctionalInterface
  interface Preparation<S> {
    Call<S> prepareCall() throws IOException;
  }

  void measureCall(String feature, String input, Object expected, Preparation<S> preparation)
      throws IOException, InterruptedException {
    Map<String, List<Double>> millisByName = new LinkedHashMap<>();
    for (int repetition = -warmUpCount; repetition < repetitionCount; repetition++) {
      for (Map.Entry<String, S> entry : interfaceByName.entrySet()) {
        Call<S> call = preparation.prepareCall();
        long startNanos = System.nanoTime();
        Object actual = call.callService(entry.getValue());
        double millis = (System.nanoTime() - startNanos) / 1e6;
        if (actual != null && !actual.equals(expected)) {
          throw new IOException(
              "%s (%s) through %s gave %.200s, expected %.200s"
                  .formatted(feature, input, entry.getKey(), actual, expected));
        }
        if (actual != null && repetition >= 0) {
          millisByName.computeIfAbsent(entry.getKey(), _ -> new ArrayList<>()).add(millis);
        }
      }
    }
    Map<String, Timing> timings = new LinkedHashMap<>();
    millisByName.forEach((name, values) -> {
      Collections.sort(values);
      timings.put(
          name, new Timing(values.getFirst(), values.get(values.size() / 2), values.getLast()));
    });
    listener.accept(new Result(feature, input, timings));
  }
}

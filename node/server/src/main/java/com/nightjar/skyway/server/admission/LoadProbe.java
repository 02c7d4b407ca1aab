package com.nightjar.skyway.server.admission;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Measures event loops by submitting a task to each. One thread calls it. */
public final class LoadProbe {
  private final List<LoopProbe> probes = new ArrayList<>();

  /** A loop for which {@code isIdle} holds has no load, and is not woken. */
  public <E extends Executor> LoadProbe(List<E> eventLoops, Predicate<E> isIdle) {
    eventLoops.forEach(loop -> probes.add(new LoopProbe(loop, () -> isIdle.test(loop))));
  }

  /** Returns the longest delay of any loop. */
  public long measureDelayMicros() {
    long delayNanos = 0;
    for (LoopProbe probe : probes) {
      delayNanos = Math.max(delayNanos, probe.sampleDelayNanos());
    }
    return TimeUnit.NANOSECONDS.toMicros(delayNanos);
  }

  private static final class LoopProbe {
    private final Executor eventLoop;
    private final BooleanSupplier isIdle;
    private long sampleNanos = System.nanoTime();
    private long submitNanos = sampleNanos;
    private long previousDelayNanos;
    private volatile boolean isPending;

    LoopProbe(Executor eventLoop, BooleanSupplier isIdle) {
      this.isIdle = isIdle;
      this.eventLoop = eventLoop;
    }

    /** Returns the shorter wait of the last two tasks, so that one pause does not count. */
    long sampleDelayNanos() {
      if (!isPending && isIdle.getAsBoolean()) {
        previousDelayNanos = 0;
        return 0;
      }
      long nowNanos = System.nanoTime();
      long delayNanos;
      if (isPending) {
        delayNanos = nowNanos - submitNanos;
      } else {
        delayNanos = sampleNanos - submitNanos;
        submitNanos = nowNanos;
        isPending = true;
        try {
          eventLoop.execute(this::recordSample);
        } catch (RejectedExecutionException _) {
          // The loop has ended, so its delay grows.
        }
      }
      long minNanos = Math.min(delayNanos, previousDelayNanos);
      previousDelayNanos = delayNanos;
      return minNanos;
    }

    private void recordSample() {
      sampleNanos = System.nanoTime();
      isPending = false;
    }
  }
}

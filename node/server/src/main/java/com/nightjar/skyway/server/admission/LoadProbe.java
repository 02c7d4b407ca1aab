package com.nightjar.skyway.server.admission;

import com.nightjar.skyway.replica.NodeLoad;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Measures event loops by submitting a task to each. One thread calls it. */
public final class LoadProbe {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final List<LoopProbe> probes = new ArrayList<>();

  /** A loop for which {@code isIdle} holds has no load, and is not woken. */
  public <E extends Executor> LoadProbe(List<E> eventLoops, Predicate<E> isIdle) {
    eventLoops.forEach(loop -> probes.add(new LoopProbe(loop, () -> isIdle.test(loop))));
  }

  /** Returns the longest delay and the highest utilization of any loop, and no group delay. */
  public NodeLoad measureLoad() {
    long delayNanos = 0;
    double utilization = 0;
    for (LoopProbe probe : probes) {
      delayNanos = Math.max(delayNanos, probe.sampleDelayNanos());
      utilization = Math.max(utilization, probe.utilization);
    }
    return new NodeLoad(TimeUnit.NANOSECONDS.toMicros(delayNanos), 0, utilization);
  }

  private static final class LoopProbe {
    private final Executor eventLoop;
    private final BooleanSupplier isIdle;
    private long sampleNanos = System.nanoTime();
    private long submitNanos = sampleNanos;
    private long previousDelayNanos;
    private long sampleCpuNanos;
    private long sampleThreadId;
    private volatile boolean isPending;
    private volatile double utilization;

    LoopProbe(Executor eventLoop, BooleanSupplier isIdle) {
      this.isIdle = isIdle;
      this.eventLoop = eventLoop;
    }

    /** Returns the shorter wait of the last two tasks, so that one pause does not count. */
    long sampleDelayNanos() {
      if (!isPending && isIdle.getAsBoolean()) {
        utilization = 0;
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
      long nowNanos = System.nanoTime();
      long cpuNanos = THREADS.getCurrentThreadCpuTime();
      // Another thread may have taken over the loop.
      if (Thread.currentThread().threadId() == sampleThreadId) {
        utilization = (double) (cpuNanos - sampleCpuNanos) / (nowNanos - sampleNanos);
      }
      sampleThreadId = Thread.currentThread().threadId();
      sampleNanos = nowNanos;
      sampleCpuNanos = cpuNanos;
      isPending = false;
    }
  }
}

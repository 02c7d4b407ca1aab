package com.nightjar.skyway.server.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.nightjar.skyway.server.scheduling.SystemCalls;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * Scheduling hints for the calling thread on x86-64 Linux. Threads that it starts afterwards
 * inherit them. They need no privilege and only tune speed, so a refusal is ignored. See
 * journal/thread-placement.md.
 */
public final class LinuxScheduler {
  private static final long SCHED_SETATTR = 314;
  private static final long SCHED_GETATTR = 315;

  /** The size of the first version of {@code struct sched_attr}, and three of its offsets. */
  private static final long ATTRIBUTE_BYTES = 48;

  private static final long POLICY_OFFSET = 4;
  private static final long NICE_OFFSET = 16;
  private static final long RUNTIME_OFFSET = 24;

  static final long SHORT_SLICE_NANOS = 300_000;
  private static final long DEFAULT_SLICE = 0;
  private static final int BACKGROUND_NICE_INCREMENT = 5;
  private static final int SCHED_BATCH = 3;
  private static final long CALLING_THREAD = 0;

  private LinuxScheduler() {}

  /**
   * Shortens the time slice. Since Linux 6.12, a thread that wakes preempts one with a longer
   * slice, such as the JIT compiler's.
   */
  public static void markLatencySensitive() {
    setTimeSlice(CALLING_THREAD, SHORT_SLICE_NANOS);
  }

  static void setTimeSlice(long threadId, long sliceNanos) {
    setAttributes(threadId, false, sliceNanos, 0);
  }

  /** Restores the default time slice, and lowers the thread's share of a contended CPU. */
  public static void markBackground() {
    setAttributes(CALLING_THREAD, false, DEFAULT_SLICE, BACKGROUND_NICE_INCREMENT);
  }

  /** Keeps the thread {@code threadId} from preempting others. A repetition has no effect. */
  static void markBatch(long threadId, int niceIncrement) {
    setAttributes(threadId, true, DEFAULT_SLICE, niceIncrement);
  }

  private static void setAttributes(
      long threadId, boolean isBatch, long sliceNanos, int niceIncrement) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
      if (callKernel(SCHED_GETATTR, threadId, attributes, ATTRIBUTE_BYTES) == 0
          && attributes.get(JAVA_INT, POLICY_OFFSET) != SCHED_BATCH) {
        if (isBatch) {
          attributes.set(JAVA_INT, POLICY_OFFSET, SCHED_BATCH);
        }
        attributes.set(JAVA_LONG, RUNTIME_OFFSET, sliceNanos);
        attributes.set(
            JAVA_INT, NICE_OFFSET, attributes.get(JAVA_INT, NICE_OFFSET) + niceIncrement);
        callKernel(SCHED_SETATTR, threadId, attributes, 0);
      }
    }
  }

  private static long callKernel(
      long number, long threadId, MemorySegment attributes, long argument) {
    return SystemCalls.callKernel(number, threadId, attributes.address(), argument, 0);
  }
}

package com.nightjar.skyway.simulator;

import java.util.ArrayDeque;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Virtual time and the tasks scheduled in it. Tasks at one time run in the order of scheduling. */
final class EventLoop {
  private record Event(long timeMicros, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int order = Long.compare(timeMicros, other.timeMicros);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();

  /**
   * The tasks without a delay. They were scheduled after all {@link #events} of the present time.
   */
  private final ArrayDeque<Runnable> immediateTasks = new ArrayDeque<>();

  private long nowMicros;
  private long eventCount;

  long getNowMicros() {
    return nowMicros;
  }

  long getEventCount() {
    return eventCount;
  }

  void scheduleTask(long delayMicros, Runnable task) {
    if (delayMicros == 0) {
      immediateTasks.addLast(task);
    } else {
      events.add(new Event(nowMicros + delayMicros, eventCount, task));
    }
    eventCount++;
  }

  void runFor(long durationMicros) {
    long endMicros = nowMicros + durationMicros;
    while (true) {
      Event event = events.peek();
      if (event != null
          && event.timeMicros() <= (immediateTasks.isEmpty() ? endMicros : nowMicros)) {
        nowMicros = events.remove().timeMicros();
        event.task().run();
      } else if (immediateTasks.isEmpty()) {
        break;
      } else {
        immediateTasks.removeFirst().run();
      }
    }
    nowMicros = endMicros;
  }

  /** Returns whether {@code condition} became true within {@code timeoutMicros}. */
  boolean runUntil(BooleanSupplier condition, long timeoutMicros) {
    long deadlineMicros = nowMicros + timeoutMicros;
    while (!condition.getAsBoolean()) {
      if (nowMicros >= deadlineMicros) {
        return false;
      }
      runFor(10_000);
    }
    return true;
  }
}

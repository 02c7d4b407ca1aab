package com.nightjar.skyway.server.scheduling;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.Native;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * One epoll instance in which all idle threads wait for a timer, a wake-up or input. Linux gives
 * each event to the one thread that began to wait last. So a thread that returns before the timer
 * expires gets it, with warm caches, and otherwise a standby does, which had to wake for nothing.
 */
final class EventPoller implements AutoCloseable {
  private static final long EPOLL_WAIT = 232;
  private static final long TIMERFD_SETTIME = 286;

  /** The layouts of {@code struct epoll_event} and {@code struct itimerspec}. */
  private static final long EVENT_BYTES = 12;

  private static final long EVENT_DESCRIPTOR_OFFSET = 4;
  private static final long TIMER_BYTES = 32;
  private static final long TIMER_SECONDS_OFFSET = 16;
  private static final long TIMER_NANOS_OFFSET = 24;

  private static final int EPOLLONESHOT = 1 << 30;
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  static {
    Epoll.ensureAvailability();
  }

  private final FileDescriptor epoll = Native.newEpollCreate();
  private final FileDescriptor timer = Native.newTimerFd();
  private final FileDescriptor wakeup = Native.newEventFd();
  private final MemorySegment timerValue = Arena.ofAuto().allocate(TIMER_BYTES, Long.BYTES);
  private final Map<Integer, Runnable> listenersByDescriptor = new ConcurrentHashMap<>();

  /** Each listener runs on the thread that gets the event. */
  EventPoller(Runnable onTimer, Runnable onWakeup) {
    // Edge triggering reports each expiry and each write once, so neither descriptor is read.
    addDescriptor(timer.intValue(), Native.EPOLLIN | Native.EPOLLET, onTimer);
    addDescriptor(wakeup.intValue(), Native.EPOLLIN | Native.EPOLLET, onWakeup);
  }

  /** Returns the buffer that one thread passes to {@link #waitForEvent}. */
  static MemorySegment createEventBuffer() {
    return Arena.ofAuto().allocate(EVENT_BYTES, Long.BYTES);
  }

  /** Waits for one event and runs its listener. A signal ends the wait without an event. */
  void waitForEvent(MemorySegment buffer) {
    if (SystemCalls.callKernel(EPOLL_WAIT, epoll.intValue(), buffer.address(), 1, -1) == 1
        && listenersByDescriptor.get(buffer.get(JAVA_INT, EVENT_DESCRIPTOR_OFFSET))
            instanceof Runnable listener) {
      listener.run();
    }
  }

  /** Replaces the timer's expiry. Calls must not overlap. */
  void setTimer(long delayNanos) {
    // A value of 0 would stop the timer.
    long nanos = Math.max(1, delayNanos);
    timerValue.set(JAVA_LONG, TIMER_SECONDS_OFFSET, nanos / SECOND_NANOS);
    timerValue.set(JAVA_LONG, TIMER_NANOS_OFFSET, nanos % SECOND_NANOS);
    if (SystemCalls.callKernel(TIMERFD_SETTIME, timer.intValue(), 0, timerValue.address(), 0) < 0) {
      throw new IllegalStateException("cannot set the timer to " + nanos + " ns");
    }
  }

  /** Ends one present or future wait. Calls that precede its end may have no further effect. */
  void wakeThread() {
    Native.eventFdWrite(wakeup.intValue(), 1);
  }

  /** Makes {@code onInput} run once after each {@link #watchDescriptor}. */
  void addDescriptor(int descriptor, Runnable onInput) {
    addDescriptor(descriptor, EPOLLONESHOT, onInput);
  }

  /** Produces one event as soon as {@code descriptor} is readable, which it may be already. */
  void watchDescriptor(int descriptor) {
    runControl(
        () -> Native.epollCtlMod(epoll.intValue(), descriptor, Native.EPOLLIN | EPOLLONESHOT));
  }

  void removeDescriptor(int descriptor) {
    listenersByDescriptor.remove(descriptor);
    runControl(() -> Native.epollCtlDel(epoll.intValue(), descriptor));
  }

  @Override
  public void close() {
    runControl(epoll::close);
    runControl(timer::close);
    runControl(wakeup::close);
  }

  private void addDescriptor(int descriptor, int flags, Runnable listener) {
    listenersByDescriptor.put(descriptor, listener);
    runControl(() -> Native.epollCtlAdd(epoll.intValue(), descriptor, flags));
  }

  private interface ControlCall {
    void runCall() throws IOException;
  }

  private static void runControl(ControlCall call) {
    try {
      call.runCall();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}

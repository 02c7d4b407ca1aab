package com.nightjar.skyway.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** A seeded discrete-event simulation of one group of production {@link Replicator}s. */
final class SimulatedGroup {
  static final long SECOND_MICROS = 1_000_000;

  private static final long EPOCH_MICROS = 1_800_000_000L * SECOND_MICROS;

  private record Event(long atMicros, long order, Runnable action) {}

  final SplittableRandom random;
  final List<SimulatedMember> members = new ArrayList<>();
  final SimulatedNetwork network;
  final InvariantChecker checker;
  long flushIntervalMicros = 2_000;

  /** The mean time between two appends of the background load, or 0 for no load. */
  long appendIntervalMicros;

  int payloadBytes = 16;
  boolean isVersion6Active = true;

  /** A frame waits for the next poll, as in the server. Otherwise it is handled on arrival. */
  boolean readsFramesAtPolls;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::atMicros).thenComparingLong(Event::order));
  private final Set<Long> usedPositions = new HashSet<>();
  private long nowMicros;
  private long eventCount;

  SimulatedGroup(int memberCount, long seed) {
    random = new SplittableRandom(seed);
    network = new SimulatedNetwork(this, memberCount);
    checker = new InvariantChecker(this, memberCount);
    for (int index = 0; index < memberCount; index++) {
      members.add(new SimulatedMember(this, index));
    }
    scheduleEvent(0, this::generateLoad);
  }

  /** Returns a group in which every member can append, under a light load. */
  static SimulatedGroup startGroup(int memberCount) {
    return new SimulatedGroup(memberCount, 1).startWithLoad();
  }

  SimulatedGroup startWithLoad() {
    startAllMembers();
    waitUntilAllCanAppend();
    appendIntervalMicros = 5_000;
    runFor(SECOND_MICROS);
    return this;
  }

  SimulatedMember getMember(int index) {
    return members.get(index);
  }

  long getNowMicros() {
    return nowMicros;
  }

  long getWallMicros() {
    return EPOCH_MICROS + nowMicros;
  }

  long countLimits() {
    return members.stream().mapToLong(member -> member.disk.limitCount).sum();
  }

  long getEventCount() {
    return eventCount;
  }

  /** Returns an entry at the first unused position of the stream from {@code position} on. */
  SimulatedEntry createEntry(int stream, long position) {
    long unused = position;
    while (!usedPositions.add(unused)) {
      unused += 1 << 10;
    }
    return new SimulatedEntry(usedPositions.size(), stream, unused);
  }

  void startAllMembers() {
    members.stream().filter(member -> !member.isRunning()).forEach(SimulatedMember::startProcess);
  }

  void scheduleEvent(long delayMicros, Runnable action) {
    events.add(new Event(nowMicros + delayMicros, eventCount++, action));
  }

  void runFor(long durationMicros) {
    long endMicros = nowMicros + durationMicros;
    while (events.element().atMicros() <= endMicros) {
      Event event = events.remove();
      nowMicros = event.atMicros();
      event.action().run();
    }
    nowMicros = endMicros;
  }

  /** Runs until the condition holds, and returns the simulated time that this took. */
  long waitUntil(String description, long timeoutMicros, BooleanSupplier condition) {
    long startMicros = nowMicros;
    while (!condition.getAsBoolean()) {
      if (nowMicros - startMicros > timeoutMicros) {
        throw new AssertionError("timeout waiting until " + description + describeMembers());
      }
      runFor(1_000);
    }
    return nowMicros - startMicros;
  }

  void waitUntilAllCanAppend() {
    waitUntil(
        "every running member can append",
        30 * SECOND_MICROS,
        () -> getRunningMembers().stream().allMatch(SimulatedMember::canAppend));
  }

  /** Returns the highest lag of any watermark on the {@code observers} during the run. */
  long measureMaxLagMicros(List<SimulatedMember> observers, long durationMicros) {
    long maxLagMicros = 0;
    for (long elapsed = 0; elapsed < durationMicros; elapsed += 1_000) {
      runFor(1_000);
      for (SimulatedMember member : observers) {
        long lagMicros = getWallMicros() - Positions.getMicros(member.listener.getMinWatermark());
        maxLagMicros = Math.max(maxLagMicros, lagMicros);
      }
    }
    return maxLagMicros;
  }

  /** Requires that each running member commits a new entry and stores exactly the committed. */
  void verifyConvergence() {
    List<SimulatedMember> running = getRunningMembers();
    waitUntilAllCanAppend();
    runFor(SECOND_MICROS);
    waitUntilAllCanAppend();
    List<SimulatedEntry> entries =
        running.stream().map(member -> member.appendEntry(0, payloadBytes)).toList();
    long position = entries.stream().mapToLong(SimulatedEntry::position).max().orElseThrow();
    waitUntil(
        "every running member has stored the last entries",
        30 * SECOND_MICROS,
        () -> running.stream().allMatch(member -> member.disk.storedPosition >= position));
    assertThat(entries).allMatch(checker::isCommitted);
    for (SimulatedMember member : running) {
      Map<Long, Long> expected = checker.getCommittedIds(member.disk.storedPosition);
      checker.requireInvariant(member.disk.store.equals(expected), "equal stores", member.index);
    }
  }

  private List<SimulatedMember> getRunningMembers() {
    return members.stream().filter(SimulatedMember::isRunning).toList();
  }

  private String describeMembers() {
    StringBuilder text = new StringBuilder();
    for (SimulatedMember member : getRunningMembers()) {
      text.append('\n').append(member.index).append(": ").append(member.replicator.getStatus());
    }
    return text.toString();
  }

  private void generateLoad() {
    SimulatedMember member = members.get(random.nextInt(members.size()));
    if (appendIntervalMicros > 0 && member.canAppend()) {
      member.appendEntry(random.nextInt(10) == 0 ? random.nextLong(300_000) : 0, payloadBytes);
    }
    long meanMicros = appendIntervalMicros > 0 ? appendIntervalMicros : 10_000;
    scheduleEvent(1 + random.nextLong(2 * meanMicros), this::generateLoad);
  }
}

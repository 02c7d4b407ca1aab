package com.nightjar.skyway.simulator;

import com.nightjar.skyway.model.ReferenceNetwork;
import com.nightjar.skyway.replica.MessageCategory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Delays, loses, duplicates, reorders and blocks messages between machines. */
final class SimulatedNetwork {
  /** Lets a scripted test drop chosen messages. */
  interface MessageFilter {
    boolean isDropped(int sender, int receiver, MessageCategory category);
  }

  private record Link(int sender, int target) {}

  private static final long LOCAL_DELAY_MICROS = 200;

  private final EventLoop loop;
  private final SplittableRandom random;

  /** Row r has the delays between region r and the regions up to r. */
  private final List<long[]> delayRows = new ArrayList<>();

  /** For each directed link, the number of faults that block it. */
  private final Map<Link, Integer> cutCountByLink = new HashMap<>();

  private final Map<MessageCategory, Long> extraDelayMicrosByCategory =
      new EnumMap<>(MessageCategory.class);
  private Set<Integer> connectedMachines = Set.of();
  private double lossShare;
  private double reorderShare;
  private MessageFilter filter = (_, _, _) -> false;

  SimulatedNetwork(EventLoop loop, SplittableRandom random) {
    this.loop = loop;
    this.random = random;
  }

  /** Draws the delays of {@code region}, unless it has some. */
  void addRegion(int region) {
    while (delayRows.size() <= region) {
      long[] row = new long[delayRows.size() + 1];
      Arrays.setAll(
          row,
          other ->
              other == delayRows.size() ? LOCAL_DELAY_MICROS : random.nextLong(20_000, 60_001));
      delayRows.add(row);
    }
  }

  void sendMessage(
      SimulatedMachine source,
      SimulatedMachine destination,
      MessageCategory category,
      ByteBuffer message,
      Consumer<byte[]> receiver) {
    int sender = source.getIndex();
    int target = destination.getIndex();
    if (message.remaining() > MessageCategory.MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "a message has %d bytes, limit is %d"
              .formatted(message.remaining(), MessageCategory.MAX_MESSAGE_BYTES));
    }
    byte[] bytes = new byte[message.remaining()];
    message.duplicate().get(bytes);
    if (isBlocked(sender, target)
        || filter.isDropped(sender, target, category)
        || random.nextDouble() < lossShare) {
      return;
    }
    boolean mayDuplicate = category == MessageCategory.LIVE || category == MessageCategory.BULK;
    int copyCount = mayDuplicate && random.nextDouble() < reorderShare ? 2 : 1;
    for (int copy = 0; copy < copyCount; copy++) {
      long delayMicros =
          getDelayMicros(source.getRegion(), destination.getRegion())
              + extraDelayMicrosByCategory.getOrDefault(category, 0L);
      if (random.nextDouble() < reorderShare) {
        delayMicros += random.nextLong(random.nextInt(20) == 0 ? 3_000_000 : 40_000);
      }
      loop.scheduleTask(
          delayMicros,
          () -> {
            if (!isBlocked(sender, target)) {
              receiver.accept(bytes);
            }
          });
    }
  }

  /** Adds {@code change}, 1 or -1, to the faults that block the directed link. */
  void changeCut(int sender, int target, int change) {
    cutCountByLink.merge(
        new Link(sender, target),
        change,
        (first, second) -> first + second == 0 ? null : first + second);
  }

  /** Exempts the links between the machines with these indexes from all cuts. */
  void setConnectedMachines(Set<Integer> machineIndexes) {
    connectedMachines = machineIndexes;
  }

  void setQuality(double newLossShare, double newReorderShare) {
    lossShare = newLossShare;
    reorderShare = newReorderShare;
  }

  /** Replaces the random delays by those of {@link ReferenceNetwork}. */
  void useReferenceDelays() {
    for (int first = 0; first < delayRows.size(); first++) {
      for (int second = 0; second <= first; second++) {
        delayRows.get(first)[second] =
            Math.max(
                LOCAL_DELAY_MICROS,
                500L * ReferenceNetwork.ROUND_TRIP_MILLIS.get(first).get(second));
      }
    }
  }

  void setCategoryDelay(MessageCategory category, long extraDelayMicros) {
    extraDelayMicrosByCategory.put(category, extraDelayMicros);
  }

  void setFilter(MessageFilter newFilter) {
    filter = newFilter;
  }

  private boolean isBlocked(int sender, int target) {
    return cutCountByLink.containsKey(new Link(sender, target))
        && !(connectedMachines.contains(sender) && connectedMachines.contains(target));
  }

  long getDelayMicros(int firstRegion, int secondRegion) {
    return delayRows.get(Math.max(firstRegion, secondRegion))[Math.min(firstRegion, secondRegion)];
  }
}

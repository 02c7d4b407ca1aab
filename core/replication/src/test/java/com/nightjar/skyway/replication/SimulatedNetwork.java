package com.nightjar.skyway.replication;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntBinaryOperator;
import java.util.function.ToLongBiFunction;

/** Directed links that delay, lose, duplicate and reorder frames. */
final class SimulatedNetwork {
  final long[][] delayMicros;
  final boolean[][] isBlocked;
  double lossRate;
  double duplicationRate;
  long jitterMicros;

  /** Returns an extra delay for the next frame from one member to another. */
  ToLongBiFunction<Integer, Integer> extraDelayMicros = (_, _) -> 0;

  /** Returns the bottleneck through which one member sends to another, or -1 if there is none. */
  IntBinaryOperator bottleneckIndex = (_, _) -> -1;

  long bottleneckBytesPerSecond;

  /** If set, it carries the live frames. */
  SimulatedConnections connections;

  private final Map<Integer, Long> idleAtMicrosByBottleneck = new HashMap<>();
  private final SimulatedGroup group;

  /** Places the members on a circle, with round trips of 40 to 120 ms. */
  SimulatedNetwork(SimulatedGroup group, int memberCount) {
    this.group = group;
    this.delayMicros = new long[memberCount][memberCount];
    this.isBlocked = new boolean[memberCount][memberCount];
    for (int from = 0; from < memberCount; from++) {
      for (int to = 0; to < memberCount; to++) {
        int distance = Math.min(Math.abs(from - to), memberCount - Math.abs(from - to));
        delayMicros[from][to] = 12_000 + 8_000L * distance;
      }
    }
  }

  void scaleDelays(double factor) {
    for (long[] row : delayMicros) {
      Arrays.setAll(row, to -> (long) (row[to] * factor));
    }
  }

  void isolateMember(int member, boolean isInboundBlocked, boolean isOutboundBlocked) {
    for (int peer = 0; peer < isBlocked.length; peer++) {
      isBlocked[peer][member] |= isInboundBlocked;
      isBlocked[member][peer] |= isOutboundBlocked;
    }
  }

  void healLinks() {
    for (boolean[] row : isBlocked) {
      Arrays.fill(row, false);
    }
    lossRate = 0;
    duplicationRate = 0;
    jitterMicros = 0;
  }

  void sendLiveFrame(int from, int to, ByteBuffer frame) {
    if (connections == null) {
      sendFrame(from, to, frame, 0);
    } else {
      connections.sendFrame(from, to, frame);
    }
  }

  void sendFrame(int from, int to, ByteBuffer frame, long transferMicros) {
    SplittableRandom random = group.random;
    if (isBlocked[from][to] || random.nextDouble() < lossRate) {
      return;
    }
    byte[] bytes = new byte[frame.remaining()];
    frame.get(bytes);
    long latencyMicros = delayMicros[from][to] + transferMicros + random.nextLong(jitterMicros + 1);
    latencyMicros += queueBytes(bottleneckIndex.applyAsInt(from, to), bytes.length);
    deliverFrame(from, to, bytes, latencyMicros + extraDelayMicros.applyAsLong(from, to));
    if (random.nextDouble() < duplicationRate) {
      deliverFrame(from, to, bytes, latencyMicros + random.nextLong(2_000_000));
    }
  }

  /** Returns the time until the bottleneck, whose queue has no limit, has passed the bytes. */
  long queueBytes(int bottleneck, int byteCount) {
    if (bottleneck < 0) {
      return 0;
    }
    long now = group.getNowMicros();
    long idleAtMicros =
        Math.max(now, idleAtMicrosByBottleneck.getOrDefault(bottleneck, now))
            + byteCount * SimulatedGroup.SECOND_MICROS / bottleneckBytesPerSecond;
    idleAtMicrosByBottleneck.put(bottleneck, idleAtMicros);
    return idleAtMicros - now;
  }

  private void deliverFrame(int from, int to, byte[] bytes, long latencyMicros) {
    SimulatedMember target = group.members.get(to);
    group.scheduleEvent(latencyMicros, () -> target.deliverFrame(from, bytes));
  }
}

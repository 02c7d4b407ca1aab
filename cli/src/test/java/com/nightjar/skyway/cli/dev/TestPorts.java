package com.nightjar.skyway.cli.dev;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds loopback ports below the kernel's ephemeral range, which outgoing connections use. */
public final class TestPorts {
  private static final int BLOCK_SIZE = 100;

  /**
   * The last port of each block stays bound until this JVM exits. So no concurrent test takes the
   * ports of a node that has not started yet, or is restarting.
   */
  private static final List<ServerSocket> BLOCK_LOCKS = new ArrayList<>();

  private TestPorts() {}

  /** Returns the first of the consecutive free ports that {@code nodeCount} local nodes need. */
  public static synchronized int findFirstPort(int nodeCount) {
    return ThreadLocalRandom.current()
        .ints(100, 10_000 / BLOCK_SIZE, 30_000 / BLOCK_SIZE)
        .map(block -> block * BLOCK_SIZE)
        .filter(first -> IntStream.range(first, first + 3 * nodeCount).allMatch(TestPorts::isFree))
        .filter(first -> lockPort(first + BLOCK_SIZE - 1))
        .findFirst()
        .orElseThrow();
  }

  private static boolean lockPort(int port) {
    try {
      return BLOCK_LOCKS.add(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}

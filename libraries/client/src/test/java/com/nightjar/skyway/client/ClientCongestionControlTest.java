package com.nightjar.skyway.client;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Reads the congestion control of the client's own sockets from the kernel. */
final class ClientCongestionControlTest {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_CONGESTION = 13;
  private static final int BUFFER_BYTES = 128;
  private static final MethodHandle GET_PEER_NAME =
      findFunction("getpeername", JAVA_INT, ADDRESS, ADDRESS);
  private static final MethodHandle GET_SOCKET_OPTION =
      findFunction("getsockopt", JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS);

  /**
   * Expects the known issue java-client-stalls-under-bbr. Where the default is BBR, the client
   * should select Reno, as the nodes' listeners do.
   */
  @Test
  void keepsHostDefaultEvenIfThatIsBbr() throws Throwable {
    String hostDefault =
        Files.readAllLines(Path.of("/proc/sys/net/ipv4/tcp_congestion_control")).getFirst();
    try (MockCluster cluster = new MockCluster();
        SkywayClient client = SkywayClient.connect(cluster.createConfig())) {
      var _ = client.getCluster();

      assertThat(listAlgorithms(cluster.createConfig().endpoints().getFirst().getPort()))
          .containsOnly(hostDefault);
    }
  }

  /** Returns the algorithm of each socket of this process that is connected to {@code port}. */
  private static List<String> listAlgorithms(int port) throws Throwable {
    List<String> algorithms = new ArrayList<>();
    try (Arena arena = Arena.ofConfined();
        Stream<Path> paths = Files.list(Path.of("/proc/self/fd"))) {
      for (Path path : paths.toList()) {
        int descriptor = Integer.parseInt(path.getFileName().toString());
        MemorySegment address = arena.allocate(BUFFER_BYTES, Long.BYTES);
        MemorySegment name = arena.allocate(BUFFER_BYTES);
        MemorySegment addressLength = arena.allocateFrom(JAVA_INT, BUFFER_BYTES);
        MemorySegment nameLength = arena.allocateFrom(JAVA_INT, BUFFER_BYTES);
        if ((int) GET_PEER_NAME.invoke(descriptor, address, addressLength) == 0
            && address.get(JAVA_SHORT.withOrder(ByteOrder.BIG_ENDIAN), 2) == (short) port
            && (int)
                    GET_SOCKET_OPTION.invoke(
                        descriptor, IPPROTO_TCP, TCP_CONGESTION, name, nameLength)
                == 0) {
          algorithms.add(name.getString(0));
        }
      }
    }
    return algorithms;
  }

  @SuppressWarnings("restricted") // The JDK's HTTP client exposes no socket.
  private static MethodHandle findFunction(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }
}

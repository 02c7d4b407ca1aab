package com.nightjar.skyway.server.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.slf4j.helpers.NOPLogger.NOP_LOGGER;

import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.server.cluster.CertificateAuthority;
import com.nightjar.skyway.server.cluster.SecurityFiles;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Node 0 reaches node 1 through a {@link PeerProxy}, with mutual TLS. */
@Timeout(90)
final class DatagramTransportTest {
  private static final UUID CLUSTER_ID = new UUID(1, 2);

  @TempDir Path directory;
  private final List<AutoCloseable> resources = new ArrayList<>();
  private final List<PeerAddress> peers = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private PeerProxy proxy;
  private TestNode first;
  private TestNode second;
  private int messageCount;

  @BeforeEach
  void startNodes() throws Exception {
    CertificateAuthority.create(new SecurityFiles(directory), CLUSTER_ID);
    try (var firstPort = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var secondPort = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      peers.add(new PeerAddress("node-0", "127.0.0.1", firstPort.getLocalPort(), 0));
      peers.add(new PeerAddress("node-1", "127.0.0.1", secondPort.getLocalPort(), 0));
      proxy = addResource(new PeerProxy(secondPort.getLocalPort()));
    }
    second = addResource(new TestNode(createConfig(1, 0)));
    peers.set(1, new PeerAddress("node-1", "127.0.0.1", proxy.getPort(), 0));
    first = addResource(new TestNode(createConfig(0, 0)));
    openConnection(first, second);
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @Test
  void encryptsFramesAndRepairsLostDatagrams() throws Exception {
    exchangeUntilDatagramSize(1_452);
    Queue<byte[]> observed = new ConcurrentLinkedQueue<>();
    proxy.datagramFilter =
        bytes -> {
          observed.add(bytes);
          return random.nextInt(20) == 0 ? List.of() : List.of(bytes);
        };

    while (first.listener.getCount(TransportCounter.REPAIR_PACKETS) < 50) {
      exchangeMessages(first, second);
    }

    assertThat(observed)
        .hasSizeGreaterThan(50)
        .noneMatch(bytes -> new String(bytes, ISO_8859_1).contains("message"));
  }

  @Test
  void dropsAndCountsForgedTruncatedAndReplayedDatagrams() throws Exception {
    exchangeUntilDatagramSize(1_452);
    proxy.datagramFilter =
        bytes -> {
          byte[] forged = bytes.clone();
          forged[random.nextInt(forged.length)]++;
          byte[] noise = new byte[random.nextInt(3_000)];
          random.nextBytes(noise);
          return List.of(
              forged, Arrays.copyOf(bytes, random.nextInt(bytes.length)), noise, bytes, bytes);
        };

    while (second.listener.getCount(TransportCounter.REJECTED_DATAGRAMS) < 2_000) {
      exchangeMessages(first, second);
    }

    assertThat(second.messages.poll(100, TimeUnit.MILLISECONDS)).isNull();
    assertThat(second.listener.getCount(TransportCounter.OPENED_CONNECTIONS)).isEqualTo(1);
  }

  @Test
  void losesNoMessageWhileTheMtuShrinksAndUdpIsBlockedAndRestored() throws Exception {
    exchangeUntilDatagramSize(1_452);
    proxy.datagramFilter = bytes -> bytes.length > 1_252 ? List.of() : List.of(bytes);
    exchangeUntilDatagramSize(1_200);
    proxy.datagramFilter = _ -> List.of();
    exchangeUntilDatagramSize(0);
    proxy.datagramFilter = List::of;
    exchangeUntilDatagramSize(1_452);

    assertThat(first.listener.getCount(TransportCounter.OPENED_CONNECTIONS)).isEqualTo(1);
  }

  @Test
  void usesTcpIfAnotherProgramHasTheUdpPort() throws Exception {
    addResource(new DatagramSocket(peers.getFirst().port(), InetAddress.getLoopbackAddress()));

    exchangeUntilDatagramSize(0);

    assertThat(first.listener.getCount(TransportCounter.DROPPED_MESSAGES)).isZero();
  }

  /** The kernel's source address for the proxy at 127.0.0.1 is that address. */
  @Test
  void repliesFromTheSecondaryAddressOfWildcardListener() throws Exception {
    int port = second.port;
    first.close();
    second.close();
    peers.set(1, new PeerAddress("node-1", "0.0.0.0", port, 0));
    second = addResource(new TestNode(createConfig(1, 0)));
    proxy = addResource(new PeerProxy(new InetSocketAddress("127.0.0.2", port)));
    peers.set(1, new PeerAddress("node-1", "127.0.0.1", proxy.getPort(), 0));
    first = addResource(new TestNode(createConfig(0, 0)));
    openConnection(first, second);

    exchangeUntilDatagramSize(1_452);
  }

  @Test
  void reportsBlockedUdpBesideIdleConnection() throws Exception {
    first.close();
    second.close();
    PeerProxy firstProxy = addResource(new PeerProxy(first.port));
    first = addResource(new TestNode(createConfig(0, 0)));
    peers.set(0, new PeerAddress("node-0", "127.0.0.1", firstProxy.getPort(), 0));
    peers.set(1, new PeerAddress("node-1", "127.0.0.1", second.port, 0));
    second = addResource(new TestNode(createConfig(1, 0)));
    // The first node's connection is preferred, and succeeds only after the other has a valid path.
    proxy.acceptance = new CountDownLatch(1);
    first.sendText(MessageCategory.LIVE, 1, "dropped");
    second.sendText(MessageCategory.PROPOSAL, 0, "connect");
    first.takeMessage();
    exchangeUntilDatagramSize(1_452);
    proxy.acceptance.countDown();
    while (first.listener.getCount(TransportCounter.OPENED_CONNECTIONS) < 2) {
      Thread.sleep(10);
    }
    for (int count = 0; count < 20; count++) {
      exchangeMessages(first, second);
      Thread.sleep(10);
    }

    proxy.datagramFilter = _ -> List.of();

    exchangeUntilDatagramSize(0);
  }

  @Test
  void keepsTheIdleConnectionOfDatagramsOpen() throws Exception {
    exchangeUntilDatagramSize(1_452);
    for (int count = 0; count < SilenceDetector.MAX_SILENT_CHECK_COUNT + 3; count++) {
      Thread.sleep(SilenceDetector.CHECK_INTERVAL_MILLIS);
      exchangeMessages(first, second);
    }

    assertThat(first.listener.getCount(TransportCounter.OPENED_CONNECTIONS)).isEqualTo(1);
  }

  @Test
  void reportsRefusalOnlyOnceThePeerHasStopped() throws Exception {
    CompletableFuture<Integer> refusingNode = new CompletableFuture<>();
    second.transport.setRefusalListener(refusingNode::complete);
    exchangeUntilDatagramSize(1_452);
    proxy.datagramFilter = _ -> List.of();
    exchangeMessages(first, second);
    assertThat(refusingNode).isNotDone();

    first.close();
    while (!refusingNode.isDone()) {
      second.sendText(MessageCategory.LIVE, 0, "probe");
      Thread.sleep(10);
    }

    assertThat(refusingNode).isCompletedWithValue(0);
  }

  @Test
  void sharesThePortBetweenGenerations() throws Exception {
    exchangeUntilDatagramSize(1_452);
    TestNode nextFirst = addResource(new TestNode(createConfig(0, 7), first.listener));
    TestNode nextSecond = addResource(new TestNode(createConfig(1, 7), second.listener));
    openConnection(nextFirst, nextSecond);
    Queue<byte[]> observed = new ConcurrentLinkedQueue<>();
    proxy.datagramFilter = bytes -> observed.add(bytes) ? List.of(bytes) : List.of();

    while (observed.size() < 2_000) {
      exchangeMessages(nextFirst, nextSecond);
    }
    while (observed.size() < 4_000) {
      exchangeMessages(first, second);
    }

    assertThat(List.of(first, second, nextFirst, nextSecond))
        .allMatch(node -> node.messages.isEmpty());
  }

  private static void openConnection(TestNode from, TestNode to) throws InterruptedException {
    from.sendText(MessageCategory.PROPOSAL, 1, "connect");
    to.takeMessage();
  }

  private void exchangeUntilDatagramSize(int size) throws InterruptedException {
    while (!first.listener.getDatagramBytesByPeer().equals(Map.of("node-1", size))
        || !second.listener.getDatagramBytesByPeer().equals(Map.of("node-0", size))) {
      exchangeMessages(first, second);
      Thread.sleep(10);
    }
  }

  /** Requires that both nodes receive exactly what the other sends. */
  private void exchangeMessages(TestNode lower, TestNode higher) throws InterruptedException {
    List<String> expected = new ArrayList<>();
    for (MessageCategory category : List.of(MessageCategory.LIVE, MessageCategory.PROPOSAL)) {
      messageCount++;
      expected.add(("message " + messageCount).repeat(1 + messageCount * 97 % 2_000));
      lower.sendText(category, 1, expected.getLast());
      higher.sendText(category, 0, expected.getLast());
    }
    for (TestNode node : List.of(lower, higher)) {
      assertThat(List.of(node.takeMessage().text(), node.takeMessage().text()))
          .containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  private TransportConfig createConfig(int nodeIndex, long transportId) throws Exception {
    SecurityFiles files = new SecurityFiles(directory);
    String name = peers.get(nodeIndex).name();
    if (transportId == 0) {
      CertificateAuthority.load(files).issueNodeCertificate(name, "127.0.0.1");
    }
    return new TransportConfig(
        CLUSTER_ID,
        transportId,
        0,
        nodeIndex,
        1,
        0,
        List.copyOf(peers),
        loadTls(files, name),
        NOP_LOGGER);
  }

  private static PeerTls loadTls(SecurityFiles files, String name) throws IOException {
    return new PeerTls(
        files.getCaCertificate(), files.getNodeCertificate(name), files.getNodeKey(name));
  }

  private <T extends AutoCloseable> T addResource(T resource) {
    resources.add(resource);
    return resource;
  }
}

package com.nightjar.skyway.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.slf4j.helpers.NOPLogger.NOP_LOGGER;

import com.nightjar.skyway.membership.VersionRange;
import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.server.cluster.CertificateAuthority;
import com.nightjar.skyway.server.cluster.SecurityFiles;
import com.nightjar.skyway.server.transport.TestNode.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GenericFutureListener;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(60)
final class PeerTransportTest {
  private static final UUID CLUSTER_ID = new UUID(1, 2);
  private static final VersionRange VERSIONS =
      VersionRange.ofSingle(ClusterVersion.OLDEST.getNumber());

  @TempDir Path directory;
  private final List<PeerAddress> peers = new ArrayList<>();
  private final List<TestNode> nodes = new ArrayList<>();
  private final List<Socket> sockets = new ArrayList<>();

  @BeforeEach
  void allocatePorts() throws IOException {
    try (var first = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var second = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      peers.add(new PeerAddress("node-0", "127.0.0.1", first.getLocalPort(), 0));
      peers.add(new PeerAddress("node-1", "127.0.0.1", second.getLocalPort(), 0));
    }
  }

  @AfterEach
  void stopNodes() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    nodes.forEach(TestNode::close);
  }

  @ParameterizedTest
  @EnumSource(value = MessageCategory.class, mode = EnumSource.Mode.EXCLUDE, names = "LIVE")
  void deliversInOrderOnTheCategoryThreadAndRepliesOverOneConnection(MessageCategory category)
      throws Exception {
    TestNode sender = startNode(0, null);
    TestNode receiver = startNode(1, null);
    for (int index = 0; index < 1_000; index++) {
      sender.sendText(category, 1, "message " + index);
    }
    for (int index = 0; index < 1_000; index++) {
      assertThat(receiver.takeMessage())
          .isEqualTo(new Message(category, 0, "message " + index, true));
    }
    receiver.sendText(category, 0, "reply");
    assertThat(sender.takeMessage().text()).isEqualTo("reply");
    assertThat(receiver.listener.getCount(TransportCounter.OPENED_CONNECTIONS)).isEqualTo(1);
  }

  @Test
  void losesNothingWhenBothSidesConnectAtOnce() throws Exception {
    TestNode first = startNode(0, null);
    TestNode second = startNode(1, null);
    List<String> expected = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      expected.add("message " + index);
      first.sendText(MessageCategory.PROPOSAL, 1, expected.getLast());
      second.sendText(MessageCategory.PROPOSAL, 0, expected.getLast());
    }
    for (TestNode node : nodes) {
      List<String> received = new ArrayList<>();
      while (received.size() < expected.size()) {
        received.add(node.takeMessage().text());
      }
      assertThat(received).containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  @Test
  void deliversLargeMessageOverMutualTls() throws Exception {
    SecurityFiles files = createCertificates("cluster");
    TestNode sender = startNode(0, loadTls(files, files, "node-0"));
    TestNode receiver = startNode(1, loadTls(files, files, "node-1"));
    String text = "x".repeat(8 << 20);
    sender.sendText(MessageCategory.BULK, 1, text);
    assertThat(receiver.takeMessage().text().equals(text)).isTrue();
  }

  @Test
  void reconnectsToRestartedPeer() throws Exception {
    TestNode survivor = startNode(0, null);
    TestNode stopped = startNode(1, null);
    stopped.sendText(MessageCategory.PROPOSAL, 0, "before");
    assertThat(survivor.takeMessage().text()).isEqualTo("before");
    stopped.close();
    TestNode restarted = startNode(1, null);
    do {
      survivor.sendText(MessageCategory.LIVE, 1, "probe");
    } while (restarted.messages.poll(20, TimeUnit.MILLISECONDS) == null);
    restarted.sendText(MessageCategory.PROPOSAL, 0, "after");
    assertThat(survivor.takeMessage().text()).isEqualTo("after");
  }

  @Test
  void dropsMessagesOnceTheSendQueueIsFull() throws Exception {
    TestNode sender = startNode(0, null);
    TestNode receiver = startNode(1, null);
    sender.sendText(MessageCategory.PROPOSAL, 1, "connect");
    receiver.takeMessage();
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    receiver.eventLoops.get(TrafficClass.LIVE).execute(resumption::join);
    String text = "x".repeat(1 << 20);
    for (int index = 0; index < 200; index++) {
      sender.sendText(MessageCategory.PROPOSAL, 1, text);
    }
    waitForCount(sender, TransportCounter.DROPPED_MESSAGES);
    resumption.complete(null);
    assertThat(sender.listener.getCount(TransportCounter.SENT_BYTES)).isLessThan(200L << 20);
  }

  @Test
  void answersLayoutQueryOnlyBetweenVerifiedNodes() throws Exception {
    SecurityFiles files = createCertificates("cluster");
    SecurityFiles foreignFiles = createCertificates("foreign");
    byte[] document = new byte[300_000];
    document[document.length - 1] = 7;
    startNode(1, loadTls(files, files, "node-1"))
        .listener
        .setLayoutSource(kind -> kind == LayoutDocument.FULL ? document : new byte[] {1});
    PeerAddress server = peers.get(1);
    try (PeerListener client = new PeerListener(loadTls(files, files, "node-0"), NOP_LOGGER);
        PeerListener foreignClient =
            new PeerListener(loadTls(files, foreignFiles, "node-0"), NOP_LOGGER)) {
      assertThat(client.queryLayout(server, LayoutDocument.FULL).join()).isEqualTo(document);
      assertThat(client.queryLayout(server, LayoutDocument.SUMMARY).join()).containsExactly(1);
      assertThatThrownBy(foreignClient.queryLayout(server, LayoutDocument.FULL)::join)
          .isInstanceOf(CompletionException.class);
      PeerAddress otherName = new PeerAddress("node-7", server.host(), server.port(), 0);
      assertThatThrownBy(client.queryLayout(otherName, LayoutDocument.FULL)::join)
          .hasCauseInstanceOf(SSLPeerUnverifiedException.class);
    }
  }

  @Test
  void reportsConnectionOfUnknownTransport() throws Exception {
    CountDownLatch reports = new CountDownLatch(1);
    TestNode receiver = startNode(1, null);
    receiver.listener.setUnknownTransportListener(_ -> reports.countDown());
    startNode(new TransportConfig(CLUSTER_ID, 5, 0, 0, 1, 0, peers, null, NOP_LOGGER))
        .sendText(MessageCategory.WORKER, 1, "vote");
    reports.await();
    assertThat(receiver.messages).isEmpty();
  }

  @Test
  void rejectsNodeWithAnotherClusterId() throws Exception {
    assertRejected(
        startNode(new TransportConfig(new UUID(9, 9), 0, 0, 0, 1, 0, peers, null, NOP_LOGGER)),
        startNode(1, null));
  }

  @Test
  void rejectsNodeWithAnotherConfiguration() throws Exception {
    assertRejected(
        startNode(new TransportConfig(CLUSTER_ID, 0, 7, 0, 1, 0, peers, null, NOP_LOGGER)),
        startNode(1, null));
  }

  @Test
  void rejectsCertificateOfAnotherAuthority() throws Exception {
    SecurityFiles files = createCertificates("cluster");
    SecurityFiles foreignFiles = createCertificates("foreign");
    assertRejected(
        startNode(0, loadTls(files, foreignFiles, "node-0")),
        startNode(1, loadTls(files, files, "node-1")));
  }

  @Test
  void rejectsCertificateOfAnotherNode() throws Exception {
    SecurityFiles files = createCertificates("cluster");
    assertRejected(
        startNode(0, loadTls(files, files, "node-1")),
        startNode(1, loadTls(files, files, "node-1")));
  }

  @Test
  void rejectsPlaintextPeerInSecureCluster() throws Exception {
    SecurityFiles files = createCertificates("cluster");
    assertRejected(startNode(0, null), startNode(1, loadTls(files, files, "node-1")));
  }

  @Test
  void closesConnectionOfAnotherProtocol() throws Exception {
    startNode(0, null);
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), peers.getFirst().port())) {
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void namesThePortThatIsInUse() throws Exception {
    startNode(0, null);
    assertThatThrownBy(() -> startNode(0, null))
        .hasMessageContaining("127.0.0.1:" + peers.getFirst().port());
  }

  @Test
  void reportsPeerWhosePortIsClosed() throws Exception {
    TestNode sender = startNode(0, null);
    CompletableFuture<Integer> refusingNode = new CompletableFuture<>();
    sender.transport.setRefusalListener(refusingNode::complete);
    sender.sendText(MessageCategory.LIVE, 1, "probe");
    assertThat(refusingNode.get()).isEqualTo(1);
  }

  @Test
  void namesOwnHostThatDoesNotResolve() {
    peers.set(0, new PeerAddress("node-0", "[no address]", peers.getFirst().port(), 0));
    assertThatThrownBy(() -> startNode(0, null))
        .hasMessageContaining("[no address] does not resolve");
  }

  @Test
  void replacesConnectionThatAcceptsBytesAndReturnsNone() throws Exception {
    TestNode sender = startNode(0, null);
    sendBytes(encodeConnection(9, "last frame of this connection"));
    sender.takeMessage();
    TestNode receiver = startNode(1, null);
    do {
      sender.sendText(MessageCategory.LIVE, 1, "probe");
    } while (receiver.messages.poll(20, TimeUnit.MILLISECONDS) == null);
    assertThat(sender.listener.getCount(TransportCounter.OPENED_CONNECTIONS)).isEqualTo(2);
  }

  @Test
  void closesIdleConnectionOfAnotherTrafficClassWhenOneTimesOut() throws Exception {
    TestNode sender = startNode(0, null);
    byte[] bulkBytes = encodeConnection(9, "bulk");
    ByteBuf preamble = Unpooled.wrappedBuffer(bulkBytes);
    preamble.setBytes(
        0,
        new Preamble(VERSIONS, Preamble.decode(preamble).transportId(), TrafficClass.BULK, false)
            .encode());
    sendBytes(bulkBytes);
    Socket bulk = sockets.getLast();
    sendBytes(encodeConnection(9, "live"));
    sender.takeMessage();
    sender.takeMessage();

    sender.sendText(MessageCategory.LIVE, 1, "probe");

    bulk.setSoTimeout(20_000);
    assertThat(bulk.getInputStream().readAllBytes()).hasSizeGreaterThan(Handshake.BYTES);
  }

  @Test
  void ignoresConnectionThatClosesWhileItMovesBetweenThreads() throws Exception {
    Queue<Callable<?>> deregistrationListeners = new ArrayDeque<>();
    EmbeddedChannel channel =
        new EmbeddedChannel(new PreambleHandler(startNode(0, null).listener)) {
          // Netty only logs a listener's exception, so the test calls the listener itself.
          @Override
          public ChannelFuture deregister() {
            return new DefaultChannelPromise(this) {
              @Override
              public ChannelPromise addListener(
                  GenericFutureListener<? extends Future<? super Void>> listener) {
                deregistrationListeners.add(() -> {
                  listener.operationComplete(null);
                  return this;
                });
                return this;
              }
            };
          }
        };
    channel.writeInbound(Unpooled.wrappedBuffer(encodeConnection(9)));

    channel.close().sync();

    assertThatCode(deregistrationListeners.remove()::call).doesNotThrowAnyException();
  }

  @Test
  void deliversOnlyIntactMessagesOfDamagedConnections() throws Exception {
    TestNode receiver = startNode(0, null);
    SplittableRandom random = new SplittableRandom(1);
    for (int startNonce = 1; startNonce <= 300; startNonce++) {
      byte[] bytes = encodeConnection(startNonce, "intact", "intact");
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
      sendBytes(
          Arrays.copyOf(bytes, random.nextBoolean() ? bytes.length : random.nextInt(bytes.length)));
    }
    sendBytes(encodeConnection(0, "last"));

    for (Message message = receiver.takeMessage();
        !message.text().equals("last");
        message = receiver.takeMessage()) {
      assertThat(message).isEqualTo(new Message(MessageCategory.PROPOSAL, 1, "intact", true));
    }
    waitForCount(receiver, TransportCounter.REJECTED_CONNECTIONS);
  }

  /** Returns all that node 1 sends on a live connection to node 0. */
  private static byte[] encodeConnection(long startNonce, String... texts) {
    List<ByteBuf> parts = new ArrayList<>();
    parts.add(new Preamble(VERSIONS, 0, TrafficClass.LIVE, false).encode());
    parts.add(
        Frames.encodeFrame(
            Frames.CONTROL_TYPE, new Handshake(CLUSTER_ID, 0, 1, 0, 7, startNonce, 0).encode()));
    for (int index = 0; index < texts.length; index++) {
      parts.add(
          Frames.encodeFrame(
              MessageCategory.PROPOSAL.ordinal(), StandardCharsets.UTF_8.encode(texts[index])));
    }
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (ByteBuf part : parts) {
      bytes.writeBytes(ByteBufUtil.getBytes(part));
      part.release();
    }
    return bytes.toByteArray();
  }

  /** Sends {@code bytes} to node 0 on a new connection, which stays open. */
  private void sendBytes(byte[] bytes) throws IOException {
    sockets.add(new Socket(InetAddress.getLoopbackAddress(), peers.getFirst().port()));
    sockets.getLast().getOutputStream().write(bytes);
  }

  private static void assertRejected(TestNode sender, TestNode receiver) throws Exception {
    sender.sendText(MessageCategory.PROPOSAL, 1, "refused");
    waitForCount(receiver, TransportCounter.REJECTED_CONNECTIONS);
    waitForCount(sender, TransportCounter.DROPPED_MESSAGES);
    assertThat(receiver.messages).isEmpty();
  }

  private static void waitForCount(TestNode node, TransportCounter counter) throws Exception {
    while (node.listener.getCount(counter) == 0) {
      Thread.sleep(10);
    }
  }

  private SecurityFiles createCertificates(String directoryName) throws Exception {
    SecurityFiles files = new SecurityFiles(directory.resolve(directoryName));
    CertificateAuthority.create(files, CLUSTER_ID);
    for (PeerAddress peer : peers) {
      CertificateAuthority.load(files).issueNodeCertificate(peer.name(), peer.host());
    }
    return files;
  }

  private static PeerTls loadTls(SecurityFiles trusted, SecurityFiles own, String nodeName)
      throws IOException {
    return new PeerTls(
        trusted.getCaCertificate(), own.getNodeCertificate(nodeName), own.getNodeKey(nodeName));
  }

  private TestNode startNode(int nodeIndex, PeerTls tls) throws IOException {
    return startNode(
        new TransportConfig(
            CLUSTER_ID, 0, 0, nodeIndex, nodes.size() + 1, 0, peers, tls, NOP_LOGGER));
  }

  private TestNode startNode(TransportConfig config) throws IOException {
    nodes.add(new TestNode(config));
    return nodes.getLast();
  }
}

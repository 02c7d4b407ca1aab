package com.nightjar.skyway.server.transport;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.function.Function;

/** Forwards TCP and UDP from one loopback port to a peer port, as a NAT device would. */
final class PeerProxy implements AutoCloseable {
  /** Returns what is forwarded in place of a datagram, in either direction. */
  volatile Function<byte[], List<byte[]>> datagramFilter = List::of;

  /** New connections wait for it. */
  volatile CountDownLatch acceptance = new CountDownLatch(0);

  private final InetSocketAddress target;
  private final ServerSocket tcpSocket = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
  private final DatagramSocket udpSocket = new DatagramSocket(tcpSocket.getLocalSocketAddress());

  PeerProxy(int targetPort) throws IOException {
    this(new InetSocketAddress(InetAddress.getLoopbackAddress(), targetPort));
  }

  PeerProxy(InetSocketAddress target) throws IOException {
    this.target = target;
    startTask(this::acceptConnections);
    startTask(this::forwardDatagrams);
  }

  int getPort() {
    return tcpSocket.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    udpSocket.close();
    tcpSocket.close();
  }

  private Void acceptConnections() throws IOException, InterruptedException {
    while (true) {
      Socket client = tcpSocket.accept();
      acceptance.await();
      Socket server = new Socket(target.getAddress(), target.getPort());
      startTask(() -> copyBytes(client, server));
      startTask(() -> copyBytes(server, client));
    }
  }

  private static long copyBytes(Socket source, Socket destination) throws IOException {
    try (destination) {
      return source.getInputStream().transferTo(destination.getOutputStream());
    }
  }

  private Void forwardDatagrams() throws IOException {
    SocketAddress client = null;
    while (true) {
      DatagramPacket packet = new DatagramPacket(new byte[2_000], 2_000);
      udpSocket.receive(packet);
      boolean isReply = packet.getSocketAddress().equals(target);
      if (!isReply && packet.getPort() == target.getPort()) {
        // Like a stateful firewall, it takes a reply only from the address that it has sent to.
        continue;
      }
      client = isReply ? client : packet.getSocketAddress();
      for (byte[] bytes :
          datagramFilter.apply(Arrays.copyOf(packet.getData(), packet.getLength()))) {
        udpSocket.send(new DatagramPacket(bytes, bytes.length, isReply ? client : target));
      }
    }
  }

  /** The task ends with the exception of its closed socket. */
  private static void startTask(Callable<?> task) {
    Thread.ofPlatform().daemon().start(new FutureTask<>(task));
  }
}

package com.nightjar.skyway.cli.user;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Forwards connections to a loopback port. When cut, it keeps them open and discards their data.
 */
final class TcpProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 512, InetAddress.getLoopbackAddress());
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final Set<Socket> silentSockets = ConcurrentHashMap.newKeySet();
  private final AtomicInteger connectionCount = new AtomicInteger();
  private volatile boolean isCut;

  TcpProxy(int targetPort) throws IOException {
    Thread.startVirtualThread(() -> {
      while (!listener.isClosed()) {
        acceptConnection(targetPort);
      }
    });
  }

  int getPort() {
    return listener.getLocalPort();
  }

  int getConnectionCount() {
    return connectionCount.get();
  }

  /** Silences the present connections for good, as a firewall does that has lost its state. */
  void silenceConnections() {
    silentSockets.addAll(sockets);
  }

  void setCut(boolean isNowCut) {
    isCut = isNowCut;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void acceptConnection(int targetPort) {
    try {
      Socket client = listener.accept();
      connectionCount.incrementAndGet();
      Thread.startVirtualThread(() -> forwardConnection(client, targetPort));
    } catch (IOException _) {
      // The proxy is closed.
    }
  }

  private void forwardConnection(Socket client, int targetPort) {
    try (client;
        Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
      sockets.addAll(List.of(client, server));
      Thread.startVirtualThread(() -> copyBytes(server, client));
      copyBytes(client, server);
    } catch (IOException _) {
      // The target is down, which the client sees as a closed connection.
    }
  }

  private void copyBytes(Socket source, Socket target) {
    byte[] buffer = new byte[1 << 16];
    try (source;
        target) {
      target.setTcpNoDelay(true);
      for (int count = source.getInputStream().read(buffer);
          count >= 0;
          count = source.getInputStream().read(buffer)) {
        if (isCut) {
          silentSockets.addAll(List.of(source, target));
        }
        if (!silentSockets.contains(source)) {
          target.getOutputStream().write(buffer, 0, count);
        }
      }
    } catch (IOException _) {
      // One side has closed the connection.
    }
  }
}

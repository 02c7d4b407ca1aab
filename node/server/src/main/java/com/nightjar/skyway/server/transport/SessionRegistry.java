package com.nightjar.skyway.server.transport;

import java.net.InetSocketAddress;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The {@link DatagramSession}s of all transports that share a peer port. Thread-safe. */
final class SessionRegistry {
  private final Map<Long, DatagramSession> sessionsByConnectionId = new ConcurrentHashMap<>();
  private volatile @Nullable InetSocketAddress localAddress;

  /** Returns null until the TCP port is bound. */
  @Nullable InetSocketAddress getLocalAddress() {
    return localAddress;
  }

  void setLocalAddress(InetSocketAddress address) {
    localAddress = address;
  }

  void addSession(DatagramSession session) {
    sessionsByConnectionId.put(session.getConnectionId(), session);
  }

  void removeSession(DatagramSession session) {
    sessionsByConnectionId.remove(session.getConnectionId());
  }

  @Nullable DatagramSession findSession(long connectionId) {
    return sessionsByConnectionId.get(connectionId);
  }

  /** See {@link PeerListener#getDatagramBytesByPeer}. */
  SortedMap<String, Integer> getDatagramBytesByPeer() {
    SortedMap<String, Integer> sizes = new TreeMap<>();
    for (DatagramSession session : sessionsByConnectionId.values()) {
      int size = session.getReportedDatagramBytes();
      if (size != DatagramSession.UNDETERMINED) {
        sizes.merge(session.getPeerName(), size, Math::min);
      }
    }
    return sizes;
  }
}

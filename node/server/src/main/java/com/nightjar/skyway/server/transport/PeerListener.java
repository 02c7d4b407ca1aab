package com.nightjar.skyway.server.transport;

import com.nightjar.skyway.membership.VersionRange;
import com.nightjar.skyway.model.ClusterVersion;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * A node's peer port. It passes each connection to the transport that its {@link Preamble} names,
 * so the transports of several generations share one port and one certificate. Thread-safe.
 */
public final class PeerListener implements AutoCloseable {
  /** Answers a peer's request without blocking. */
  public interface RequestHandler {
    /** {@code isSender} tests whether the peer's certificate has a name, during the call only. */
    CompletableFuture<byte[]> handleRequest(byte[] request, Predicate<String> isSender);
  }

  private final EventLoop eventLoop =
      new MultiThreadIoEventLoopGroup(
              1, new DefaultThreadFactory("peer-accept", true), EpollIoHandler.newFactory())
          .next();
  private final Map<Long, PeerTransport> transportsById = new ConcurrentHashMap<>();
  private final @Nullable PeerTls tls;
  private final TransportMonitor monitor;
  private final LayoutQuery layoutQuery;
  private final SessionRegistry sessionRegistry = new SessionRegistry();
  private volatile @Nullable Function<LayoutDocument, byte[]> layoutSource;
  private volatile Consumer<byte[]> offerReceiver = _ -> {};
  private final Map<LayoutDocument, RequestHandler> handlersByKind = new ConcurrentHashMap<>();
  private volatile Supplier<VersionRange> versionSource =
      () -> VersionRange.ofSingle(ClusterVersion.OLDEST.getNumber());
  private volatile LongConsumer unknownTransportListener = _ -> {};

  /** {@code tls} is null in an insecure cluster. */
  public PeerListener(@Nullable PeerTls tls, Logger logger) {
    this.tls = tls;
    monitor = new TransportMonitor(logger);
    layoutQuery = new LayoutQuery(eventLoop, tls, monitor, this::getVersions);
  }

  /**
   * Returns a listener with this one's certificate and versions, and only its handler of {@code
   * kind}.
   */
  public PeerListener createPartialListener(LayoutDocument kind) {
    PeerListener listener = new PeerListener(tls, monitor.getLogger());
    listener.setVersionSource(versionSource);
    listener.setRequestHandler(kind, Objects.requireNonNull(handlersByKind.get(kind)));
    return listener;
  }

  /** Sets the answer to a peer's {@link #queryLayout}. Until then it fails. */
  public void setLayoutSource(Function<LayoutDocument, byte[]> source) {
    layoutSource = source;
  }

  /** Sets what receives the document of a peer's {@link #offerLayout}. */
  public void setOfferReceiver(Consumer<byte[]> receiver) {
    offerReceiver = receiver;
  }

  /** Sets what answers a peer's {@link #sendRequest} of {@code kind}. Until then it fails. */
  public void setRequestHandler(LayoutDocument kind, RequestHandler handler) {
    handlersByKind.put(kind, handler);
  }

  /**
   * Sends {@code request} to {@code peer}. It needs no transport, so it works across generations.
   */
  public CompletableFuture<byte[]> sendRequest(
      PeerAddress peer, LayoutDocument kind, byte[] request) {
    return layoutQuery.sendQuery(peer, kind, request);
  }

  /** Sets this node's versions. */
  public void setVersionSource(Supplier<VersionRange> source) {
    versionSource = source;
  }

  /** Sets what receives the id in a connection, not yet authenticated, to no running transport. */
  public void setUnknownTransportListener(LongConsumer listener) {
    unknownTransportListener = listener;
  }

  /** Binds the port. */
  public void startListening(String host, int port) throws IOException {
    InetSocketAddress address = new InetSocketAddress(host, port);
    if (address.isUnresolved()) {
      throw new UnknownHostException(
          "this node's host %s does not resolve; correct the name, or set --listen-address"
              .formatted(host));
    }
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoop)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.RECVBUF_ALLOCATOR, TrafficEndpoint.createReceiveAllocator())
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(new PreambleHandler(PeerListener.this));
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen for peers on %s:%d: %s".formatted(host, port, binding.cause()),
          binding.cause());
    }
    sessionRegistry.setLocalAddress((InetSocketAddress) binding.channel().localAddress());
    monitor
        .getLogger()
        .atInfo()
        .addKeyValue(
            "address", NetUtil.toSocketAddressString(address.getAddress().getHostAddress(), port))
        .log("listening for peers");
  }

  /** Asks {@code peer} for its layouts. It needs no transport, so it works across generations. */
  public CompletableFuture<byte[]> queryLayout(PeerAddress peer, LayoutDocument kind) {
    return layoutQuery.sendQuery(peer, kind, null);
  }

  /** Sends this node's layouts to {@code peer}, which may not know this node. */
  public CompletableFuture<?> offerLayout(PeerAddress peer, byte[] document) {
    return layoutQuery.sendQuery(peer, LayoutDocument.OFFER, document);
  }

  /** Returns the total of {@code counter} over all transports and traffic classes. */
  public long getCount(TransportCounter counter) {
    return monitor.getCounter(counter).sum();
  }

  /**
   * Returns the size of a full datagram to each connected node of the shard group, or 0 if its
   * replication frames use TCP. A node is omitted for the first seconds without a valid path.
   */
  public SortedMap<String, Integer> getDatagramBytesByPeer() {
    return sessionRegistry.getDatagramBytesByPeer();
  }

  /** Closes the port. The connections that a transport has taken stay open. */
  @Override
  public void close() {
    eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  void addTransport(long transportId, PeerTransport transport) {
    transportsById.put(transportId, transport);
  }

  void removeTransport(long transportId) {
    transportsById.remove(transportId);
  }

  @Nullable PeerTransport findTransport(long transportId) {
    PeerTransport transport = transportsById.get(transportId);
    if (transport == null) {
      unknownTransportListener.accept(transportId);
    }
    return transport;
  }

  void answerLayoutQuery(Channel channel, LayoutDocument kind) {
    if (kind == LayoutDocument.OFFER) {
      layoutQuery.receiveOffer(channel, offerReceiver);
    } else if ((kind == LayoutDocument.SUMMARY || kind == LayoutDocument.FULL)
        && layoutSource instanceof Function<LayoutDocument, byte[]> source) {
      layoutQuery.answerQuery(channel, source.apply(kind));
    } else if (handlersByKind.get(kind) instanceof RequestHandler handler) {
      layoutQuery.answerRequest(channel, handler);
    } else {
      var _ = channel.close();
    }
  }

  VersionRange getVersions() {
    return versionSource.get();
  }

  boolean isSecure() {
    return tls != null;
  }

  SessionRegistry getSessionRegistry() {
    return sessionRegistry;
  }

  TransportMonitor getMonitor() {
    return monitor;
  }
}

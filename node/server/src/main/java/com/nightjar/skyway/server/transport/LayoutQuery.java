package com.nightjar.skyway.server.transport;

import com.nightjar.skyway.membership.VersionRange;
import com.nightjar.skyway.replica.MessageCategory;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A connection on which the accepting node sends one document, with its length first, and closes.
 * For an offer that document is empty, and the connecting node then sends its own. A history
 * request likewise follows an empty document, and gets a further one. In a secure cluster both
 * sides present their node certificates.
 */
final class LayoutQuery {

  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int CONNECT_TIMEOUT_MILLIS = 900;

  private final EventLoop eventLoop;
  private final @Nullable PeerTls tls;
  private final TransportMonitor monitor;
  private final Supplier<VersionRange> versions;

  LayoutQuery(
      EventLoop eventLoop,
      @Nullable PeerTls tls,
      TransportMonitor monitor,
      Supplier<VersionRange> versions) {
    this.versions = versions;
    this.eventLoop = eventLoop;
    this.tls = tls;
    this.monitor = monitor;
  }

  CompletableFuture<byte[]> sendQuery(
      PeerAddress peer, LayoutDocument kind, byte @Nullable [] offer) {
    return CompletableFuture.supplyAsync(
            () -> new InetSocketAddress(peer.host(), peer.port()), Thread::startVirtualThread)
        .thenComposeAsync(address -> connectSocket(address, peer.name(), kind, offer), eventLoop);
  }

  /** Answers on {@code channel}, whose preamble has been read. */
  void answerQuery(Channel channel, byte[] document) {
    prepareChannel(channel);
    // TLS holds the write back until it has verified the client's certificate.
    channel.writeAndFlush(encodeDocument(document)).addListener(ChannelFutureListener.CLOSE);
  }

  /** Passes the document on {@code channel}, whose preamble has been read, to {@code receiver}. */
  void receiveOffer(Channel channel, Consumer<byte[]> receiver) {
    receiveDocument(
        channel,
        document -> {
          var _ = channel.close();
          receiver.accept(document);
        });
  }

  private void receiveDocument(Channel channel, Consumer<byte[]> receiver) {
    prepareChannel(
        channel,
        createDecoder(),
        new SimpleChannelInboundHandler<ByteBuf>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, ByteBuf document) {
            receiver.accept(ByteBufUtil.getBytes(document));
          }
        });
    var _ = channel.writeAndFlush(encodeDocument(new byte[0]));
  }

  /** Answers the request on {@code channel}, whose preamble has been read. */
  void answerRequest(Channel channel, PeerListener.RequestHandler handler) {
    receiveDocument(
        channel,
        request -> {
          var _ =
              handler
                  .handleRequest(request, name -> hasPeerName(channel, name))
                  .thenAccept(document ->
                      channel
                          .writeAndFlush(encodeDocument(document))
                          .addListener(ChannelFutureListener.CLOSE))
                  .exceptionally(_ -> {
                    var _ = channel.close();
                    return null;
                  });
        });
  }

  private boolean hasPeerName(Channel channel, String name) {
    try {
      if (tls != null) {
        PeerTls.verifyPeerName(channel.pipeline().get(SslHandler.class), name);
      }
      return true;
    } catch (IOException error) {
      monitor.reportConnectionError(channel, error);
      return false;
    }
  }

  private static ByteBuf encodeDocument(byte[] document) {
    return Unpooled.wrappedBuffer(
        Unpooled.copyInt(document.length), Unpooled.wrappedBuffer(document));
  }

  private static ChannelHandler createDecoder() {
    return new LengthFieldBasedFrameDecoder(
        MessageCategory.MAX_MESSAGE_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
  }

  private void prepareChannel(Channel channel, ChannelHandler... handlers) {
    if (tls != null) {
      channel
          .pipeline()
          .addLast(tls.createHandler(TrafficClass.BULK, false, Thread::startVirtualThread));
    }
    channel
        .pipeline()
        .addLast(handlers)
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
                monitor.reportConnectionError(channel, error);
                var _ = channel.close();
              }
            });
    var _ = eventLoop.schedule(() -> channel.close(), TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  private CompletableFuture<byte[]> connectSocket(
      InetSocketAddress address, String peerName, LayoutDocument kind, byte @Nullable [] offer) {
    if (eventLoop.isShuttingDown()) {
      return CompletableFuture.failedFuture(new ClosedChannelException());
    }
    if (address.isUnresolved()) {
      return CompletableFuture.failedFuture(new UnknownHostException(address.getHostString()));
    }
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    ChannelFuture attempt =
        new Bootstrap()
            .group(eventLoop)
            .channel(EpollSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(new ResponseHandler(peerName, kind, offer, answer))
            .connect(address);
    attempt.addListener(_ -> {
      if (!attempt.isSuccess()) {
        answer.completeExceptionally(attempt.cause());
      }
    });
    return answer
        .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .whenComplete((_, _) -> {
          var _ = attempt.channel().close();
        });
  }

  private final class ResponseHandler extends SimpleChannelInboundHandler<ByteBuf> {
    private final String peerName;
    private final LayoutDocument kind;
    private final byte @Nullable [] offer;
    private final CompletableFuture<byte[]> answer;

    ResponseHandler(
        String peerName,
        LayoutDocument kind,
        byte @Nullable [] offer,
        CompletableFuture<byte[]> answer) {
      this.peerName = peerName;
      this.kind = kind;
      this.offer = offer;
      this.answer = answer;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      var _ =
          context.writeAndFlush(
              new Preamble(versions.get(), kind.getTransportId(), TrafficClass.BULK, tls != null)
                  .encode());
      context.pipeline().addFirst(createDecoder());
      if (tls != null) {
        context
            .pipeline()
            .addFirst(tls.createHandler(TrafficClass.BULK, true, Thread::startVirtualThread));
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf document)
        throws IOException {
      if (tls != null) {
        PeerTls.verifyPeerName(context.pipeline().get(SslHandler.class), peerName);
      }
      byte[] content = ByteBufUtil.getBytes(document);
      if (offer == null || content.length > 0) {
        answer.complete(content);
      } else if (kind != LayoutDocument.OFFER) {
        var _ = context.writeAndFlush(encodeDocument(offer));
      } else {
        context.writeAndFlush(encodeDocument(offer)).addListener(_ -> answer.complete(content));
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      answer.completeExceptionally(new IOException(peerName + " closed the connection"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
      answer.completeExceptionally(error);
    }
  }
}

package com.nightjar.skyway.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.group.ChannelGroup;
import java.net.SocketTimeoutException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Fails a connection that returns nothing for the messages sent on it, as behind a proxy that has
 * stopped forwarding. A receiver without messages of its own returns a keepalive frame, so an
 * unused connection sends no packets. Time is counted in checks, so a local pause counts as one.
 */
final class SilenceDetector extends ChannelDuplexHandler {
  static final long CHECK_INTERVAL_MILLIS = 500;
  static final int MAX_SILENT_CHECK_COUNT = 6;

  private final ChannelGroup peerChannels;
  private long receivedBytes;
  private long checkCountSinceInput;

  /** The threads of other traffic classes read it. */
  private volatile boolean isSilent;

  private boolean hasSentSinceCheck;
  private boolean isInputExpected;
  private int silentCheckCount;

  /** The connection joins {@code peerChannels}, whose silent members its timeout also closes. */
  SilenceDetector(ChannelGroup peerChannels) {
    this.peerChannels = peerChannels;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    peerChannels.add(context.channel());
    Future<?> checks =
        context
            .executor()
            .scheduleWithFixedDelay(
                () -> checkConnection(context),
                CHECK_INTERVAL_MILLIS,
                CHECK_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    context.channel().closeFuture().addListener(_ -> checks.cancel(false));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    receivedBytes += ((ByteBuf) message).readableBytes();
    isInputExpected = false;
    silentCheckCount = 0;
    recordActivity();
    context.fireChannelRead(message);
  }

  /** Keeps the timeout of another connection to the peer from closing this one. */
  void recordActivity() {
    checkCountSinceInput = 0;
    if (isSilent) {
      isSilent = false;
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    hasSentSinceCheck = true;
    receivedBytes = 0;
    isInputExpected = true;
    var _ = context.write(message, promise);
  }

  private void checkConnection(ChannelHandlerContext context) {
    isSilent = ++checkCountSinceInput >= MAX_SILENT_CHECK_COUNT;
    if (isInputExpected && ++silentCheckCount > MAX_SILENT_CHECK_COUNT) {
      context.fireExceptionCaught(
          new SocketTimeoutException(
              "no input for " + MAX_SILENT_CHECK_COUNT * CHECK_INTERVAL_MILLIS + " ms"));
      // Otherwise each idle connection to the peer would cost another timeout at its next use.
      var _ = peerChannels.close(SilenceDetector::isSilent);
    } else if (receivedBytes > Frames.HEADER_BYTES && !hasSentSinceCheck) {
      // A keepalive frame is only a header, and so needs no reply.
      var _ = context.writeAndFlush(Frames.encodeKeepalive(), context.voidPromise());
    }
    // Input that followed the last output is answered at the next check.
    receivedBytes = hasSentSinceCheck ? receivedBytes : 0;
    hasSentSinceCheck = false;
  }

  private static boolean isSilent(Channel channel) {
    SilenceDetector detector = channel.pipeline().get(SilenceDetector.class);
    return detector != null && detector.isSilent;
  }
}

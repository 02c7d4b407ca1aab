package com.nightjar.skyway.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.net.SocketTimeoutException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class SilenceDetectorTest {
  private static final int CHECK_COUNT = 3 * SilenceDetector.MAX_SILENT_CHECK_COUNT;

  private final ChannelGroup peerChannels =
      new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
  private final EmbeddedChannel sender = createChannel();
  private final EmbeddedChannel receiver = createChannel();

  @Test
  void failsConnectionThatDeliversNothing() {
    sendMessage();
    for (int count = 0; count < SilenceDetector.MAX_SILENT_CHECK_COUNT; count++) {
      runCheck(sender);
    }
    assertThatThrownBy(() -> runCheck(sender)).isInstanceOf(SocketTimeoutException.class);
  }

  @Test
  void timeoutClosesOnlySilentConnectionsOfSamePeer() {
    EmbeddedChannel idle = createChannel();
    EmbeddedChannel receiving = createChannel();
    sendMessage();
    for (int count = 0; count < SilenceDetector.MAX_SILENT_CHECK_COUNT; count++) {
      receiving.writeInbound(Frames.encodeKeepalive());
      runCheck(sender);
      runCheck(idle);
      runCheck(receiving);
    }
    EmbeddedChannel replacement = createChannel();
    assertThatThrownBy(() -> runCheck(sender)).isInstanceOf(SocketTimeoutException.class);
    assertThat(idle.isOpen()).isFalse();
    assertThat(receiving.isOpen()).isTrue();
    assertThat(replacement.isOpen()).isTrue();
  }

  @Test
  void keepsOneWayConnectionAndSendsNothingOnceItIsUnused() {
    for (int count = 0; count < CHECK_COUNT; count++) {
      sendMessage();
      assertThat(exchangeFrames()).isEqualTo(2);
    }
    for (int count = 0; count < CHECK_COUNT; count++) {
      assertThat(exchangeFrames()).isZero();
    }
  }

  @Test
  void answersLastMessageThatFollowsOwnOutput() {
    receiver.writeOutbound(Unpooled.wrappedBuffer(new byte[Frames.HEADER_BYTES + 1]));
    transferFrames(receiver, sender);
    sendMessage();
    int frameCount = 0;
    for (int count = 0; count < CHECK_COUNT; count++) {
      frameCount += exchangeFrames();
    }
    assertThat(frameCount).isEqualTo(2);
  }

  private void sendMessage() {
    sender.writeOutbound(Unpooled.wrappedBuffer(new byte[Frames.HEADER_BYTES + 1]));
  }

  private int exchangeFrames() {
    int frameCount = transferFrames(sender, receiver);
    runCheck(receiver);
    frameCount += transferFrames(receiver, sender);
    runCheck(sender);
    return frameCount;
  }

  private static int transferFrames(EmbeddedChannel source, EmbeddedChannel target) {
    int frameCount = source.outboundMessages().size();
    for (int count = 0; count < frameCount; count++) {
      target.writeInbound(source.<Object>readOutbound());
    }
    return frameCount;
  }

  private static void runCheck(EmbeddedChannel channel) {
    channel.advanceTimeBy(SilenceDetector.CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    channel.runScheduledPendingTasks();
    channel.checkException();
  }

  private EmbeddedChannel createChannel() {
    EmbeddedChannel channel = new EmbeddedChannel(DefaultChannelId.newInstance());
    channel.freezeTime();
    channel.pipeline().addLast(new SilenceDetector(peerChannels));
    return channel;
  }
}

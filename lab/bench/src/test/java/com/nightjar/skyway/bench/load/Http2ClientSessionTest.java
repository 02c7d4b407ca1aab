package com.nightjar.skyway.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Plays the node, which permits two streams. */
final class Http2ClientSessionTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final Http2ClientSession session = new Http2ClientSession(channel, "node", () -> {});
  private final List<String> answers = new ArrayList<>();

  @BeforeEach
  void exchangeSettings() {
    assertThat(session.canOpenStream()).isFalse();
    receiveFrame(
        Http2FrameTypes.SETTINGS,
        0,
        0,
        Unpooled.buffer().writeChar(Http2CodecUtil.SETTINGS_MAX_CONCURRENT_STREAMS).writeInt(2));
    channel.runPendingTasks();
    channel.releaseOutbound();
  }

  @AfterEach
  void closeChannel() {
    channel.finishAndReleaseAll();
  }

  @Test
  void sendsBodyWithinBothWindows() {
    startAttempt(100_000);
    assertThat(countSentBodyBytes()).isEqualTo(65_535);
    assertThat(session.canOpenStream()).isFalse();

    receiveFrame(Http2FrameTypes.WINDOW_UPDATE, 0, 0, Unpooled.copyInt(100_000));
    assertThat(countSentBodyBytes()).isZero();
    receiveFrame(Http2FrameTypes.WINDOW_UPDATE, 0, 1, Unpooled.copyInt(40_000));

    assertThat(countSentBodyBytes()).isEqualTo(34_465);
    assertThat(session.canOpenStream()).isTrue();
  }

  @Test
  void freesStreamOfAbandonedAttempt() {
    HttpAttempt first = startAttempt(1);
    startAttempt(1);
    assertThat(session.canOpenStream()).isFalse();

    first.failAttempt("late");
    receiveAnswer(1);

    assertThat(session.canOpenStream()).isTrue();
    assertThat(answers).containsExactly("-1 late");
  }

  @Test
  void finishesEarlierStreamsAfterGoAwayAndCloses() {
    startAttempt(1);
    startAttempt(1);

    receiveFrame(Http2FrameTypes.GO_AWAY, 0, 0, Unpooled.copyInt(1, 0));
    assertThat(session.canOpenStream()).isFalse();
    assertThat(channel.isOpen()).isTrue();
    receiveAnswer(1);

    assertThat(answers).containsExactly("-1 the node sent GOAWAY", "200 ab");
    assertThat(channel.isOpen()).isFalse();
  }

  private HttpAttempt startAttempt(int bodyBytes) {
    HttpAttempt attempt =
        new HttpAttempt(
            new AttemptTimeouts(1),
            new PostRequest("/", List.of(), new byte[bodyBytes]),
            (status, body, _) ->
                answers.add(status + " " + new String(body, StandardCharsets.UTF_8)));
    session.startAttempt(attempt);
    return attempt;
  }

  private void receiveAnswer(int streamId) {
    ByteBuf status200 = Unpooled.buffer().writeByte(0x88);
    receiveFrame(Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, streamId, status200);
    receiveFrame(Http2FrameTypes.DATA, 0, streamId, Unpooled.buffer().writeByte('a'));
    receiveFrame(
        Http2FrameTypes.DATA, Http2Flags.END_STREAM, streamId, Unpooled.buffer().writeByte('b'));
  }

  private void receiveFrame(byte type, int flags, int streamId, ByteBuf payload) {
    channel.writeInbound(
        Unpooled.buffer()
            .writeMedium(payload.readableBytes())
            .writeByte(type)
            .writeByte(flags)
            .writeInt(streamId)
            .writeBytes(payload));
  }

  private int countSentBodyBytes() {
    channel.runPendingTasks();
    int byteCount = 0;
    for (ByteBuf frames = channel.readOutbound(); frames != null; frames = channel.readOutbound()) {
      while (frames.isReadable()) {
        int length = frames.readMedium();
        byteCount += frames.readByte() == Http2FrameTypes.DATA ? length : 0;
        frames.skipBytes(1 + Integer.BYTES + length);
      }
      frames.release();
    }
    return byteCount;
  }
}

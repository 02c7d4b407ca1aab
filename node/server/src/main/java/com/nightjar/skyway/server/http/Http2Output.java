package com.nightjar.skyway.server.http;

import com.nightjar.skyway.server.service.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.concurrent.Future;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Collects a connection's frames in one buffer, which a later task sends, so that a batch of
 * verdicts shares one promise, TLS record and system call. It is confined to the event loop.
 */
final class Http2Output {
  private static final int INITIAL_BATCH_BYTES = 4 << 10;

  /**
   * Only DATA waits for the socket. This bounds the other frames to a client that does not read.
   */
  private static final int MAX_UNSENT_BYTES = 2 << 20;

  private final ChannelHandlerContext context;
  private final Runnable batchListener;

  /** Lengths and request ids rarely repeat, and would evict the other entries of the table. */
  private final DefaultHttp2HeadersEncoder encoder =
      new DefaultHttp2HeadersEncoder((name, _) ->
          HttpHeaderNames.CONTENT_LENGTH.contentEquals(name)
              || RequestLog.REQUEST_ID_HEADER.contentEquals(name));

  private @Nullable ByteBuf batch;
  private @Nullable ChannelPromise batchPromise;
  private int batchEndCount;
  private int unsentEndCount;

  /**
   * {@code batchListener} runs after each batch. A batch that made {@link #isWritable} false causes
   * no writability event if the socket takes enough of it at once.
   */
  Http2Output(ChannelHandlerContext context, Runnable batchListener) {
    this.context = context;
    this.batchListener = batchListener;
  }

  void setHeaderTableBytes(long byteCount) throws Http2Exception {
    encoder.maxHeaderTableSize(Math.min(byteCount, Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE));
  }

  /** Returns how many streams end in batches that the socket has not wholly taken. */
  int getUnsentEndCount() {
    return unsentEndCount;
  }

  boolean isWritable() {
    return context.channel().bytesBeforeUnwritable() > (batch == null ? 0 : batch.readableBytes());
  }

  /** Returns a future that completes when the socket has taken every frame so far. */
  Future<Void> getWriteFuture() {
    openBatch();
    return Objects.requireNonNull(batchPromise);
  }

  /** {@code headers} must fit in one frame. */
  void writeHeaders(int streamId, Http2Headers headers, boolean isLast) {
    int flags = Http2Flags.END_HEADERS | (isLast ? Http2Flags.END_STREAM : 0);
    ByteBuf buffer = startFrame(Http2FrameTypes.HEADERS, flags, streamId, 0);
    batchEndCount += isLast ? 1 : 0;
    int blockIndex = buffer.writerIndex();
    try {
      encoder.encodeHeaders(streamId, headers, buffer);
    } catch (Http2Exception exception) {
      context.fireExceptionCaught(exception);
    }
    buffer.setMedium(
        blockIndex - Http2CodecUtil.FRAME_HEADER_LENGTH, buffer.writerIndex() - blockIndex);
  }

  /** Consumes {@code byteCount} bytes of {@code content}. */
  void writeData(int streamId, ByteBuf content, int byteCount, boolean isLast) {
    batchEndCount += isLast ? 1 : 0;
    startFrame(Http2FrameTypes.DATA, isLast ? Http2Flags.END_STREAM : 0, streamId, byteCount)
        .writeBytes(content, byteCount);
  }

  void writeReset(int streamId, Http2Error error) {
    startFrame(Http2FrameTypes.RST_STREAM, 0, streamId, Integer.BYTES).writeInt((int) error.code());
  }

  void writeWindowUpdate(int streamId, int byteCount) {
    startFrame(Http2FrameTypes.WINDOW_UPDATE, 0, streamId, Integer.BYTES).writeInt(byteCount);
  }

  void writeSettings(Http2Settings settings) {
    ByteBuf buffer =
        startFrame(
            Http2FrameTypes.SETTINGS, 0, 0, settings.size() * Http2CodecUtil.SETTING_ENTRY_LENGTH);
    settings.forEach((key, value) -> buffer.writeChar(key).writeInt(value.intValue()));
  }

  void acknowledgeSettings() {
    startFrame(Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0, 0);
  }

  void acknowledgePing(long data) {
    startFrame(Http2FrameTypes.PING, Http2Flags.ACK, 0, Long.BYTES).writeLong(data);
  }

  void writeGoAway(int lastStreamId, Http2Error error, String message) {
    byte[] text = message.getBytes(StandardCharsets.UTF_8);
    startFrame(Http2FrameTypes.GO_AWAY, 0, 0, 2 * Integer.BYTES + text.length)
        .writeInt(lastStreamId)
        .writeInt((int) error.code())
        .writeBytes(text);
    sendBatch();
  }

  private ByteBuf startFrame(byte type, int flags, int streamId, int payloadBytes) {
    return openBatch()
        .writeInt(payloadBytes << Byte.SIZE | type)
        .writeByte(flags)
        .writeInt(streamId);
  }

  private ByteBuf openBatch() {
    if (batch == null) {
      context.executor().execute(this::sendBatch);
      batchPromise = context.newPromise();
      batch = context.alloc().directBuffer(INITIAL_BATCH_BYTES);
    }
    return batch;
  }

  private void sendBatch() {
    ByteBuf frames = batch;
    if (frames == null) {
      return;
    }
    batch = null;
    int endCount = batchEndCount;
    batchEndCount = 0;
    unsentEndCount += endCount;
    context.writeAndFlush(frames, batchPromise).addListener(_ -> unsentEndCount -= endCount);
    if (context.channel().isActive()
        && context.channel().bytesBeforeWritable() > MAX_UNSENT_BYTES) {
      Sockets.closeSocket(context.channel());
    } else {
      batchListener.run();
    }
  }
}

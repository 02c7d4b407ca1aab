package com.nightjar.skyway.server.http;

import com.nightjar.skyway.server.service.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.concurrent.Future;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Collects a connection's frames in one buffer, which a later task sends, so that a batch of
 * verdicts shares one promise, TLS record and system call. It is confined to the event loop.
 */
final class Http2Output {
  private static final int MIN_BATCH_BYTES = 4 << 10;
  private static final int MAX_INITIAL_BATCH_BYTES = 32 << 10;

  /**
   * Only DATA waits for the socket. This bounds the other frames to a client that does not read.
   */
  private static final int MAX_UNSENT_BYTES = 2 << 20;

  private final ChannelHandlerContext context;
  private final Runnable batchListener;

  private final HpackEncoder encoder = new HpackEncoder();

  private List<Runnable> batchActions = new ArrayList<>();
  private @Nullable ByteBuf batch;
  private @Nullable ChannelPromise batchPromise;
  private int lastBatchBytes;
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

  void setHeaderTableBytes(long byteCount) {
    encoder.setMaxTableBytes(byteCount);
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

  /** Runs {@code action} once the socket has been offered every frame so far. */
  void runAfterBatch(Runnable action) {
    openBatch();
    batchActions.add(action);
  }

  /** Writes {@code status}, and the headers of {@code response}, which must fit in one frame. */
  void writeHeaders(int streamId, int status, @Nullable Response response, boolean isLast) {
    int flags = Http2Flags.END_HEADERS | (isLast ? Http2Flags.END_STREAM : 0);
    ByteBuf buffer = startFrame(Http2FrameTypes.HEADERS, flags, streamId, 0);
    batchEndCount += isLast ? 1 : 0;
    int blockIndex = buffer.writerIndex();
    encoder.writeStatus(status, buffer);
    if (response != null) {
      encoder.writeHeaders(response, buffer);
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
      batch =
          context
              .alloc()
              .directBuffer(
                  Math.clamp(2L * lastBatchBytes, MIN_BATCH_BYTES, MAX_INITIAL_BATCH_BYTES));
    }
    return batch;
  }

  private void sendBatch() {
    ByteBuf frames = batch;
    if (frames == null) {
      return;
    }
    batch = null;
    lastBatchBytes = frames.readableBytes();
    // The write's listeners and these actions may open or even send the next batch.
    List<Runnable> actions = batchActions;
    batchActions = new ArrayList<>(actions.size());
    int endCount = batchEndCount;
    batchEndCount = 0;
    unsentEndCount += endCount;
    context.writeAndFlush(frames, batchPromise).addListener(_ -> unsentEndCount -= endCount);
    actions.forEach(Runnable::run);
    if (context.channel().isActive()
        && context.channel().bytesBeforeWritable() > MAX_UNSENT_BYTES) {
      Sockets.closeSocket(context.channel());
    } else {
      batchListener.run();
    }
  }
}

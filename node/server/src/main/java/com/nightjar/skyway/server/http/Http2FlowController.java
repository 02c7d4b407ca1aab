package com.nightjar.skyway.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import io.netty.util.concurrent.PromiseNotifier;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Sends response bodies within the client's windows and the socket's buffer. Streams that have to
 * wait take turns, one frame each. It is confined to the event loop.
 */
final class Http2FlowController {
  private record PendingWrite(ByteBuf content, boolean isLast, Promise<Void> promise) {}

  private final ChannelHandlerContext context;
  private final Http2Output output;

  /**
   * The streams that wait for the connection's window or the socket, but not for their own window.
   */
  private final SequencedSet<StreamWindow> readyStreams = new LinkedHashSet<>();

  private long connectionWindowBytes = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
  private int initialWindowBytes = Http2CodecUtil.DEFAULT_WINDOW_SIZE;

  Http2FlowController(ChannelHandlerContext context, Http2Output output) {
    this.context = context;
    this.output = output;
  }

  StreamWindow createWindow(int streamId) {
    return new StreamWindow(streamId);
  }

  /** Returns the change, which the caller must add to the window of each open stream. */
  int setInitialWindow(int byteCount) {
    int change = byteCount - initialWindowBytes;
    initialWindowBytes = byteCount;
    return change;
  }

  void addConnectionBytes(int byteCount) throws Http2Exception {
    connectionWindowBytes += byteCount;
    requireValidWindow(Http2CodecUtil.CONNECTION_STREAM_ID, connectionWindowBytes);
  }

  void sendPendingFrames() {
    while (!readyStreams.isEmpty() && connectionWindowBytes > 0 && output.isWritable()) {
      readyStreams.removeFirst().sendPendingFrame();
    }
  }

  private static void requireValidWindow(int streamId, long byteCount) throws Http2Exception {
    if (byteCount > Integer.MAX_VALUE) {
      throw Http2Exception.streamError(
          streamId, Http2Error.FLOW_CONTROL_ERROR, "the window of %d bytes overflows", byteCount);
    }
  }

  /** The sending side of one stream. */
  final class StreamWindow {
    private final int streamId;
    private long windowBytes = initialWindowBytes;
    private @Nullable PendingWrite pendingWrite;

    private StreamWindow(int streamId) {
      this.streamId = streamId;
    }

    void addBytes(int byteCount) throws Http2Exception {
      windowBytes += byteCount;
      requireValidWindow(streamId, windowBytes);
      enqueueIfReady();
    }

    /** Takes ownership of {@code content}. The previous write must have completed. */
    Future<Void> writeData(ByteBuf content, boolean isLast) {
      if (sendFrame(content, isLast)) {
        return output.getWriteFuture();
      }
      Promise<Void> promise = context.newPromise();
      pendingWrite = new PendingWrite(content, isLast, promise);
      enqueueIfReady();
      sendPendingFrames();
      return promise;
    }

    /** Discards the unsent content, whose future never completes. */
    void discardData() {
      if (pendingWrite != null) {
        pendingWrite.content().release();
        pendingWrite = null;
        readyStreams.remove(this);
      }
    }

    private void enqueueIfReady() {
      if (pendingWrite != null && windowBytes > 0) {
        readyStreams.add(this);
      }
    }

    private void sendPendingFrame() {
      if (pendingWrite instanceof PendingWrite write
          && sendFrame(write.content(), write.isLast())) {
        pendingWrite = null;
        var _ = PromiseNotifier.cascade(output.getWriteFuture(), write.promise());
      }
      enqueueIfReady();
    }

    /** Sends at most one frame, and returns whether that has finished {@code content}. */
    private boolean sendFrame(ByteBuf content, boolean isLast) {
      int availableBytes =
          output.isWritable()
              ? Math.clamp(
                  Math.min(windowBytes, connectionWindowBytes),
                  0,
                  Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE)
              : 0;
      int byteCount = Math.min(content.readableBytes(), availableBytes);
      boolean isComplete = byteCount == content.readableBytes();
      if (byteCount > 0 || (isComplete && isLast)) {
        windowBytes -= byteCount;
        connectionWindowBytes -= byteCount;
        output.writeData(streamId, content, byteCount, isComplete && isLast);
      }
      if (isComplete) {
        content.release();
      }
      return isComplete;
    }
  }
}

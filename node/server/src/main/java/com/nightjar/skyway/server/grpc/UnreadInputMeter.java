package com.nightjar.skyway.server.grpc;

import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.limits.BufferBudget;
import com.nightjar.skyway.server.service.Sockets;
import io.netty.channel.Channel;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Stream;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Charges the messages that a connection's calls have not requested, of which the library buffers a
 * flow-control window for each stream. Only unreserved windows are charged, and past the quota it
 * closes the connection. It also enlarges the windows of busy streams. It is confined to the
 * channel's event loop.
 */
final class UnreadInputMeter {
  /** HTTP/2's default, so that the full windows of thousands of streams fit the budget. */
  static final int INITIAL_WINDOW_BYTES = Http2CodecUtil.DEFAULT_WINDOW_SIZE;

  private static final int WINDOW_EXTENSION_BYTES = (1 << 20) - INITIAL_WINDOW_BYTES;

  /** The library refills this window on receipt, so it holds no memory. */
  private static final int CONNECTION_WINDOW_BYTES = 8 << 20;

  /** The input between two measurements, and the amount that is not charged. */
  private static final int INTERVAL_BYTES = 128 << 10;

  private final Channel channel;
  private final BufferBudget budget;
  private final BufferBudget.Lease lease;
  private final Map<Http2Stream, Runnable> releaseByEnlargedStream = new HashMap<>();
  private String account = BufferBudget.UNVERIFIED_ACCOUNT;
  private int reservedWindowCount;
  private int unmeasuredBytes;
  private boolean isMeasurementScheduled;

  UnreadInputMeter(Channel channel, BufferBudget budget) {
    this.channel = channel;
    this.budget = budget;
    lease = budget.createLease();
    channel
        .closeFuture()
        .addListener(_ -> {
          lease.close();
          releaseExtensions();
        });
  }

  void setAccount(String newAccount) {
    if (account.equals(BufferBudget.UNVERIFIED_ACCOUNT)
        && findHandler() instanceof Http2ConnectionHandler handler) {
      enlargeWindow(
          handler,
          handler.connection().connectionStream(),
          CONNECTION_WINDOW_BYTES - INITIAL_WINDOW_BYTES);
    }
    account = newAccount;
  }

  void addReservedWindows(int count) {
    reservedWindowCount += count;
  }

  void recordInput(int byteCount) {
    unmeasuredBytes += byteCount;
    if (unmeasuredBytes >= INTERVAL_BYTES) {
      chargeInput();
    }
  }

  private void chargeInput() {
    unmeasuredBytes = 0;
    lease.releaseBytes();
    releaseExtensions();
    Http2ConnectionHandler handler = findHandler();
    if (handler == null || !channel.isOpen()) {
      return;
    }
    try {
      long byteCount =
          countUnreadBytes(handler)
              - (long) reservedWindowCount * INITIAL_WINDOW_BYTES
              - (long) releaseByEnlargedStream.size() * WINDOW_EXTENSION_BYTES;
      if (byteCount > INTERVAL_BYTES) {
        lease.reserveRequest(account, byteCount);
      }
      if (!account.equals(BufferBudget.UNVERIFIED_ACCOUNT)) {
        handler.connection().forEachActiveStream(stream -> tryEnlargeStream(handler, stream));
      }
      if (byteCount > INTERVAL_BYTES || !releaseByEnlargedStream.isEmpty()) {
        scheduleMeasurement();
      }
    } catch (RequestException | Http2Exception _) {
      Sockets.closeSocket(channel);
    }
  }

  /** Returns false once the budget allows no further extension. */
  private boolean tryEnlargeStream(Http2ConnectionHandler handler, Http2Stream stream) {
    if (stream.state() != Http2Stream.State.OPEN || releaseByEnlargedStream.containsKey(stream)) {
      return true;
    }
    Runnable release = budget.tryReserveWindowExtension(account, WINDOW_EXTENSION_BYTES);
    if (release != null) {
      releaseByEnlargedStream.put(stream, release);
      enlargeWindow(handler, stream, WINDOW_EXTENSION_BYTES);
    }
    return release != null;
  }

  private void enlargeWindow(Http2ConnectionHandler handler, Http2Stream stream, int byteCount) {
    try {
      handler.decoder().flowController().incrementWindowSize(stream, byteCount);
      channel.eventLoop().execute(channel::flush);
    } catch (Http2Exception _) {
      Sockets.closeSocket(channel);
    }
  }

  private void releaseExtensions() {
    releaseByEnlargedStream
        .entrySet()
        .removeIf(entry -> {
          boolean isClosed =
              !channel.isOpen() || entry.getKey().state() == Http2Stream.State.CLOSED;
          if (isClosed) {
            entry.getValue().run();
          }
          return isClosed;
        });
  }

  private @Nullable Http2ConnectionHandler findHandler() {
    return channel.pipeline().get(Http2ConnectionHandler.class);
  }

  /** The calls may take their messages although no more input arrives. */
  private void scheduleMeasurement() {
    if (!isMeasurementScheduled) {
      isMeasurementScheduled = true;
      var _ =
          channel
              .eventLoop()
              .schedule(
                  () -> {
                    isMeasurementScheduled = false;
                    chargeInput();
                  },
                  1,
                  TimeUnit.SECONDS);
    }
  }

  private long countUnreadBytes(Http2ConnectionHandler handler) throws Http2Exception {
    long[] byteCount = {0};
    handler
        .connection()
        .forEachActiveStream(stream -> {
          // The library discards the input of a call that has ended.
          if (stream.state().localSideOpen()) {
            byteCount[0] += handler.decoder().flowController().unconsumedBytes(stream);
          }
          return true;
        });
    return byteCount[0];
  }
}

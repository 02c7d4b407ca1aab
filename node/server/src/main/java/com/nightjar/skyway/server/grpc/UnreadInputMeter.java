package com.nightjar.skyway.server.grpc;

import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.service.BufferBudget;
import com.nightjar.skyway.server.service.Sockets;
import io.netty.channel.Channel;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import java.util.concurrent.TimeUnit;

/**
 * Charges the messages that a connection's calls have not requested, of which the library buffers a
 * flow-control window for each stream. Past the quota it closes the connection. It is confined to
 * the channel's event loop.
 */
final class UnreadInputMeter {
  /** The input between two measurements, and the amount that is not charged. */
  private static final int INTERVAL_BYTES = 128 << 10;

  private final Channel channel;
  private final BufferBudget.Lease lease;
  private String account = BufferBudget.TOKENLESS_ACCOUNT;
  private int unmeasuredBytes;
  private boolean isMeasurementScheduled;

  UnreadInputMeter(Channel channel, BufferBudget.Lease lease) {
    this.channel = channel;
    this.lease = lease;
    channel.closeFuture().addListener(_ -> lease.close());
  }

  void setAccount(String newAccount) {
    account = newAccount;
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
    try {
      long byteCount = countUnreadBytes();
      if (byteCount > INTERVAL_BYTES) {
        lease.reserveRequest(account, byteCount);
        scheduleMeasurement();
      }
    } catch (RequestException | Http2Exception _) {
      Sockets.closeSocket(channel);
    }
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

  private long countUnreadBytes() throws Http2Exception {
    Http2ConnectionHandler handler = channel.pipeline().get(Http2ConnectionHandler.class);
    long[] byteCount = {0};
    if (handler != null) {
      handler
          .connection()
          .forEachActiveStream(stream -> {
            byteCount[0] += handler.decoder().flowController().unconsumedBytes(stream);
            return true;
          });
    }
    return byteCount[0];
  }
}

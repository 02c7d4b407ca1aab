package com.nightjar.skyway.server.transport;

import io.netty.channel.Channel;
import io.netty.handler.codec.DecoderException;
import io.netty.util.AttributeKey;
import java.net.ProtocolException;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;

/** The counters and the error log that all transports of a node share. Thread-safe. */
final class TransportMonitor {
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final AttributeKey<String> FAILURE_REASON = AttributeKey.valueOf("failureReason");

  private final Logger logger;
  private final Map<TransportCounter, LongAdder> counters = new EnumMap<>(TransportCounter.class);
  private final AtomicLong nextWarningNanos = new AtomicLong(System.nanoTime());

  TransportMonitor(Logger logger) {
    this.logger = logger;
    for (TransportCounter counter : TransportCounter.values()) {
      counters.put(counter, new LongAdder());
    }
  }

  Logger getLogger() {
    return logger;
  }

  LongAdder getCounter(TransportCounter counter) {
    return Objects.requireNonNull(counters.get(counter));
  }

  static String getCloseReason(Channel channel) {
    return Objects.requireNonNullElse(
        channel.attr(FAILURE_REASON).get(), "the peer closed the connection; see its log");
  }

  /** Logs a protocol violation at a limited rate. Network errors are expected and not logged. */
  void reportConnectionError(Channel channel, Throwable error) {
    channel.attr(FAILURE_REASON).set(describeError(error));
    if (!(error instanceof DecoderException
        || error instanceof ProtocolException
        || error instanceof SSLException)) {
      logger.debug("peer connection failed", error);
      return;
    }
    getCounter(TransportCounter.REJECTED_CONNECTIONS).increment();
    long now = System.nanoTime();
    long next = nextWarningNanos.get();
    if (now - next >= 0 && nextWarningNanos.compareAndSet(next, now + WARNING_INTERVAL_NANOS)) {
      logger
          .atWarn()
          .addKeyValue("address", channel.remoteAddress())
          .addKeyValue("reason", describeError(error))
          .log("rejected a peer connection");
    }
  }

  /** BoringSSL's own message for an untrusted certificate is "General OpenSslEngine problem". */
  private static String describeError(Throwable error) {
    boolean isTls = error instanceof SSLException;
    Throwable root = error;
    while (root.getCause() != null) {
      root = root.getCause();
      isTls |= root instanceof SSLException;
    }
    return (isTls ? "TLS failed, check both nodes' certificates: " : "") + root.getMessage();
  }
}

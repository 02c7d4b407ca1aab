package com.nightjar.skyway.bench.load;

import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's HTTP/2 connection to one node. The requests of one tick share a packet, and so
 * do the answers of one batch of verdicts.
 */
final class MultiplexedConnection implements NodeTransport {
  private final NodeConnector connector;
  private final Deque<HttpAttempt> waitingAttempts = new ArrayDeque<>();
  private @Nullable Http2ClientSession session;
  private boolean isConnecting;

  MultiplexedConnection(NodeConnector connector) {
    this.connector = connector;
  }

  @Override
  public void openConnection() {
    if (!isConnecting && session == null) {
      isConnecting = true;
      connector.connectChannel(this::finishConnecting);
    }
  }

  @Override
  public void sendAttempt(HttpAttempt attempt) {
    waitingAttempts.addLast(attempt);
    dispatchAttempts();
  }

  private void dispatchAttempts() {
    while (!waitingAttempts.isEmpty()) {
      if (waitingAttempts.getFirst().isComplete()) {
        waitingAttempts.removeFirst();
      } else if (session != null && session.canOpenStream()) {
        session.startAttempt(waitingAttempts.removeFirst());
      } else if (session != null && session.hasGoAway()) {
        HttpAttempt.failAttempts(waitingAttempts, "the node sent GOAWAY");
      } else {
        openConnection();
        return;
      }
    }
  }

  private void finishConnecting(Channel channel, Future<?> result) {
    isConnecting = false;
    if (result.isSuccess()) {
      session = new Http2ClientSession(channel, connector.getAuthority(), this::dispatchAttempts);
      var _ = channel.closeFuture().addListener(_ -> handleClose());
    } else {
      HttpAttempt.failAttempts(waitingAttempts, result.cause().toString());
    }
  }

  private void handleClose() {
    Http2ClientSession closed = Objects.requireNonNull(session);
    session = null;
    HttpAttempt.failAttempts(waitingAttempts, "the node closed the connection");
    closed.failStreams("the node closed the connection");
  }
}

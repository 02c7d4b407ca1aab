package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.server.http.ApiServer;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** A node's {@link ApiServer}, which a layout change can close and open again. */
final class NodeApi {
  /** Exceeds a submission's default wait, after which the node answers it in any case. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(15);

  /** For the requests that arrived before the last GOAWAY. */
  private static final Duration FINAL_DRAIN_TIMEOUT = Duration.ofSeconds(1);

  /** Covers the requests that distant clients sent before they received the first GOAWAY. */
  private static final Duration CLIENT_ROUND_TRIP = Duration.ofMillis(500);

  /** Binds the ports. */
  interface ServerFactory {
    ApiServer startServer() throws IOException;
  }

  /** What happens between the first and the last GOAWAY. */
  interface DrainStep {
    void runStep() throws InterruptedException;
  }

  private final Logger logger;
  private @Nullable ServerFactory factory;
  private volatile @Nullable ApiServer server;

  NodeApi(Logger logger) {
    this.logger = logger;
  }

  synchronized void startServer(ServerFactory serverFactory) throws IOException {
    factory = serverFactory;
    server = serverFactory.startServer();
  }

  /** Has no effect before {@link #startServer} or after the node's shutdown. */
  synchronized void setOpen(boolean isOpen) throws IOException, InterruptedException {
    if (factory == null || isOpen == (server != null)) {
      return;
    }
    if (isOpen) {
      logger.info("opening the API, because this node stays in the cluster");
      server = factory.startServer();
    } else {
      logger.info("closing the API, because this node leaves the cluster");
      drainConnections(() -> {}, () -> Thread.sleep(CLIENT_ROUND_TRIP));
      closeConnections();
    }
  }

  /**
   * Answers the requests in progress. {@code afterNotice} runs once clients have been told to
   * leave, and {@code afterResponses} once their requests are answered.
   */
  synchronized void drainConnections(DrainStep afterNotice, DrainStep afterResponses)
      throws InterruptedException {
    ApiServer running = server;
    if (running == null) {
      afterNotice.runStep();
      afterResponses.runStep();
      return;
    }
    running.drainConnections();
    afterNotice.runStep();
    if (!running.waitForResponses(DRAIN_TIMEOUT)) {
      logger.warn(
          "some requests have no response after {} s; their outcome is unknown",
          DRAIN_TIMEOUT.toSeconds());
    }
    afterResponses.runStep();
    running.refuseNewStreams();
    running.waitForResponses(FINAL_DRAIN_TIMEOUT);
  }

  void simulateOverload(boolean isOverloaded) {
    if (server instanceof ApiServer running) {
      running.simulateOverload(isOverloaded);
    }
  }

  /** Closes all connections for good. */
  synchronized void stopServer() {
    factory = null;
    closeConnections();
  }

  private void closeConnections() {
    ApiServer running = server;
    server = null;
    if (running != null) {
      running.close();
    }
  }
}

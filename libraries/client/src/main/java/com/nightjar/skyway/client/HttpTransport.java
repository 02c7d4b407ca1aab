package com.nightjar.skyway.client;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Sends single HTTP requests with the cluster's CA and the caller's token. */
final class HttpTransport implements AutoCloseable {
  private static final Pattern TOKEN_PATTERN = Pattern.compile("[\\w.~+/=-]+");
  private static final Duration MAX_CONNECT_TIMEOUT = Duration.ofSeconds(3);

  private final ClientConfig config;
  private final @Nullable SSLContext sslContext;
  private final Map<URI, NodeConnection> connectionByEndpoint = new HashMap<>();
  private final DeadlineClock deadlines = new DeadlineClock(System::nanoTime);
  private boolean isClosed;

  HttpTransport(ClientConfig config) {
    this.config = config;
    sslContext = config.caCertificate() == null ? null : createSslContext(config.caCertificate());
  }

  /** {@code maxWait} includes all that {@code handler} waits for. */
  <T> HttpResponse<T> sendRequest(
      URI endpoint,
      ApiRequest request,
      HttpResponse.BodyHandler<T> handler,
      Duration maxWait,
      NodeConnection.Alternatives alternatives)
      throws IOException, InterruptedException {
    HttpRequest httpRequest = createRequest(endpoint, request, maxWait);
    NodeConnection connection = getConnection(endpoint);
    try {
      HttpResponse<T> response =
          connection.sendRequest(
              httpRequest, handler, config.attemptTimeout(), maxWait, alternatives);
      response
          .headers()
          .firstValue("Skyway-Time")
          .ifPresent(time -> deadlines.recordTime(endpoint, time));
      return response;
    } catch (IOException error) {
      if (!(error instanceof HttpTimeoutException)
          || !connection.hasAnsweredSince(
              System.nanoTime() - config.attemptTimeout().toNanos() / 2)) {
        discardConnection(endpoint, connection);
      }
      throw error;
    }
  }

  /** Returns whether {@code endpoint} has answered a request or probe within {@code duration}. */
  synchronized boolean hasAnsweredWithin(URI endpoint, Duration duration) {
    return connectionByEndpoint.get(endpoint) instanceof NodeConnection connection
        && connection.hasAnsweredSince(System.nanoTime() - duration.toNanos());
  }

  /** Yields whether the node reports itself healthy. The future never fails. */
  CompletableFuture<Boolean> probeHealth(URI endpoint) {
    // Creating a connection takes milliseconds, and the caller holds a lock.
    return CompletableFuture.supplyAsync(() -> getConnection(endpoint), Thread::startVirtualThread)
        .thenCompose(connection ->
            connection
                .probeHealth()
                .whenComplete((response, _) -> {
                  if (response == null) {
                    discardConnection(endpoint, connection);
                  }
                }))
        .handle((response, _) -> NodeConnection.isHealthy(response));
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    connectionByEndpoint.values().forEach(NodeConnection::closeNow);
  }

  private synchronized NodeConnection getConnection(URI endpoint) {
    if (isClosed) {
      throw new RequestException(ErrorCode.UNAVAILABLE, "the client is closed");
    }
    return connectionByEndpoint.computeIfAbsent(endpoint, this::createConnection);
  }

  private synchronized void discardConnection(URI endpoint, NodeConnection connection) {
    if (connectionByEndpoint.remove(endpoint, connection)) {
      connection.closeWhenIdle();
    }
  }

  /** Without TLS a node speaks HTTP/2 only by prior knowledge, which the JDK's client lacks. */
  private NodeConnection createConnection(URI endpoint) {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(
                endpoint.getScheme().equals("https")
                    ? HttpClient.Version.HTTP_2
                    : HttpClient.Version.HTTP_1_1)
            .connectTimeout(MAX_CONNECT_TIMEOUT);
    if (sslContext != null) {
      builder.sslContext(sslContext);
      if (endpoint.getUserInfo() != null) {
        SSLParameters parameters = sslContext.getDefaultSSLParameters();
        parameters.setServerNames(List.of(new SNIHostName(endpoint.getUserInfo())));
        builder.sslParameters(parameters);
      }
    }
    return new NodeConnection(endpoint, builder.build());
  }

  private HttpRequest createRequest(URI endpoint, ApiRequest request, Duration maxWait) {
    HttpRequest.Builder builder = HttpRequest.newBuilder(endpoint.resolve(request.target()));
    if (request.body() != null) {
      builder
          .POST(HttpRequest.BodyPublishers.ofByteArray(request.body()))
          .header("Content-Type", "application/json");
    }
    String sessionToken = request.sessionToken().get();
    if (!sessionToken.isEmpty()) {
      builder.header("Skyway-Session", sessionToken);
    }
    if (request.isWrite()) {
      deadlines
          .findDeadlineMillis(
              endpoint, NodeConnection.getLongestWait(config.attemptTimeout(), maxWait))
          .ifPresent(millis -> builder.header("Skyway-Deadline", Long.toString(millis)));
    }
    // A cluster without TLS checks no tokens, and a token must not travel in clear text.
    if (config.tokenSupplier() != null && endpoint.getScheme().equals("https")) {
      String token = config.tokenSupplier().get().strip();
      if (!TOKEN_PATTERN.matcher(token).matches()) {
        throw new RequestException(
            ErrorCode.UNAUTHENTICATED,
            "the token is empty or has characters that a JWT cannot have");
      }
      builder.header("Authorization", "Bearer " + token);
    }
    return builder.build();
  }

  private static SSLContext createSslContext(Path caCertificate) {
    try (InputStream input = Files.newInputStream(caCertificate)) {
      KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
      trustStore.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        trustStore.setCertificateEntry("ca-" + trustStore.size(), certificate);
      }
      if (trustStore.size() == 0) {
        throw new CertificateException("the file is empty");
      }
      TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
      trustManagers.init(trustStore);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trustManagers.getTrustManagers(), null);
      return context;
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    } catch (GeneralSecurityException error) {
      throw new IllegalArgumentException(
          "%s is not a PEM certificate: %s".formatted(caCertificate, error.getMessage()), error);
    }
  }
}

package com.nightjar.skyway.cli.dev;

import com.nightjar.skyway.cli.ClusterTls;
import com.nightjar.skyway.client.ClientConfig;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;

/** Reads {@code /v1/health} of a cluster's nodes. */
final class HealthProbe implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final boolean isSecure;
  private final HttpClient client;

  HealthProbe(ClusterDirectory cluster) throws IOException {
    isSecure = cluster.isSecure();
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    if (isSecure) {
      builder.sslContext(ClusterTls.createClientContext(cluster));
    }
    client = builder.build();
  }

  boolean isHealthy(Topology.Node node) throws InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(ClientConfig.createEndpoint(node, isSecure).resolve("/v1/health"))
            .timeout(TIMEOUT)
            .build();
    try {
      return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 200;
    } catch (IOException _) {
      return false;
    }
  }

  @Override
  public void close() {
    client.close();
  }
}

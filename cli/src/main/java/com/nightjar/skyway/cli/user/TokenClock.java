package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.ConfigurationAnswer;
import com.nightjar.skyway.api.RecoveryAnswer;
import com.nightjar.skyway.client.ClientConfig;
import com.nightjar.skyway.client.ConfigurationPages;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.OperatorSettings;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.security.TokenSigner;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The time of a token's issue or revocation, which must be comparable between machines. */
public final class TokenClock {
  /** A sample of the service time is a little old, so a local clock this close is more exact. */
  private static final Duration MAX_LOCAL_ERROR = Duration.ofSeconds(1);

  private static final Duration TIMEOUT = Duration.ofSeconds(4);
  private static final int MAX_ATTEMPT_COUNT = 6;
  private static final Duration PROBE_TOKEN_LIFETIME = Duration.ofDays(366);

  private TokenClock() {}

  static Instant readTime(SkywayClient client) {
    Instant serviceTime = client.readServiceTime();
    Duration offset = Instant.now().until(serviceTime);
    boolean isLocalClockEqual = offset.abs().compareTo(MAX_LOCAL_ERROR) < 0;
    boolean isDisputed =
        client.readJson("/v1/recovery", RecoveryAnswer.class).serviceTimeDisputed() != null;
    if (isDisputed && isLocalClockEqual) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE,
          "the nodes' clocks disagree, and this machine's may be wrong too; correct them, and suspend the operator meanwhile");
    }
    return isDisputed || isLocalClockEqual ? Instant.now() : Instant.now().plus(offset);
  }

  /** The claims that order a new token after the revocations so far, and before later ones. */
  public record IssueClaims(Instant time, long generation) {}

  /**
   * Returns nothing if no node answers, since tokens are also issued offline. {@code
   * statedGeneration} counts only if no node can confirm the latest generation.
   */
  public static Optional<IssueClaims> readIssueClaims(
      Path clusterDirectory, TokenSigner signer, String operator, long statedGeneration) {
    // A node receives this long-lived token, so it must not allow any change.
    String token =
        signer.signToken(
            "token-clock", Set.of(Scope.READ), Instant.now().plus(PROBE_TOKEN_LIFETIME));
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      try (SkywayClient client =
          SkywayClient.connect(createConfig(clusterDirectory).withToken(() -> token))) {
        long generation = readGeneration(client, operator, statedGeneration);
        try {
          return Optional.of(new IssueClaims(readTime(client), generation));
        } catch (RequestException _) {
          return Optional.of(new IssueClaims(Instant.now(), generation));
        }
      } catch (IOException | UncheckedIOException _) {
        break;
      } catch (RequestException error) {
        // An offline token is invalid after a revocation, so a slow node gets more time.
        if (error.getCode() != ErrorCode.UNAVAILABLE || !hasListeningNode(clusterDirectory)) {
          break;
        }
      }
    }
    return Optional.empty();
  }

  private static boolean hasListeningNode(Path clusterDirectory) {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Callable<Boolean>> probes = new ArrayList<>();
      for (Topology.Node node : ClusterDirectory.open(clusterDirectory).getTopology().nodes()) {
        probes.add(() -> {
          try (Socket socket = new Socket(node.host(), node.apiPort())) {
            return socket.isConnected();
          }
        });
      }
      return executor.invokeAny(probes, 1, TimeUnit.SECONDS);
    } catch (IOException
        | UncheckedIOException
        | RequestException
        | ExecutionException
        | TimeoutException _) {
      return false;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /** A cut-off node can report an earlier generation, so without a latest read all are asked. */
  private static long readGeneration(SkywayClient client, String operator, long statedGeneration) {
    try {
      return getGeneration(client.readConfigurationWithoutCells(), operator);
    } catch (RequestException _) {
      ConfigurationAnswer local =
          new ConfigurationPages(
                  "/v1/configuration", target -> client.readJson(target, ConfigurationAnswer.class))
              .readWithoutCells();
      List<CompletableFuture<Long>> generations =
          client.getCluster().topology().nodes().stream()
              .map(node ->
                  client
                      .callAsync(() ->
                          getGeneration(
                              SuspensionChange.readLocalConfiguration(client, node), operator))
                      .exceptionally(_ -> 0L))
              .toList();
      return generations.stream()
          .map(CompletableFuture::join)
          .reduce(Math.max(statedGeneration, getGeneration(local, operator)), Math::max);
    }
  }

  private static long getGeneration(ConfigurationAnswer answer, String operator) {
    OperatorSettings settings = answer.toConfiguration().findOperatorSettings(operator);
    return settings == null ? 0 : Objects.requireNonNullElse(settings.tokenGeneration(), 0L);
  }

  private static ClientConfig createConfig(Path clusterDirectory) throws IOException {
    ClusterDirectory cluster = ClusterDirectory.open(clusterDirectory);
    return ClientConfig.of(
            cluster.getTopology().nodes().stream()
                .map(node -> ClientConfig.createEndpoint(node, /* isSecure= */ true))
                .toList())
        .withCaCertificate(cluster.getSecurityFiles().getCaCertificate())
        .withTimeouts(TIMEOUT, TIMEOUT.dividedBy(2));
  }
}

package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.RecoveryAnswer;
import com.nightjar.skyway.client.ClientConfig;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.security.TokenSigner;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;

/** The time of a token's issue or revocation, which must be comparable between machines. */
public final class TokenClock {
  /** A sample of the service time is a little old, so a local clock this close is more exact. */
  private static final Duration MAX_LOCAL_ERROR = Duration.ofSeconds(1);

  private static final Duration TIMEOUT = Duration.ofSeconds(4);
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

  /** Returns this machine's time if no node answers, since tokens are also issued offline. */
  public static Instant readIssueTime(Path clusterDirectory, TokenSigner signer) {
    String token =
        signer.signToken(
            "token-clock", Set.of(Scope.MONITOR), Instant.now().plus(PROBE_TOKEN_LIFETIME));
    try (SkywayClient client =
        SkywayClient.connect(createConfig(clusterDirectory).withToken(() -> token))) {
      return readTime(client);
    } catch (IOException | UncheckedIOException | RequestException _) {
      return Instant.now();
    }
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

package com.nightjar.skyway.lab;

import com.nightjar.skyway.bench.load.TargetCluster;
import com.nightjar.skyway.cli.ClusterTls;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.security.TokenSigner;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.function.UnaryOperator;
import picocli.CommandLine.Option;

/** The cluster directory, from which a benchmark learns every node and signs its own tokens. */
final class ClusterOption {
  private static final Duration TOKEN_LIFETIME = Duration.ofHours(2);

  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "CLUSTER_DIR",
      description =
          "The output of 'skyway init'. A secure cluster's must include the token signing key.")
  private Path clusterDirectory;

  Path getPath() {
    return clusterDirectory;
  }

  ClusterDirectory openDirectory() throws IOException {
    return ClusterDirectory.open(clusterDirectory);
  }

  TargetCluster openCluster() throws IOException {
    return createTarget(openDirectory());
  }

  static TargetCluster createTarget(ClusterDirectory cluster) throws IOException {
    TargetCluster.Security security = null;
    if (cluster.isSecure()) {
      TokenSigner signer = new TokenSigner(cluster.getSecurityFiles().getTokenSigningKey());
      security =
          new TargetCluster.Security(
              cluster.getSecurityFiles().getCaCertificate(),
              ClusterTls.createClientContext(cluster),
              createTokenIssuer(signer, Scope.values()),
              createTokenIssuer(signer, Scope.PLANS, Scope.CONSTRAINTS));
    }
    return new TargetCluster(
        cluster.getTopology(), cluster.getShardMap(), cluster.getAirspace(), security);
  }

  private static UnaryOperator<String> createTokenIssuer(TokenSigner signer, Scope... scopes) {
    return operator ->
        signer.signToken(operator, Set.of(scopes), Instant.now().plus(TOKEN_LIFETIME));
  }
}

package com.nightjar.skyway.cli;

import com.nightjar.skyway.cli.user.TokenClock;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.server.cluster.SecurityFiles;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.security.TokenSigner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Issues a bearer token with the cluster's signing key. */
@Command(name = "token", description = "Prints a bearer token for an operator of a secure cluster.")
final class TokenCommand implements Callable<Integer> {
  private static final long MAX_LIFETIME_HOURS = 366 * 24;

  @Spec private CommandSpec spec;

  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "CLUSTER_DIR",
      description = "The output of 'skyway init', with its private directory.")
  private Path clusterDirectory;

  @Option(
      names = "--operator",
      required = true,
      paramLabel = "NAME",
      description = "The token's subject.")
  private String operator;

  @Option(
      names = "--scope",
      split = ",",
      defaultValue = "plans",
      paramLabel = "SCOPE",
      description =
          "Any of plans, constraints, emergency, authority, configuration, recovery, read and monitor (default: ${DEFAULT-VALUE}).")
  private Set<Scope> scopes;

  @Option(
      names = "--hours",
      defaultValue = "24",
      paramLabel = "N",
      description =
          "The token's lifetime (default: ${DEFAULT-VALUE}). To end it sooner, see 'skyway operator revoke-tokens'.")
  private long lifetimeHours;

  @Option(
      names = "--generation",
      paramLabel = "N",
      description =
          "How often the operator's tokens were revoked. It is used only if no majority answers (default: 0).")
  private long offlineGeneration;

  @Override
  public Integer call() throws IOException {
    UsageException.requireRange(
        "the length of --operator",
        operator.codePointCount(0, operator.length()),
        1,
        PlanValidator.MAX_LABEL_LENGTH);
    UsageException.requireRange("--hours", lifetimeHours, 1, MAX_LIFETIME_HOURS);
    Path signingKeyPath = new SecurityFiles(clusterDirectory).getTokenSigningKey();
    if (!Files.exists(signingKeyPath)) {
      throw new IOException(
          signingKeyPath
              + " does not exist; --cluster must be a secure cluster's directory that still has its private directory");
    }
    TokenSigner signer = new TokenSigner(signingKeyPath);
    Instant expiry = Instant.now().plus(Duration.ofHours(lifetimeHours));
    TokenClock.IssueClaims claims =
        TokenClock.readIssueClaims(clusterDirectory, signer, operator, offlineGeneration)
            .orElseGet(() -> new TokenClock.IssueClaims(Instant.now(), offlineGeneration));
    spec.commandLine()
        .getOut()
        .println(signer.signToken(operator, scopes, claims.time(), expiry, claims.generation()));
    return 0;
  }
}

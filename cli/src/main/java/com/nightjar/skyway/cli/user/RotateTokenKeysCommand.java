package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.cli.UsageException;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.TokenKeySet;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.cluster.SecurityFiles;
import com.nightjar.skyway.server.cluster.TokenKeys;
import com.nightjar.skyway.server.maintenance.ClusterEditor;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.security.TokenSigner;
import java.io.IOException;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Rotates the token keys in the cluster directory, and replicates their public parts. */
@Command(
    name = "token-keys",
    description = {
      "Switches all nodes to a new token key.",
      "It needs --cluster with private/, and no token."
    })
final class RotateTokenKeysCommand implements Callable<Integer> {
  private static final String OPERATOR = "key-rotation";
  private static final Duration TOKEN_LIFETIME = Duration.ofHours(1);

  @Option(
      names = "--revoke-earlier",
      description = "Also revoke every token so far, and every key that private/ has held.")
  private boolean revokesEarlierKeys;

  @Mixin private ChangeOptions change;

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    ClusterDirectory cluster = change.getConnection().openClusterDirectory();
    if (!cluster.isSecure()) {
      throw new UsageException("expected --cluster with the directory of a secure cluster");
    }
    if (change.isDryRun()) {
      return change.printReport(publishKeys(cluster.getSecurityFiles()));
    }
    try (ClusterEditor _ = ClusterEditor.lockDirectory(cluster, spec.commandLine().getErr())) {
      return change.printReport(rotateKeys(cluster.getSecurityFiles()));
    }
  }

  /**
   * The nodes learn each key before it signs anything, so an interrupted run leaves a directory
   * whose tokens they accept.
   */
  private ChangeOptions.Report rotateKeys(SecurityFiles files)
      throws IOException, GeneralSecurityException {
    if (!Files.exists(files.getNextTokenSigningKey())) {
      TokenKeys.rotateKeys(files);
    }
    ChangeOptions.Report report = publishKeys(files);
    int rotationCount = revokesEarlierKeys ? 2 : 1;
    for (int count = 1; count <= rotationCount && isPublished(report); count++) {
      TokenKeys.rotateKeys(files);
      if (count == 2) {
        TokenKeys.revokeEarlierKeys(files);
      }
      report = publishKeys(files);
    }
    return report;
  }

  private static boolean isPublished(ChangeOptions.Report report) {
    return report.outcome() == ChangeOptions.Outcome.APPLIED
        || report.outcome() == ChangeOptions.Outcome.UNCHANGED;
  }

  private ChangeOptions.Report publishKeys(SecurityFiles files) throws IOException {
    TokenKeySet keys = new TokenKeySet(Files.readString(files.getTokenKeySet()));
    String token =
        new TokenSigner(files.getTokenSigningKey())
            .signToken(OPERATOR, Set.of(Scope.CONFIGURATION), Instant.now().plus(TOKEN_LIFETIME));
    try (SkywayClient client =
        SkywayClient.connect(change.getConnection().createConfig().withToken(() -> token))) {
      return change.submitChange(
          client,
          OPERATOR,
          configuration ->
              !change.isDryRun() && keys.equals(configuration.findLatest(TokenKeySet.class))
                  ? null
                  : keys);
    }
  }
}

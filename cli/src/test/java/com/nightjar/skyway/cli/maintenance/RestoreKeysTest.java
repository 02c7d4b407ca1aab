package com.nightjar.skyway.cli.maintenance;

import static com.nightjar.skyway.cli.maintenance.TestCluster.runCommand;
import static com.nightjar.skyway.cli.maintenance.TestCluster.writeTopology;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Which token keys a cluster trusts whose backup has a key rotation. */
@Timeout(300)
class RestoreKeysTest {
  @TempDir private Path directory;

  @Test
  void trustsKeysOfNewDirectoryButNoRevokedKeysOfOldCopy() throws Exception {
    Path source = initializeCluster("cluster");
    Path replacement = initializeCluster("replacement");
    Path oldCopy = directory.resolve("old-copy");
    DurableFiles.copyDirectory(source, oldCopy);
    try (var _ = new TestCluster(directory, signToken(source))) {
      runCommand(0, "config", "token-keys", "--revoke-earlier", "--cluster=" + source);
      runCommand(
          0,
          "backup",
          "--cluster=" + source,
          "--token=" + signToken(source),
          "--output=" + directory.resolve("backup"));
    }

    assertThat(runRestore(1, replacement, directory.resolve("refused")))
        .contains("reconfigure token-keys");
    runCommand(0, "reconfigure", "token-keys", "--cluster=" + replacement);
    assertTokensAfterRestore(replacement, signToken(replacement), signToken(source));
    assertTokensAfterRestore(oldCopy, signToken(source), signToken(oldCopy));

    Path restored = directory.resolve("restored-old-copy");
    try (TestCluster cluster = new TestCluster(restored, signToken(restored.resolve("cluster")))) {
      runCommand(0, "config", "token-keys", "--cluster=" + restored.resolve("cluster"));
      String validToken = signToken(source);
      String revokedToken = signToken(oldCopy);
      SkywayClient.connect(cluster.clientConfig.withToken(() -> validToken)).close();
      assertThatThrownBy(
              () -> SkywayClient.connect(cluster.clientConfig.withToken(() -> revokedToken)))
          .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);
    }
  }

  private void assertTokensAfterRestore(Path template, String validToken, String invalidToken)
      throws Exception {
    Path output = directory.resolve("restored-" + template.getFileName());
    runRestore(0, template, output);
    try (TestCluster restored = new TestCluster(output, validToken)) {
      assertThatThrownBy(
              () -> SkywayClient.connect(restored.clientConfig.withToken(() -> invalidToken)))
          .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);
    }
  }

  private String runRestore(int expectedExitCode, Path template, Path output) {
    return runCommand(
        expectedExitCode,
        "restore",
        "--backup=" + directory.resolve("backup"),
        "--cluster=" + template,
        "--output=" + output.resolve("cluster"),
        "--output-data-root=" + output.resolve("data"));
  }

  private Path initializeCluster(String name) throws IOException {
    runCommand(
        0,
        "init",
        "--topology=" + writeTopology(directory.resolve("topology.json"), 1, 1),
        "--airspace=" + Files.writeString(directory.resolve("airspace.json"), "{}"),
        "--output=" + directory.resolve(name));
    return directory.resolve(name);
  }

  private static String signToken(Path cluster) {
    return runCommand(0, "token", "--cluster=" + cluster, "--operator=acme", "--scope=read")
        .strip();
  }
}

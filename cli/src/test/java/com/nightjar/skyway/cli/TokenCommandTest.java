package com.nightjar.skyway.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.server.cluster.SecurityFiles;
import com.nightjar.skyway.server.cluster.TokenKeys;
import com.nightjar.skyway.server.security.ApiSecurity;
import com.nightjar.skyway.server.security.Caller;
import com.nightjar.skyway.server.security.Scope;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenCommandTest {
  @TempDir private Path directory;

  @Test
  void printsTokenThatTheClusterAccepts() throws Exception {
    SecurityFiles files = new SecurityFiles(directory);
    TokenKeys.generateKeys(files);

    CommandResult result =
        CommandResult.runCommand(
            "token",
            "--cluster",
            directory,
            "--operator",
            "faa",
            "--scope",
            "plans,authority",
            "--hours",
            2);

    Caller caller =
        ApiSecurity.load(files, "dallas-0")
            .getVerifier(Configuration.INITIAL)
            .verifyToken(result.output().strip());
    assertThat(caller.operator()).isEqualTo("faa");
    assertThat(caller.scopes()).containsExactly(Scope.PLANS, Scope.AUTHORITY);
    assertThat(caller.expiry())
        .isBetween(Instant.now().plusSeconds(3600), Instant.now().plusSeconds(7200));
  }

  @Test
  void namesMissingSigningKey() {
    CommandResult result =
        CommandResult.runCommand("token", "--cluster", directory, "--operator", "acme");

    assertThat(result.exitCode()).isNotZero();
    assertThat(result.errors()).contains("token-signing-key.json does not exist");
  }
}

package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.nightjar.skyway.cli.SkywayCommand;
import com.nightjar.skyway.server.cluster.SecurityFiles;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.security.TokenSigner;
import com.nimbusds.jwt.SignedJWT;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands on a machine whose clock differs from the cluster's. */
@Timeout(300)
class ClientClockTest {
  private static final String CELL = "8926cb91287ffff";

  @TempDir private Path directory;
  private SecureCluster cluster;

  @BeforeAll
  static void requireFaketime() {
    assumeTrue(Browser.findProgram("faketime").isPresent(), "faketime is not on PATH");
  }

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new SecureCluster(directory, 1);
  }

  @AfterEach
  void stopCluster() throws InterruptedException {
    cluster.nodes.stopAllNodes();
  }

  @Test
  void closesAnAreaAtOnceFromAMachineWhoseClockIsFast() throws Exception {
    runWithClock("+20m", "authority", "close-area --end=+10m --cells=" + CELL);
    assertThat(listPlansIn(Duration.ZERO)).contains("freezes");
  }

  @ParameterizedTest
  @ValueSource(strings = {"close-area --end=+2h --cells=" + CELL, "operator plans acme"})
  void withdrawsFlightThatFastClockTakesForEnded(String command) throws Exception {
    submitFlight(Duration.ofMinutes(5));
    runWithClock("+1h", "authority", command + " --withdraw");
    assertThat(listPlansIn(Duration.ofMinutes(7))).doesNotContain("acme/survey");
  }

  @ParameterizedTest
  @CsvSource({"+10m, --shift-s=60", "-20m, --release-after=+10m"})
  void keepsAirspaceAheadOfAirborneFlight(String clockOffset, String option) throws Exception {
    submitFlight(Duration.ofSeconds(-30));
    runWithClock(clockOffset, "acme", "amend --operator=acme --reference=survey " + option);
    assertThat(listPlansIn(Duration.ofMinutes(5))).contains("acme/survey");
  }

  @ParameterizedTest
  @CsvSource({"+10m, +0", "+0, -10m", "-10m, +10m"})
  void revokesExactlyTheEarlierTokensWhateverTheClocks(String issuerOffset, String revokerOffset)
      throws Exception {
    String earlier = runProgram(issuerOffset, "token --operator=acme");

    runWithClock(revokerOffset, "authority", "operator revoke-tokens acme");

    Instant issueTime = SignedJWT.parse(earlier).getJWTClaimsSet().getIssueTime().toInstant();
    assertThat(issueTime).isBefore(Instant.now());
    assertThat(cluster.runWithToken(earlier, "flights").errors()).contains("the token is revoked");
    assertThat(
            cluster
                .runWithToken(runProgram(issuerOffset, "token --operator=acme"), "flights")
                .exitCode())
        .isZero();
  }

  /** No node sees the token before its claim iat has passed. */
  @Test
  void revokesTokenThatFastClockSignedOffline() throws Exception {
    runWithClock("+0", "authority", "operator revoke-tokens acme");
    TokenSigner signer =
        new TokenSigner(new SecurityFiles(directory.resolve("cluster")).getTokenSigningKey());
    Instant now = Instant.now();
    String earlier = signer.signToken("acme", Set.of(Scope.PLANS), now, now.plusSeconds(600), 0);
    String later = signer.signToken("acme", Set.of(Scope.PLANS), now, now.plusSeconds(600), 1);

    assertThat(cluster.runWithToken(earlier, "flights").errors())
        .contains("its generation is 0, expected 1");
    assertThat(cluster.runWithToken(later, "flights").exitCode()).isZero();
  }

  private void submitFlight(Duration startOffset) throws IOException {
    Instant start = Instant.now().plus(startOffset);
    String flight =
        """
        {"operator": "acme", "reference": "survey",
         "reservations": [{"cells": ["%s"], "layers": [1], "start": "%s", "end": "%s"}]}
        """
            .formatted(CELL, start, start.plus(Duration.ofMinutes(20)));
    assertThat(cluster.runAs("acme", "submit", cluster.writeFile(flight)).exitCode()).isZero();
  }

  /** Returns the text of the cell's active plans at {@code offset} from now. */
  private String listPlansIn(Duration offset) throws IOException {
    Instant time = Instant.now().plus(offset);
    return cluster
        .runAs(
            "authority",
            "occupancy",
            "--plans",
            "--cells=" + CELL,
            "--start=" + time,
            "--end=" + time.plusSeconds(1))
        .output();
  }

  private void runWithClock(String clockOffset, String operator, String arguments)
      throws Exception {
    runProgram(
        clockOffset,
        arguments,
        "--session-file=" + directory.resolve("sessions"),
        "--token=" + cluster.signToken(operator));
  }

  /** Returns the last line of the output. */
  private String runProgram(String clockOffset, String arguments, String... options)
      throws Exception {
    ProcessBuilder command =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                SkywayCommand.class.getName())
            .redirectErrorStream(true);
    command.command().addAll(List.of(arguments.split(" ")));
    command.command().add("--cluster=" + directory.resolve("cluster"));
    command.command().addAll(List.of(options));
    // The faketime program fails if a killed process with its process id has left a semaphore.
    command.environment().put("LD_PRELOAD", "/usr/$LIB/faketime/libfaketime.so.1");
    command.environment().put("FAKETIME", clockOffset);
    command.environment().put("FAKETIME_DONT_FAKE_MONOTONIC", "1");
    // Otherwise libfaketime ends each timed wait of the JVM at once.
    command.environment().put("FAKETIME_FORCE_MONOTONIC_FIX", "0");
    Process process = command.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output.lines().toList().getLast();
  }
}

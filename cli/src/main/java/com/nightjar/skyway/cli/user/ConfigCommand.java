package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.ConfigurationAnswer;
import com.nightjar.skyway.api.RecoveryAnswer;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.AirspaceRules;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.DamagedZones;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.TokenIssuers;
import com.nightjar.skyway.server.security.TokenTrust;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Shows and changes the replicated configuration. */
@Command(
    name = "config",
    description = "Shows and changes the configuration of a running cluster.",
    subcommands = {ChangeAirspaceCommand.class, RotateTokenKeysCommand.class})
public final class ConfigCommand {
  @Command(name = "show", description = "Shows the present configuration.")
  void showConfiguration(@Mixin ConnectionOptions connection, @Mixin Output output)
      throws IOException {
    try (SkywayClient client = connection.openClient()) {
      ConfigurationAnswer answer = client.readConfiguration();
      output.printResponse(
          answer,
          ConfigurationText.describeConfiguration(answer, readPresentAirspace(client, answer)));
    }
  }

  /**
   * Derives the capacities from {@code configuration}, because a node's may be of another version.
   */
  private static AirspaceConfig readPresentAirspace(
      SkywayClient client, ConfigurationAnswer configuration) {
    List<Configuration.Version> versions =
        configuration.history().stream().map(entry -> entry.toVersion()).toList();
    long position = versions.isEmpty() ? Positions.ORIGIN : versions.getLast().position();
    // Every node has a version that a salvage has kept, and its position is no valid token.
    if (!client.getCluster().hasLostPosition(Positions.formatPosition(position))) {
      client.getSession().advanceToken(Positions.formatPosition(position));
    }
    Airspace airspace = client.readAirspace(0);
    // A change starts in the slot of its position, which may be just ahead of the service time.
    long nowSeconds =
        Math.max(
            client.readJson("/v1/recovery", RecoveryAnswer.class).serviceTime().getEpochSecond(),
            TimeUnit.MICROSECONDS.toSeconds(Positions.getMicros(position)));
    return new AirspaceRules(airspace, versions)
        .createConfig(airspace.getStartSlot(nowSeconds), AirspaceRules.LATEST);
  }

  @Command(name = "history", description = "Lists the changes, oldest first.")
  void listHistory(@Mixin ConnectionOptions connection, @Mixin Output output) throws IOException {
    try (SkywayClient client = connection.openClient()) {
      client
          .readConfiguration()
          .history()
          .forEach(entry ->
              output.printResponse(entry, ConfigurationText.describeVersion(entry.toVersion())));
    }
  }

  @Command(
      name = "release-zones",
      description =
          "Lets the zones that a salvage found damaged serve clearances and new flights again.")
  int releaseZones(@Mixin ChangeOptions change) throws IOException {
    return change.runChange(configuration ->
        configuration.getDamagedZones().equals(DamagedZones.NONE) ? null : DamagedZones.NONE);
  }

  @Command(name = "token-issuers", description = "Replaces the outside token issuers on all nodes.")
  int replaceIssuers(
      @Parameters(
              paramLabel = "FILE",
              description = "All issuers, in the format of token-issuers.json.")
          Path file,
      @Mixin ChangeOptions change)
      throws IOException {
    TokenIssuers issuers = TokenTrust.readIssuers(file);
    return change.runChange(configuration ->
        issuers.equals(configuration.findLatest(TokenIssuers.class)) ? null : issuers);
  }
}

package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.ConfigurationAnswer;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.TokenIssuers;
import com.nightjar.skyway.server.security.TokenTrust;
import java.io.IOException;
import java.nio.file.Path;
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
      output.printAnswer(
          answer,
          ConfigurationText.describeConfiguration(answer, client.getAirspace().getConfig()));
    }
  }

  @Command(name = "history", description = "Lists the changes, oldest first.")
  void listHistory(@Mixin ConnectionOptions connection, @Mixin Output output) throws IOException {
    try (SkywayClient client = connection.openClient()) {
      client
          .readConfiguration()
          .history()
          .forEach(entry ->
              output.printAnswer(entry, ConfigurationText.describeVersion(entry.toVersion())));
    }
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

package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.cli.UsageException;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.OperatorSettings;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Changes one operator's settings in all regions. */
@Command(
    name = "operator",
    description =
        "Suspends an operator, sets its quotas, revokes its tokens or withdraws its plans.",
    subcommands = OperatorPlansCommand.class)
public final class OperatorCommand {
  private static final String QUOTA_LABEL = "N|default";

  /** The parameter and options that all subcommands share. */
  static final class Target {
    @Parameters(paramLabel = "OPERATOR", description = "The subject of its tokens.")
    private String operator = "";

    @Mixin private ChangeOptions change;

    private int changeSettings(UnaryOperator<OperatorSettings> update) throws IOException {
      return change.runChange(createFactory(update));
    }

    private ChangeOptions.EditFactory createFactory(UnaryOperator<OperatorSettings> update) {
      return configuration -> {
        OperatorSettings present =
            Objects.requireNonNullElse(
                configuration.findOperatorSettings(operator),
                OperatorSettings.createDefault(operator));
        OperatorSettings next = update.apply(present);
        return next.equals(present) ? null : next;
      };
    }
  }

  @Command(
      name = "suspend",
      description = "Refuses all its requests, and ends its feeds. Its plans stay active.")
  int suspendOperator(@Mixin Target target) throws IOException {
    try (SkywayClient client = target.change.getConnection().openClient()) {
      return new SuspensionChange(client, target.change, target.operator)
          .suspendOperator(
              target.createFactory(
                  settings -> settings.withAccess(true, settings.tokensRevokedBefore())));
    }
  }

  @Command(name = "resume", description = "Ends its suspension.")
  int resumeOperator(@Mixin Target target) throws IOException {
    try (SkywayClient client = target.change.getConnection().openClient()) {
      return new SuspensionChange(client, target.change, target.operator)
          .resumeOperator(
              target.createFactory(
                  settings -> settings.withAccess(false, settings.tokensRevokedBefore())));
    }
  }

  @Command(
      name = "revoke-tokens",
      description = "Revokes all tokens that it has got so far, from any issuer.")
  int revokeTokens(@Mixin Target target) throws IOException, InterruptedException {
    ChangeOptions change = target.change;
    try (SkywayClient client = change.getConnection().openClient()) {
      // A token states its time in whole seconds, so a new one is valid only from the next.
      Instant time = TokenClock.readTime(client).truncatedTo(ChronoUnit.SECONDS).plusSeconds(1);
      Instant localTime = Instant.now().plusSeconds(1);
      int exitCode =
          change.printReport(
              change.submitChange(
                  client,
                  change.getOperator(),
                  target.createFactory(settings -> settings.revokeTokens(time))));
      Thread.sleep(Duration.between(Instant.now(), localTime));
      return exitCode;
    }
  }

  @Command(
      name = "quota",
      description = "Sets its quotas. Those that are not given stay as they are.")
  int setQuotas(
      @Mixin Target target,
      @Option(
              names = "--request-rate",
              paramLabel = QUOTA_LABEL,
              description = "Usual flights a second at each node.")
          @Nullable String requestRate,
      @Option(
              names = "--memory-bytes",
              paramLabel = QUOTA_LABEL,
              description = "The memory of its live plans in each node.")
          @Nullable String memoryBytes,
      @Option(
              names = "--zone-unit-triples",
              paramLabel = QUOTA_LABEL,
              description = "The airspace of its large plans in each zone.")
          @Nullable String zoneUnitTriples)
      throws IOException {
    if (requestRate == null && memoryBytes == null && zoneUnitTriples == null) {
      throw new UsageException(
          "expected one of --request-rate, --memory-bytes and --zone-unit-triples");
    }
    return target.changeSettings(settings ->
        settings.withQuotas(
            parseQuota("--request-rate", requestRate, settings.maxRequestRate()),
            parseQuota("--memory-bytes", memoryBytes, settings.maxMemoryBytes()),
            parseQuota("--zone-unit-triples", zoneUnitTriples, settings.maxZoneUnitTriples())));
  }

  private static @Nullable Long parseQuota(
      String optionName, @Nullable String text, @Nullable Long present) {
    if (text == null) {
      return present;
    }
    if (!text.matches("default|[1-9]\\d{0,17}")) {
      throw new UsageException(
          "%s is \"%s\", expected a positive integer or default", optionName, text);
    }
    return text.equals("default") ? null : Long.valueOf(text);
  }
}

package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.ConfigurationAnswer;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ConfigurationEdit;
import com.nightjar.skyway.model.DamagedZones;
import com.nightjar.skyway.model.OperatorSettings;
import com.nightjar.skyway.model.RuleEdit;
import com.nightjar.skyway.model.TokenIssuers;
import com.nightjar.skyway.model.TokenKeySet;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Describes the configuration and its changes for people. */
final class ConfigurationText {
  private ConfigurationText() {}

  static List<String> describeConfiguration(ConfigurationAnswer answer, AirspaceConfig airspace) {
    List<String> lines = new ArrayList<>();
    lines.add("version " + answer.version());
    lines.add(
        "default capacity %d; %d cell(s) have their own"
            .formatted(
                airspace.defaultCapacity(),
                airspace.capacities().stream().mapToInt(entry -> entry.cells().size()).sum()));
    if (!answer.retiredCorridors().isEmpty()) {
      lines.add("retired corridors: " + String.join(", ", answer.retiredCorridors()));
    }
    answer.operators().forEach(settings -> lines.add(describeSettings(settings)));
    Map<ConfigurationEdit.Kind, ConfigurationEdit> latestByKind = new TreeMap<>();
    for (ConfigurationAnswer.Entry entry : answer.history()) {
      ConfigurationEdit edit = entry.toVersion().edit();
      if (edit instanceof RuleEdit rules) {
        if (rules.start() != null && rules.start().isAfter(Instant.now())) {
          lines.add("scheduled by version %d: %s".formatted(entry.version(), describeRules(rules)));
        }
      } else if (!(edit instanceof OperatorSettings)) {
        latestByKind.put(ConfigurationEdit.Kind.of(edit), edit);
      }
    }
    latestByKind.values().forEach(edit -> lines.add(describeEdit(edit)));
    return lines;
  }

  static List<String> describeVersion(Configuration.Version version) {
    return List.of(
        "version %d  %s  %s"
            .formatted(
                version.number(),
                version.filedAt().truncatedTo(ChronoUnit.SECONDS),
                PlanText.formatLabel(version.operator(), version.reference())),
        "  " + describeEdit(version.edit()));
  }

  private static String describeEdit(ConfigurationEdit edit) {
    return switch (edit) {
      case RuleEdit rules -> describeRules(rules);
      case OperatorSettings settings -> describeSettings(settings);
      case DamagedZones damage ->
          damage.equals(DamagedZones.NONE)
              ? "damaged zones: none"
              : "damaged zones: %d former partition(s) and %d further zone(s), until 'config release-zones'"
                  .formatted(
                      damage.partitionSets().stream()
                          .mapToInt(set -> set.partitions().size())
                          .sum(),
                      damage.zones().size());
      case TokenKeySet _ -> "token keys: replicated";
      case TokenIssuers issuers ->
          "token issuers: " + issuers.issuers().stream().map(TokenIssuers.Issuer::issuer).toList();
      default -> ConfigurationEdit.Kind.of(edit).getApiName() + ": " + Output.formatJson(edit);
    };
  }

  private static String describeRules(RuleEdit rules) {
    List<String> parts = new ArrayList<>();
    addPart(parts, "default capacity ", rules.defaultCapacity());
    rules
        .capacities()
        .forEach(entry ->
            parts.add(
                "capacity %d in %d cell(s)".formatted(entry.capacity(), entry.cells().size())));
    if (rules.defaultCells().size() > 0) {
      parts.add("the default capacity in %d cell(s)".formatted(rules.defaultCells().size()));
    }
    rules.retiredCorridors().forEach(name -> parts.add("retires " + name));
    rules.reinstatedCorridors().forEach(name -> parts.add("reinstates " + name));
    addPart(parts, "from ", rules.start());
    return String.join(", ", parts);
  }

  private static String describeSettings(OperatorSettings settings) {
    List<String> parts = new ArrayList<>(List.of(settings.suspended() ? "suspended" : "active"));
    addPart(parts, "tokens revoked before ", settings.tokensRevokedBefore());
    addPart(parts, "request rate ", settings.maxRequestRate());
    addPart(parts, "memory bytes ", settings.maxMemoryBytes());
    addPart(parts, "zone unit-triples ", settings.maxZoneUnitTriples());
    return "operator %s: %s".formatted(settings.operator(), String.join(", ", parts));
  }

  private static void addPart(List<String> parts, String prefix, @Nullable Object value) {
    if (value != null) {
      parts.add(prefix + value);
    }
  }
}

package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.AirspaceJson;
import com.nightjar.skyway.api.ConfigurationAnswer;
import com.nightjar.skyway.api.RecoveryAnswer;
import com.nightjar.skyway.cli.UsageException;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.AirspaceRules;
import com.nightjar.skyway.model.CapacityDifference;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ConfigurationEdit;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.RuleEdit;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Files one {@link RuleEdit}. */
@Command(
    name = "airspace",
    description = {
      "Raises or lowers capacities, and retires corridors.",
      "It is refused, with their ids, if active plans would break the new rules."
    })
final class ChangeAirspaceCommand implements Callable<Integer> {
  private static final int MAX_POSTPONEMENT_COUNT = 8;

  @Option(
      names = "--default-capacity",
      paramLabel = "N",
      description = "The capacity of the cells without their own.")
  private @Nullable Long defaultCapacity;

  @Option(
      names = "--capacity",
      paramLabel = "N",
      description = "The capacity of the cells of the area.")
  private @Nullable Long capacity;

  @Option(
      names = "--reset-capacity",
      description = "Give the cells of the area the default capacity again.")
  private boolean resetsCapacity;

  @Option(
      names = "--capacities-from",
      paramLabel = "FILE",
      description = "Adopt all capacities of an airspace file.")
  private @Nullable Path airspaceFile;

  @Option(
      names = "--retire",
      paramLabel = "CORRIDOR",
      description = "A corridor that no constraint may name any more.")
  private List<String> retiredCorridors = new ArrayList<>();

  @Option(
      names = "--retire-network",
      paramLabel = "NETWORK",
      description = "Retire all corridors of a network.")
  private List<String> retiredNetworks = new ArrayList<>();

  @Option(
      names = "--reinstate",
      paramLabel = "CORRIDOR",
      description = "Undo a corridor's retirement.")
  private List<String> reinstatedCorridors = new ArrayList<>();

  @Option(
      names = "--start",
      paramLabel = "TIME",
      converter = TimeArgument.Converter.class,
      description =
          "The time from which the new rules hold: "
              + TimeConverter.FORMATS
              + ". Default: the present slot.")
  private @Nullable TimeArgument startArgument;

  private @Nullable Instant start;

  @Option(
      names = "--after-conflicts",
      description = "If active plans would break the new rules, start after them.")
  private boolean startsAfterConflicts;

  @Mixin private AreaOptions area;
  @Mixin private ChangeOptions change;

  @Override
  public Integer call() throws IOException {
    try (SkywayClient client = change.getConnection().openClient()) {
      Airspace airspace = client.readAirspace(0);
      Instant now = client.readServiceTime();
      start = startArgument == null ? null : startArgument.resolveTime(now);
      RuleEdit edit = createEdit(airspace, now);
      Airspace target = airspaceFile == null ? null : AirspaceJson.readFile(airspaceFile);
      ChangeOptions.EditFactory factory =
          configuration -> {
            RecoveryAnswer clocks = readClocks(client);
            Instant slotStart =
                Instant.ofEpochSecond(
                    airspace.getSlotStartSeconds(
                        airspace.getStartSlot(clocks.serviceTime().getEpochSecond())));
            RuleEdit next = edit.withStart(start);

            if (target != null) {
              AirspaceRules rules =
                  new AirspaceRules(airspace, readVersions(client, 0, configuration.getVersion()));
              Instant time = Objects.requireNonNullElse(start, clocks.serviceTime());
              next =
                  CapacityDifference.addDifference(
                      next, rules, airspace.getStartSlot(time.getEpochSecond()), target);
            }
            boolean isApplied =
                next.withStart(null).equals(RuleEdit.EMPTY)
                    || (readLatestRuleEdit(client, configuration) instanceof RuleEdit latest
                        && raiseStart(next, slotStart).equals(raiseStart(latest, slotStart)));
            return isApplied ? null : next;
          };
      ChangeOptions.Report report = change.submitChange(client, change.getOperator(), factory);
      if (report.violations() != null
          && start == null
          && readClocks(client).clockLagSeconds() > 0) {
        change.printProgress(
            "positions lag after a downtime, so these plans may have ended; check the clocks and run 'skyway cluster confirm-time', or pass --start");
      }
      // New plans may be booked meanwhile, so each further attempt leaves twice the margin.
      for (int count = 0;
          startsAfterConflicts && count < MAX_POSTPONEMENT_COUNT && report.violations() != null;
          count++) {
        Instant earliestStart = report.violations().earliestStart();
        if (earliestStart == null && !report.violations().ids().isEmpty()) {
          break;
        }
        if (earliestStart != null) {
          start = earliestStart.plusSeconds(airspace.getSlotStartSeconds((1L << count) - 1));
          change.printProgress("active plans conflict; starting at " + start);
        }
        report = change.submitChange(client, change.getOperator(), factory);
      }
      return change.printReport(report);
    }
  }

  private static @Nullable ConfigurationEdit readLatestRuleEdit(
      SkywayClient client, Configuration configuration) {
    return configuration.listVersions().reversed().stream()
        .filter(version -> version.edit() instanceof RuleEdit)
        .findFirst()
        .flatMap(version ->
            readVersions(client, version.number() - 1, version.number()).stream().findFirst())
        .map(Configuration.Version::edit)
        .orElse(null);
  }

  /**
   * Returns the versions above {@code afterVersion} through {@code lastVersion}, with their cells.
   */
  private static List<Configuration.Version> readVersions(
      SkywayClient client, long afterVersion, long lastVersion) {
    return client.readConfiguration(afterVersion).history().stream()
        .filter(entry -> entry.version() <= lastVersion)
        .map(ConfigurationAnswer.Entry::toVersion)
        .toList();
  }

  private static RecoveryAnswer readClocks(SkywayClient client) {
    return client.readJson("/v1/recovery", RecoveryAnswer.class);
  }

  private static RuleEdit raiseStart(RuleEdit edit, Instant minStart) {
    return edit.start() == null || edit.start().isBefore(minStart)
        ? edit.withStart(minStart)
        : edit;
  }

  private RuleEdit createEdit(Airspace airspace, Instant now) throws IOException {
    boolean needsArea = capacity != null || resetsCapacity;
    if ((capacity != null && resetsCapacity) || (area.isPresent() && !needsArea)) {
      throw new UsageException("an area needs exactly one of --capacity and --reset-capacity");
    }
    if (airspaceFile != null && (needsArea || defaultCapacity != null)) {
      throw new UsageException("--capacities-from excludes the other capacity options");
    }
    CellSet cells = needsArea ? area.coverArea(airspace, now, change.getOutput()) : CellSet.of();
    RuleEdit edit =
        new RuleEdit(
            defaultCapacity,
            capacity == null ? List.of() : List.of(new AirspaceConfig.Capacity(cells, capacity)),
            resetsCapacity ? cells : CellSet.of(),
            Stream.concat(
                    retiredCorridors.stream(),
                    retiredNetworks.stream().flatMap(name -> streamCorridors(airspace, name)))
                .distinct()
                .toList(),
            reinstatedCorridors,
            null);
    if (airspaceFile == null) {
      edit.validateEdit(airspace);
    }
    return edit;
  }

  private static Stream<String> streamCorridors(Airspace airspace, String networkName) {
    return airspace.getConfig().corridorNetworks().stream()
        .filter(network -> network.name().equals(networkName))
        .findFirst()
        .orElseThrow(() ->
            RequestException.createInvalid(
                "--retire-network is \"%s\", which is not a network of the airspace", networkName))
        .corridors()
        .stream()
        .map(AirspaceConfig.Corridor::name);
  }
}

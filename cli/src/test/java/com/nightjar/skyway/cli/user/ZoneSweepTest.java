package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.References;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the commands on zones with several activations, which are sometimes invalid beside a larger
 * namesake, before and after the finalization. It compares what is closed for whom with a model.
 * The seeds are those of {@link ClosureSweepTest}.
 */
class ZoneSweepTest extends AbstractZoneClusterTest {
  private static final int STEP_COUNT = 20;
  private static final int ACTIVATION_COUNT = 3;
  private static final int NAMESAKE_WIDTH = 2;

  /** A zone over one unit. Its namesake also covers the next one, and is never granted a permit. */
  private static final class Zone {
    int unit;
    String name;
    boolean hasId;
    BitSet activations = new BitSet();
    boolean isNamesakeClosed;
    boolean isGranted;

    /** Whether an ambiguous match may have removed the permit. */
    boolean isAmbiguous;
  }

  @ParameterizedTest
  @MethodSource("com.nightjar.skyway.cli.user.ClosureSweepTest#listSeeds")
  void zonesMatchTheModel(long seed) throws IOException {
    new Run(seed).runSteps();
  }

  private final class Run {
    private final Random random;
    private final Instant start = Instant.now().plus(Duration.ofHours(1));
    private final List<Zone> zones = new ArrayList<>();
    private final List<String> log = new ArrayList<>();
    private int clusterVersion = 5;

    Run(long seed) {
      random = new Random(seed * 0x9e3779b97f4a7c15L);
      for (String name : List.of("a", "b")) {
        Zone zone = new Zone();
        zone.unit = 4 * zones.size();
        zone.name = name;
        zone.hasId = random.nextBoolean();
        zones.add(zone);
      }
    }

    void runSteps() throws IOException {
      int finalizationStep = random.nextInt(STEP_COUNT);
      for (int step = 0; step < STEP_COUNT; step++) {
        clusterVersion = step < finalizationStep ? 5 : 6;
        Zone zone = zones.get(random.nextInt(zones.size()));
        int choice = zone.activations.isEmpty() || zone.isNamesakeClosed ? 0 : random.nextInt(12);
        switch (choice) {
          case 0, 1, 2, 3, 4 -> syncZones();
          case 5, 6, 7, 8 -> grantPermit(zone);
          case 9, 10 -> revokePermit(zone);
          default -> cancelZone(zone);
        }
        assertState();
      }
    }

    private void syncZones() throws IOException {
      Zone invalidZone = random.nextInt(3) == 0 ? zones.get(random.nextInt(zones.size())) : null;
      List<Map<String, Object>> file = new ArrayList<>();
      StringBuilder description = new StringBuilder("sync at version " + clusterVersion);
      for (Zone zone : zones) {
        if (zone == invalidZone) {
          file.add(ZoneSource.invalidateZone(createActivation(zone, 0)));
          boolean hasNamesake = random.nextInt(3) > 0;
          if (hasNamesake) {
            file.add(
                ZoneSource.createZone(
                    zone.name, zone.hasId ? "outer" : "", zone.unit, zone.unit + NAMESAKE_WIDTH));
          }
          zone.isNamesakeClosed |= hasNamesake;
          zone.isAmbiguous |= hasNamesake;
          description.append(", %s invalid, namesake: %b".formatted(zone.name, hasNamesake));
          continue;
        }
        BitSet published =
            BitSet.valueOf(new long[] {1 + random.nextInt((1 << ACTIVATION_COUNT) - 1)});
        published.stream().forEach(index -> file.add(createActivation(zone, index)));
        description.append(", %s %s".formatted(zone.name, published));
        if (invalidZone == null) {
          zone.activations.clear();
          zone.isNamesakeClosed = false;
        }
        zone.activations.or(published);
      }
      Collections.shuffle(file, random);
      CommandResult result = runSync(createVersionProxy(clusterVersion, _ -> {}), file);
      log.add(description + "\n" + result.output().replaceAll("[0-9a-f]{48}", ""));
      assertThat(result.exitCode())
          .as(() -> result + describeRun())
          .isEqualTo(invalidZone == null ? 0 : 1);
    }

    private Map<String, Object> createActivation(Zone zone, int index) {
      Instant time = getActivationTime(index);
      return ZoneSource.createZone(
          zone.name,
          zone.hasId ? "inner" : "",
          zone.unit,
          zone.unit + 1,
          Map.of("start_time", time.minusSeconds(600), "end_time", time.plusSeconds(600)));
    }

    private void grantPermit(Zone zone) {
      log.add("grant in " + zone.name);
      listClosures(zone)
          .forEach(closure ->
              source
                  .client()
                  .changePermits(closure.id(), _ -> new Permits(List.of("acme"), false)));
      zone.isGranted = true;
      zone.isAmbiguous = false;
    }

    /** The id of any activation names the zone. */
    private void revokePermit(Zone zone) throws IOException {
      List<ListedPlan> closures = listClosures(zone);
      ListedPlan closure = closures.get(random.nextInt(closures.size()));
      log.add("revoke in " + closure.reference());
      runCommand("permit", closure.id().toString(), "--revoke=acme");
      zone.isGranted = false;
    }

    /** A reference names one activation until a complete sync follows the finalization. */
    private void cancelZone(Zone zone) throws IOException {
      String reference = "zones/ch/" + zone.name;
      if (listClosures(zone).stream()
          .allMatch(
              closure -> References.removePartNumber(closure.reference()).equals(reference))) {
        log.add("cancel " + zone.name + " twice");
        CommandResult first = runCommand("cancel", "--reference=" + reference);
        assertThat(runCommand("cancel", "--reference=" + reference))
            .as(this::describeRun)
            .isEqualTo(first);
        zone.activations.clear();
        zone.isGranted = false;
      }
    }

    private CommandResult runCommand(String... arguments) throws IOException {
      CommandResult result = runAsSource(arguments);
      assertThat(result.exitCode()).as(() -> result + describeRun()).isZero();
      return result;
    }

    private List<ListedPlan> listClosures(Zone zone) {
      return zone.activations.stream()
          .mapToObj(index -> source.listClosures(zone.unit, getActivationTime(index)))
          .flatMap(List::stream)
          .distinct()
          .toList();
    }

    private Instant getActivationTime(int index) {
      return start.plus(Duration.ofHours(index));
    }

    private void assertState() {
      List<ListedPlan> plans = source.listPlans();
      for (Zone zone : zones) {
        IntStream.range(0, ACTIVATION_COUNT)
            .forEach(index -> {
              String namesakeState = zone.isNamesakeClosed ? "closed" : "open";
              assertThat(findState(plans, zone.unit + 1, index))
                  .as(() -> "namesake of %s at %d%s".formatted(zone.name, index, describeRun()))
                  .isEqualTo(namesakeState);
              List<String> expected =
                  zone.isNamesakeClosed || !zone.activations.get(index)
                      ? List.of(namesakeState)
                      : listPermittedStates(zone);
              assertThat(findState(plans, zone.unit, index))
                  .as(() -> "%s at %d%s".formatted(zone.name, index, describeRun()))
                  .isIn(expected);
            });
      }
    }

    private static List<String> listPermittedStates(Zone zone) {
      if (!zone.isGranted) {
        return List.of("closed");
      }
      return zone.isAmbiguous ? List.of("exempt", "closed") : List.of("exempt");
    }

    private String findState(List<ListedPlan> plans, int unit, int index) {
      Permits permits = ZoneSource.findPermits(plans, unit, getActivationTime(index));
      if (permits == null) {
        return "open";
      }
      return permits.exemptsOperator("acme") ? "exempt" : "closed";
    }

    private String describeRun() {
      return "\nids: %s\n%s"
          .formatted(zones.stream().map(zone -> zone.hasId).toList(), String.join("\n", log));
    }
  }
}

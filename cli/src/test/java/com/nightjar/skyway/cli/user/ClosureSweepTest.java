package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.ZoneSyncAnswer;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Window;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random sequences of closures, extensions, changes of permits, cancellations and syncs, and
 * compares what is closed for whom with a model. -Dclosure.seeds=N runs more seeds.
 */
class ClosureSweepTest extends AbstractFlightClusterTest {
  private static final int STEP_COUNT = 50;
  private static final int ZONE_COUNT = 6;
  private static final int AREA_UNIT = 100;
  private static final int HOUR_COUNT = 4;

  /** How the publisher labels a zone. */
  private enum Labels {
    NAME,
    ID,
    NAME_AND_ROW,
    ROW,
    SHARED_NAME,
    NONE
  }

  /** A zone of the model. It covers the first {@code closedWidth} of its two units. */
  private static final class Zone {
    int unit;
    Labels labels;
    int width = 1;
    String name;
    int closedWidth;
    String closedName;
    Permits permits = Permits.NONE;

    /** Whether the files have left it open to doubt which zone the closures belong to. */
    boolean isAmbiguous;
  }

  /** A closure of the model, from now until {@code endHour}. */
  private static final class Chain {
    final List<PlanId> ids = new ArrayList<>();
    final Set<Permits> earlierPermits = new HashSet<>();
    Permits permits;
    int endHour;
  }

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("closure.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Integer.getInteger("closure.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void closuresMatchTheModel(long seed) {
    new Run(seed).runSteps();
  }

  private final class Run {
    private final Random random;
    private final ZoneSource source;
    private final long startSeconds = Instant.now().getEpochSecond();
    private final List<Zone> zones = new ArrayList<>();
    private final List<Chain> chains = new ArrayList<>();
    private final List<String> log = new ArrayList<>();
    private final List<Runnable> lateCopies = new ArrayList<>();

    Run(long seed) {
      random = new Random(seed * 0x9e3779b97f4a7c15L);
      source = new ZoneSource(clients.getClient("sweep-" + seed), "sweep-" + seed);
      for (int index = 0; index < ZONE_COUNT; index++) {
        Zone zone = new Zone();
        zone.unit = 4 * index;
        zone.labels = selectElement(List.of(Labels.values()));
        zone.name = Character.toString('a' + index);
        zones.add(zone);
      }
    }

    void runSteps() {
      for (int step = 0; step < STEP_COUNT; step++) {
        switch (random.nextInt(12)) {
          case 0, 1, 2, 3 -> syncZones();
          case 4, 5, 6 -> changeZonePermits();
          case 7, 8 -> closeArea();
          case 9 -> changeChain();
          case 10 -> cancelZone();
          default -> sendLateCopy();
        }
        assertState();
      }
    }

    private void syncZones() {
      List<Zone> published = new ArrayList<>(zones);
      Collections.shuffle(published, random);
      published.removeIf(_ -> random.nextInt(8) == 0);
      boolean isDefective = !published.isEmpty() && random.nextInt(5) == 0;
      List<Map<String, Object>> file = new ArrayList<>();
      for (Zone zone : published) {
        zone.width = random.nextInt(4) == 0 ? 3 - zone.width : zone.width;
        zone.name += random.nextInt(6) == 0 ? "x" : "";
        file.addAll(
            Collections.nCopies(1 + random.nextInt(8) / 7, createFeature(zone, file.size())));
      }
      if (isDefective) {
        file.add(random.nextInt(file.size()), ZoneSource.INVALID_ZONE);
      }
      ZoneSyncAnswer answer = source.syncZones(file);
      log.add(
          "sync %s, defective: %b: %s"
              .formatted(
                  published.stream().map(zone -> zone.unit + ":" + zone.width + zone.name).toList(),
                  isDefective,
                  ZoneSource.listActions(answer)));
      assertThat(answer.defect() != null).as(this::describeRun).isEqualTo(isDefective);
      for (Zone zone : zones) {
        if (published.contains(zone)) {
          applyZone(zone, isDefective, answer.warnings().toString().contains("gets no permits"));
        } else if (!isDefective) {
          openZone(zone);
        }
      }
      if (!isDefective) {
        assertThat(source.syncZones(file).changes()).as(this::describeRun).isEmpty();
      }
    }

    private Map<String, Object> createFeature(Zone zone, int row) {
      String name =
          switch (zone.labels) {
            case NAME, NAME_AND_ROW -> zone.name;
            case SHARED_NAME -> "hospital";
            case ID, ROW, NONE -> "";
          };
      String id =
          switch (zone.labels) {
            case ID -> "id-" + zone.unit;
            case ROW, NAME_AND_ROW -> Integer.toString(row);
            case NAME, SHARED_NAME, NONE -> "";
          };
      return ZoneSource.createZone(name, id, zone.unit, zone.unit + zone.width);
    }

    private void applyZone(Zone zone, boolean isDefective, boolean hasWarning) {
      boolean hasStableLabel =
          zone.labels == Labels.ID
              || ((zone.labels == Labels.NAME || zone.labels == Labels.NAME_AND_ROW)
                  && zone.name.equals(zone.closedName));
      boolean isNew = zone.closedWidth == 0;
      zone.isAmbiguous |= !isNew && zone.width != zone.closedWidth && !hasStableLabel;
      Permits actual = source.readPermits(zone.unit);
      assertThat(actual).as(this::describeRun).isNotNull();
      if (isNew || zone.isAmbiguous) {
        assertThat(zone.permits.intersectPermits(actual))
            .as(() -> "gained permits in unit " + zone.unit + describeRun())
            .isEqualTo(actual);
        assertThat(actual.equals(zone.permits) || hasWarning || zone.isAmbiguous)
            .as(this::describeRun)
            .isTrue();
        zone.permits = isNew || !isDefective ? actual : zone.permits;
      }
      // A defective file renames no closure, and leaves the old outline beside the new one.
      boolean isPartial = isDefective && !isNew;
      zone.isAmbiguous =
          isPartial
              && (zone.isAmbiguous || zone.width != zone.closedWidth)
              && (zone.isAmbiguous || !hasStableLabel || zone.labels != Labels.ID);
      zone.closedName = isPartial ? zone.closedName : zone.name;
      zone.closedWidth = isPartial ? Math.max(zone.closedWidth, zone.width) : zone.width;
    }

    private void openZone(Zone zone) {
      zone.closedWidth = 0;
      zone.permits = Permits.NONE;
      zone.isAmbiguous = false;
    }

    private void changeZonePermits() {
      Zone zone = selectElement(zones);
      if (zone.closedWidth > 0) {
        UnaryOperator<Permits> edit = createEdit();
        source.changePermits(zone.unit, edit);
        zone.permits = edit.apply(zone.permits);
        log.add("permit in unit %d: %s".formatted(zone.unit, zone.permits));
      }
    }

    private void cancelZone() {
      Zone zone = selectElement(zones);
      log.add("cancel unit " + zone.unit);
      source.listClosures(zone.unit, Instant.now()).forEach(closure -> cancelClosure(closure.id()));
      openZone(zone);
    }

    /** The request merges every chain that has had its permits. */
    private void closeArea() {
      Chain merged = new Chain();
      Permits permits = random.nextBoolean() ? Permits.NONE : createEdit().apply(Permits.NONE);
      merged.endHour = 1 + random.nextInt(HOUR_COUNT);
      log.add("close until hour %d with %s".formatted(merged.endHour, permits));
      Window window =
          Window.ofSeconds(
              startSeconds - random.nextInt(50), startSeconds + 3600L * merged.endHour);
      Constraint freeze =
          new Constraint.Freeze(window, CellSet.of(ZoneSource.getCell(AREA_UNIT)))
              .withPermits(permits);
      Plan plan = Plan.ofConstraints(source.operator(), "fire", List.of(freeze));
      merged.ids.add(source.client().closeArea(plan).id());
      List<Chain> repeated =
          chains.stream().filter(chain -> chain.earlierPermits.contains(permits)).toList();
      for (Chain chain : repeated) {
        merged.ids.addAll(chain.ids);
        merged.earlierPermits.addAll(chain.earlierPermits);
        merged.endHour = Math.max(merged.endHour, chain.endHour);
      }
      merged.permits =
          repeated.stream()
              .map(chain -> chain.permits)
              .reduce(Permits::intersectPermits)
              .orElse(permits);
      merged.earlierPermits.add(merged.permits);
      chains.removeAll(repeated);
      chains.add(merged);
      Instant asOf = Instant.ofEpochSecond(startSeconds - 10);
      lateCopies.add(() -> sendClosure(plan, asOf));
    }

    /** Any id of a chain names it. */
    private void changeChain() {
      if (chains.isEmpty()) {
        return;
      }
      Chain chain = selectElement(chains);
      PlanId id = selectElement(chain.ids);
      if (random.nextBoolean()) {
        log.add("cancel the closure with " + chain.permits);
        cancelClosure(id);
        chains.remove(chain);
      } else {
        UnaryOperator<Permits> edit = createEdit();
        log.add("change %s to %s".formatted(chain.permits, edit.apply(chain.permits)));
        chain.ids.add(source.client().changePermits(id, edit).id());
        chain.permits = edit.apply(chain.permits);
        chain.earlierPermits.add(chain.permits);
      }
    }

    /** A sync that is older than every plan reopens nothing. A closure closes nothing new. */
    private void sendLateCopy() {
      if (lateCopies.isEmpty() || chains.size() > 1 || random.nextBoolean()) {
        log.add("late empty sync");
        source.syncZones(List.of(), Instant.ofEpochSecond(startSeconds - 10));
      } else {
        int index = random.nextInt(lateCopies.size());
        log.add("late copy of closure " + index);
        lateCopies.get(index).run();
      }
    }

    private void sendClosure(Plan plan, Instant asOf) {
      source
          .client()
          .callNode(
              selectElement(source.client().getCluster().topology().nodes()),
              "/v1/closures?as_of=" + asOf,
              ResponseJson.formatResponse(plan),
              PlanAnswer.class);
    }

    private void cancelClosure(PlanId id) {
      clients.submitPlan(
          Plan.ofCancellation(
              source.operator(), "reopening", source.client().readClosure(id).plans()));
    }

    private UnaryOperator<Permits> createEdit() {
      String operator = random.nextBoolean() ? "acme" : "bolt";
      int kind = random.nextInt(6);
      return permits ->
          new Permits(
              Stream.concat(
                      permits.exemptOperators().stream()
                          .filter(name -> kind != 0 || !name.equals(operator)),
                      Stream.of(operator).filter(_ -> kind >= 3))
                  .toList(),
              kind == 1 || (kind != 2 && permits.bindsEmergencies()));
    }

    private void assertState() {
      List<ListedPlan> plans = source.listPlans();
      for (Zone zone : zones) {
        for (int offset = 0; offset < 2; offset++) {
          Permits actual = ZoneSource.findPermits(plans, zone.unit + offset, Instant.now());
          Permits expected = offset < zone.closedWidth ? zone.permits : null;
          if (zone.isAmbiguous && expected != null && actual != null) {
            expected = expected.intersectPermits(actual);
          }
          assertThat(actual).as(() -> "unit " + zone.unit + describeRun()).isEqualTo(expected);
        }
      }
      assertThat(IntStream.range(0, HOUR_COUNT).mapToObj(hour -> findAreaPermits(plans, hour)))
          .as(this::describeRun)
          .isEqualTo(IntStream.range(0, HOUR_COUNT).mapToObj(this::getExpectedPermits).toList());
      assertThat(source.listClosures(AREA_UNIT, Instant.now()))
          .as(this::describeRun)
          .hasSameSizeAs(chains);
    }

    private String findAreaPermits(List<ListedPlan> plans, int hour) {
      Instant time = Instant.ofEpochSecond(startSeconds + 3600L * hour + 1800);
      return Objects.toString(ZoneSource.findPermits(plans, AREA_UNIT, time), "open");
    }

    private String getExpectedPermits(int hour) {
      return chains.stream()
          .filter(chain -> chain.endHour > hour)
          .map(chain -> chain.permits)
          .reduce(Permits::intersectPermits)
          .map(Permits::toString)
          .orElse("open");
    }

    private String describeRun() {
      return "\n%s\n%s"
          .formatted(zones.stream().map(zone -> zone.labels).toList(), String.join("\n", log));
    }

    private <T> T selectElement(List<T> elements) {
      return elements.get(random.nextInt(elements.size()));
    }
  }
}

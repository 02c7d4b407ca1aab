package com.nightjar.skyway.cli.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanAnnotations;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.maintenance.BackupFile;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Merges the plans into which 0.2.0 and 0.3.0 split airborne flights and standing closures. */
class MergePartsTest extends ArchiveFixture {
  private static final Airspace AIRSPACE = new Airspace(AirspaceConfig.DEFAULT);
  private static final long PART_SECONDS = 6000;

  /** The flights are in their second part, and too old to be filed again. */
  private final long startSeconds = Instant.now().getEpochSecond() / 60 * 60 - 7200;

  @Test
  void mergesCompleteGroupsWithoutFreeingATriple() throws Exception {
    List<PlanId> linked = addPlans(linkParts(createParts("linked", 40, 1)));
    List<PlanId> unlinked = addPlans(createParts("unlinked", 41, 1));
    // Five units exceed the capacity, so the second part is excluded.
    List<PlanId> incomplete = addPlans(linkParts(createParts("incomplete", 42, 5)));
    List<PlanId> unequal = addPlans(linkParts(createParts("unequal", 43, 2)));
    List<PlanId> unlinkedIncomplete = addPlans(createParts("gap", 44, 5));
    List<PlanId> zone = addPlans(List.of(createFreeze(1, 40, 1), createFreeze(2, 41, 1)));
    List<PlanId> laterZone = addPlans(List.of(createFreeze(1, 40, -1), createFreeze(2, 41, -1)));
    BackupFile.writeFile(directory.resolve("split"), history);
    try (TestCluster cluster = restoreCluster("source", "split", 1, 2)) {
      SkywayClient client = cluster.client;
      assertThat(runMerge("--dry-run"))
          .contains(
              "Would merge 1 of 7",
              "--confirm=" + unlinked.getFirst(),
              "--confirm=" + zone.getFirst(),
              "differ in units");
      assertThat(client.readState().digest()).isEqualTo(history.scanPlans(_ -> {}).formatDigest());
      String confirmation =
          Stream.of(unlinked, incomplete, unequal, unlinkedIncomplete, zone, laterZone)
              .map(ids -> ids.getFirst().toString())
              .collect(Collectors.joining(",", "--confirm=", ""));
      assertThat(runMerge(confirmation)).contains("Merged 4 of 7");
      assertThat(runMerge(confirmation)).contains("Merged 0 of 3");

      Window flightWindow = Window.ofSeconds(startSeconds, startSeconds + 2 * PART_SECONDS + 600);
      assertThat(readUnion(client, linked).reservations())
          .containsExactly(new Reservation(createCells(40), 1, flightWindow));
      assertThat(readUnion(client, unlinked).reservations())
          .containsExactly(new Reservation(createCells(41), 1, flightWindow));
      Constraint.Freeze freeze =
          (Constraint.Freeze) readUnion(client, zone).constraints().getFirst();
      assertThat(freeze.cells())
          .isEqualTo(
              CellSet.of(
                  LongStream.concat(createCells(40).stream(), createCells(41).stream()).toArray()));
      assertThat(freeze.window().isOpenEnded()).isTrue();
      assertThat(freeze.window().getStartSeconds())
          .isLessThan(Instant.now().getEpochSecond() - 1700);
      assertThat(readUnion(client, laterZone).findEnclosingWindow().startNanos())
          .isEqualTo(history.createWindow(-1).startNanos());
      for (List<PlanId> ids : List.of(incomplete, unequal, unlinkedIncomplete)) {
        assertThat(readLatest(client, ids.getFirst()).replacedBy()).isNull();
      }
    }
  }

  @Test
  void mergesReleasedFlightOnConfirmationWithItsLatestReference() throws Exception {
    List<Plan> parts = linkParts(createParts("released", 40, 1));
    List<PlanId> ids = addPlans(parts);
    Plan renamed =
        parts
            .getFirst()
            .withReference("renamed")
            .withEffects(parts.getFirst().reservations(), List.of(), ids.subList(0, 1));
    List<PlanId> released = List.of(addPlans(List.of(renamed)).getFirst(), ids.get(1));
    addCancellation("acme", ids.get(2));
    List<PlanId> withdrawn = addPlans(linkParts(createParts("withdrawn", 41, 1)));
    addCancellation("authority", withdrawn.get(2));
    List<PlanId> interrupted = addPlans(linkParts(createParts("interrupted", 42, 1)));
    addCancellation("acme", interrupted.get(1));
    BackupFile.writeFile(directory.resolve("split"), history);
    try (TestCluster cluster = restoreCluster("source", "split", 1, 2)) {
      assertThat(runMerge("--dry-run")).contains("Would merge 0 of 3");

      assertThat(
              runMerge(
                  "--confirm=%s,%s,%s"
                      .formatted(
                          released.getFirst(), withdrawn.getFirst(), interrupted.getFirst())))
          .contains("Merged 1 of 3");

      assertThat(readUnion(cluster.client, released).reference()).isEqualTo("renamed");
    }
  }

  private void addCancellation(String operator, PlanId id) {
    addPlans(
        List.of(
            new Plan(
                operator, "cancel", 1, Noise.UNSTATED, false, List.of(), List.of(), List.of(id))));
  }

  private String runMerge(String option) {
    return TestCluster.runCommand(
        1, "merge-parts", "--cluster=" + directory.resolve("source/cluster"), option);
  }

  private static Plan readUnion(SkywayClient client, List<PlanId> partIds) {
    Plan union = readLatest(client, readLatest(client, partIds.getFirst()).replacedBy()).plan();
    assertThat(union.replaces()).containsExactlyInAnyOrderElementsOf(partIds);
    assertThat(union.options().annotations().flightParts()).isEmpty();
    return union;
  }

  private static PlanAnswer readLatest(SkywayClient client, PlanId id) {
    return client.readJson("/v1/plans/" + id + "?consistency=latest", PlanAnswer.class);
  }

  private List<PlanId> addPlans(List<Plan> plans) {
    return plans.stream().map(plan -> history.addPlan(1, plan).getId()).toList();
  }

  private List<Plan> createParts(String reference, int latitude, int secondPartUnits) {
    return IntStream.range(0, 3)
        .mapToObj(index -> {
          long start = startSeconds + index * PART_SECONDS;
          Window window = Window.ofSeconds(start, start + (index < 2 ? PART_SECONDS : 600));
          return new Plan(
              "acme",
              reference,
              index == 1 ? secondPartUnits : 1,
              60,
              false,
              List.of(new Reservation(createCells(latitude), 1, window)),
              List.of(),
              List.of());
        })
        .toList();
  }

  private static List<Plan> linkParts(List<Plan> parts) {
    List<PlanId> ids =
        parts.stream().map(part -> PlanCodec.encodePlan(part, AIRSPACE).id()).toList();
    return parts.stream()
        .map(part -> part.withAnnotations(PlanAnnotations.NONE.withFlightParts(ids)))
        .toList();
  }

  private Plan createFreeze(int number, int latitude, int ageDays) {
    Constraint freeze =
        new Constraint.Freeze(
            Window.createOpenEnded(history.createWindow(ageDays).startNanos()),
            createCells(latitude));
    return new Plan(
        "city",
        "zone (%d/2)".formatted(number),
        1,
        Noise.UNSTATED,
        false,
        List.of(),
        List.of(freeze),
        List.of());
  }

  private static CellSet createCells(int latitude) {
    return CellSet.of(
        Cells.H3.gridDisk(Cells.H3.latLngToCell(latitude, -100, 9), 6).stream()
            .limit(100)
            .mapToLong(Long::longValue)
            .toArray());
  }
}

package com.nightjar.skyway.cli.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanAnnotations;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.maintenance.BackupFile;
import java.time.Instant;
import java.util.ArrayList;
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

  @Test
  void mergesFlightWhoseFirstPartAloneHasAnExit() throws Exception {
    List<Plan> parts = linkParts(createParts("exit", 40, 1));
    List<PlanId> ids = new ArrayList<>(addPlans(parts));
    FreezeExit exit = createExit(40, startSeconds + 60);
    ids.set(0, addExit(parts.getFirst(), ids.getFirst(), exit));
    List<Plan> otherParts = linkParts(createParts("two exits", 41, 1));
    List<PlanId> otherIds = addPlans(otherParts);
    FreezeExit earlierExit = createExit(41, startSeconds + 7080);
    addExit(otherParts.get(0), otherIds.get(0), earlierExit);
    addExit(otherParts.get(1), otherIds.get(1), createExit(41, startSeconds + 7140));
    BackupFile.writeFile(directory.resolve("split"), history);
    try (TestCluster cluster = restoreCluster("source", "split", 1, 2)) {
      assertThat(runMerge("--confirm=" + otherIds.getFirst()))
          .contains(
              "Merged 1 of 2",
              "again after " + Instant.EPOCH.plusNanos(earlierExit.getExpiryNanos(AIRSPACE)));

      assertThat(readUnion(cluster.client, ids).options().exit()).isEqualTo(exit);
    }
  }

  @Test
  void listsEveryActivePartOfUnlinkedFlightAndItsExtension() throws Exception {
    List<PlanId> extended = addPlans(createExtendedParts("extended", 40, 1));
    List<PlanId> cancelled = new ArrayList<>(addPlans(createExtendedParts("cancelled", 41, 1)));
    addCancellation("acme", cancelled.remove(1));
    // Five units exceed the capacity, so the extension's last part is excluded.
    List<PlanId> failed = addPlans(createExtendedParts("failed", 42, 5));
    List<PlanId> replaced = addReplacingExtension(createExtendedParts("replaced", 43, 1));
    List<PlanId> truncated = addReplacingExtension(createExtendedParts("truncated", 44, 5));
    BackupFile.writeFile(directory.resolve("split"), history);
    try (TestCluster cluster = restoreCluster("source", "split", 1, 2)) {
      String confirmation =
          Stream.of(extended, cancelled, failed, replaced, truncated)
              .map(ids -> ids.getFirst().toString())
              .collect(Collectors.joining(",", "--confirm=", ""));

      assertThat(runMerge(confirmation)).contains("Merged 4 of 6");

      for (List<PlanId> ids : List.of(extended, cancelled, failed.subList(0, 2), replaced)) {
        readUnion(cluster.client, ids);
      }
      assertThat(runMerge(confirmation))
          .contains("Merged 0 of 2", failed.get(2).toString(), truncated.get(1).toString());
    }
  }

  @Test
  void refusesUnlinkedFlightsWithInterchangeablePartsUntilOneIsCancelled() throws Exception {
    List<PlanId> first = addPlans(createParts("ambiguous", 40, 1));
    List<PlanId> second = addPlans(createParts("ambiguous", 41, 1));
    addPlans(createParts("resolved", 42, 1)).forEach(id -> addCancellation("acme", id));
    List<PlanId> resolved = addPlans(createParts("resolved", 43, 1));
    BackupFile.writeFile(directory.resolve("split"), history);
    try (TestCluster cluster = restoreCluster("source", "split", 1, 2)) {
      assertThat(runMerge("--confirm=%s,%s".formatted(first.getFirst(), resolved.getFirst())))
          .contains("Merged 1 of 2", "must cancel the flights that are not flown")
          .contains(Stream.concat(first.stream(), second.stream()).map(PlanId::toString).toList());

      readUnion(cluster.client, resolved);
    }
  }

  /** Returns the shared first part, the short flight's last part, and the extension's others. */
  private List<Plan> createExtendedParts(String reference, int latitude, int lastPartUnits) {
    return List.of(
        createPart(reference, latitude, 0, PART_SECONDS, 1),
        createPart(reference, latitude, 1, 3000, 1),
        createPart(reference, latitude, 1, PART_SECONDS, 1),
        createPart(reference, latitude, 2, 600, lastPartUnits));
  }

  /** Returns the ids of the extension, whose second part replaces the short flight's last. */
  private List<PlanId> addReplacingExtension(List<Plan> parts) {
    List<PlanId> shortIds = addPlans(parts.subList(0, 2));
    Plan second =
        parts.get(2).withEffects(parts.get(2).reservations(), List.of(), shortIds.subList(1, 2));
    List<PlanId> laterIds = addPlans(List.of(second, parts.get(3)));
    return List.of(shortIds.getFirst(), laterIds.getFirst(), laterIds.getLast());
  }

  private static FreezeExit createExit(int latitude, long timeSeconds) {
    return new FreezeExit(
        createCells(latitude).getCell(0), 0, timeSeconds * Window.NANOS_PER_SECOND);
  }

  private PlanId addExit(Plan part, PlanId id, FreezeExit exit) {
    Plan amendment =
        part.withEffects(part.reservations(), List.of(), List.of(id))
            .withOptions(new Plan.Options(part.options().ruleVersion(), exit, null, false));
    return addPlans(List.of(amendment)).getFirst();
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
        .mapToObj(index ->
            createPart(
                reference,
                latitude,
                index,
                index < 2 ? PART_SECONDS : 600,
                index == 1 ? secondPartUnits : 1))
        .toList();
  }

  private Plan createPart(
      String reference, int latitude, int index, long durationSeconds, int units) {
    long start = startSeconds + index * PART_SECONDS;
    Reservation reservation =
        new Reservation(createCells(latitude), 1, Window.ofSeconds(start, start + durationSeconds));
    return new Plan(
        "acme", reference, units, 60, false, List.of(reservation), List.of(), List.of());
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

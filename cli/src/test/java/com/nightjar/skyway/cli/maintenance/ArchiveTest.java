package com.nightjar.skyway.cli.maintenance;

import static com.nightjar.skyway.cli.maintenance.TestCluster.createCancellation;
import static com.nightjar.skyway.cli.maintenance.TestCluster.createFlight;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.api.AirspaceJson;
import com.nightjar.skyway.api.LayoutStep;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.StubPageAnswer;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.membership.LayoutChange;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.RetentionEdit;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.server.maintenance.BackupFile;
import com.nightjar.skyway.server.security.Scope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Archives the plans of secure clusters that were restored from a history of 100 days. */
@Execution(ExecutionMode.CONCURRENT)
@Timeout(300)
class ArchiveTest extends ArchiveFixture {

  @Test
  void removesOnlyVerifiedPlansAndAnswersInquiriesFromFiles() throws Exception {
    Path firstFile = archive.resolve("plans-0000000000000000.archive");
    try (TestCluster source = restoreCluster("source", "old", 3, 1)) {
      SkywayClient client = source.client;
      assertThat(runArchive(0, 50, "--dry-run"))
          .contains("Would archive 3 plans", "1 archived plans stay");
      assertThat(archive).doesNotExist();
      assertRefusesEditsThatNoArchiveSupports(client);
      Files.createDirectory(archive);
      Files.writeString(firstFile, "damaged");
      assertThat(runArchive(1, 50)).contains(firstFile.toString());
      assertThat(source.listPlans()).hasSize(6);
      Files.delete(firstFile);

      assertThat(runArchive(0, 50))
          .contains("Archived 3 plans", "r0-0 has freed", "r1-0 has freed", "r2-0 has freed");

      assertThat(runArchive(0, 50)).contains("Archived 0 plans");
      assertResponsesAfterFirstArchive(source);
      assertThat(runInquiry(1, 98)).contains("only in the archive");
      assertThat(runInquiry(0, 45)).contains("boundary");
      assertThat(runInquiry(0, 98, "--archive=" + archive, "--held")).contains("flown");
      assertThat(runInquiry(0, 60, "--archive=" + archive))
          .contains("booking", "cancelled by acme/cancel at");
      assertThat(runInquiry(0, 60, "--archive=" + archive, "--held")).doesNotContain("booking");

      assertThat(runArchive(0, 10)).contains("Archived 3 plans");

      assertThat(runInquiry(1, 45, "--archive=" + firstFile))
          .contains(firstFile + " ends", "missing");
      Files.delete(firstFile);
      assertThat(runInquiry(0, 45, "--archive=" + archive)).contains("boundary");
      assertThat(runInquiry(1, 98, "--archive=" + archive))
          .contains("the file that ends there is missing");
    }
  }

  @Test
  void backupsAndReshardingOfPrunedClusterKeepDigestAndConstraints() throws Exception {
    String digest;
    try (TestCluster source = restoreCluster("source", "old", 1, 1)) {
      runArchive(0, 50);
      runOnSource(0, "backup", "--output=" + directory.resolve("backups/full"));
      source.client.submitPlan(createFlight("new", 2, TestCluster.createWindow()));
      runOnSource(
          0,
          "backup",
          "--output=" + directory.resolve("backups/next"),
          "--since=" + directory.resolve("backups/full"));
      digest = source.client.readState().digest();
    }
    assertThat(
            runOnSource(
                0,
                "backup",
                "--output=" + directory.resolve("stopped"),
                "--data-root=" + directory.resolve("source/data")))
        .contains(digest);

    try (TestCluster target = restoreCluster("target", "backups", 1, 2)) {
      assertThat(target.client.readState().digest()).isEqualTo(digest);
      assertThat(target.client.readState().admitted()).isEqualTo(6);
      assertResponsesAfterFirstArchive(target);
    }
  }

  private void assertRefusesEditsThatNoArchiveSupports(SkywayClient client) {
    ArchivedRange old =
        new ArchivedRange(flown.position(), createWindow(50).getStartSeconds(), List.of());
    assertThatThrownBy(() -> submitEdit(client, old)).hasMessageContaining("digest");
    assertThatThrownBy(() ->
            submitEdit(
                client,
                new ArchivedRange(flown.position(), createWindow(0).getStartSeconds(), List.of())))
        .hasMessageContaining("cutoff");
  }

  @Test
  void refusesEditThatRemovesNeededPlan() throws Exception {
    DecidedPlan lifting = history.addPlan(66, createCancellation(closure.getId()));
    DecidedPlan repetition =
        history.addPlan(65, createCancellation(closure.getId()).withReference("repetition"));
    BackupFile.writeFile(directory.resolve("lifted"), history);
    StateSummary summary = history.scanPlans(_ -> {});
    try (TestCluster source = restoreCluster("source", "lifted", 1, 2)) {
      SkywayClient client = source.client;
      List<DecidedPlan> neededPlans = List.of(closure, boundary, lifting, repetition);
      for (DecidedPlan omitted : neededPlans) {
        ArchivedRange range =
            createRange(64, neededPlans.stream().filter(plan -> !plan.equals(omitted)));
        assertThatThrownBy(() -> submitEdit(client, 0, range, summary))
            .hasMessageContaining("removes plan " + omitted.getId());
      }
      ArchivedRange valid = createRange(64, neededPlans.stream());
      assertThat(submitEdit(client, 0, valid, summary)).isEqualTo(PlanStatus.ADMITTED);
      assertThat(submitEdit(client, 0, valid, summary)).isEqualTo(PlanStatus.ADMITTED);

      ArchivedRange reviving = createRange(63, Stream.of(flown));
      assertThatThrownBy(() -> submitEdit(client, 1, reviving, summary))
          .hasMessageContaining("already removed");
      assertThatThrownBy(() -> submitEdit(client, 2, reviving, summary))
          .hasMessageContaining("base_version is 2");
      assertThat(submitEdit(client, 0, reviving, summary)).isEqualTo(PlanStatus.EXCLUDED);
    }
  }

  @Test
  void refusesEditThatRemovesExcludedAmendmentOfKeptPlan() throws Exception {
    Plan flight = createFlight("kept", 3, createWindow(60));
    Plan emergency =
        new Plan(
            "acme",
            "kept",
            flight.units(),
            flight.noiseDb(),
            true,
            flight.reservations(),
            List.of(),
            List.of());
    DecidedPlan kept = history.addPlan(66, emergency);
    Constraint cap = new Constraint.CapacityCap(createWindow(60), getCells(3), 1, 0);
    history.addPlan(65, flight.withEffects(List.of(), List.of(cap), List.of()));
    DecidedPlan amendment =
        history.addPlan(
            64, flight.withEffects(flight.reservations(), List.of(), List.of(kept.getId())));
    assertThat(amendment.verdict().conflict().rule()).isEqualTo(Rule.CAPACITY);
    BackupFile.writeFile(directory.resolve("amended"), history);
    StateSummary summary = history.scanPlans(_ -> {});

    try (TestCluster source = restoreCluster("source", "amended", 1, 2)) {
      ArchivedRange unsafe = createRange(63, Stream.of(closure, boundary, kept));
      assertThatThrownBy(() -> submitEdit(source.client, 0, unsafe, summary))
          .hasMessageContaining("removes plan " + amendment.getId());
      ArchivedRange safe = createRange(63, Stream.of(closure, boundary, kept, amendment));
      assertThat(submitEdit(source.client, 0, safe, summary)).isEqualTo(PlanStatus.ADMITTED);
    }
  }

  @Test
  void repeatedRunAddsReplacementsSinceItsFileWasWritten() throws Exception {
    try (TestCluster source = restoreCluster("source", "old", 1, 1)) {
      StateSummary summary =
          StateSummary.EMPTY.addPlan(closure, List.of()).addPlan(flown, List.of());
      BackupFile.writeFile(
          archive.resolve("plans-0000000000000000.archive"),
          new RunningCluster(new RunningCluster(source.client, null), flown.position(), summary));
      PlanId withdrawal = source.client.submitPlan(createCancellation(flown.getId())).id();

      Path partial = Files.createFile(archive.resolve("plans-0000000000000000.archive.1.partial"));

      assertThat(runArchive(0, 50)).contains("Archived 2 plans");

      assertThat(partial).doesNotExist();

      assertThat(runInquiry(0, 98, "--archive=" + archive, "--json"))
          .contains(withdrawal.toString());
    }
  }

  @Test
  @Execution(ExecutionMode.SAME_THREAD)
  void keepsFileWithPlansThatRestoreLostAndContinuesWithoutIt() throws Exception {
    history.addPlan(66, createFlight("lost", 3, createWindow(60)));
    Path file = archive.resolve("plans-0000000000000000.archive");
    BackupFile.writeFile(file, history);

    try (TestCluster _ = restoreCluster("source", "old", 1, 1)) {
      assertThat(runArchive(1, 10)).contains("in another directory");
      Files.move(file, directory.resolve("lost.archive"));
      assertThat(runArchive(0, 10)).contains("Archived 6 plans");
    }
  }

  @Test
  void ordersOnlyPlansThatNoArchivedPlanCanAffect() throws Exception {
    try (TestCluster source = restoreCluster("source", "old", 1, 1)) {
      runArchive(0, 50);
      PlanId id = source.client.submitPlan(createFlight("new", 2, TestCluster.createWindow())).id();

      assertThat(
              runOnSource(
                  0, "order", "--after=" + Positions.formatPosition(cancellation.position())))
          .contains(id.toString());
      assertThat(
              runOnSource(1, "order", "--after=" + Positions.formatPosition(boundary.position())))
          .contains("only in the archive");
    }
  }

  @Test
  @Execution(ExecutionMode.SAME_THREAD)
  void archivesPlansWhoseIdsHaveAnEarlierDefaultNoise() throws Exception {
    Airspace earlier =
        AirspaceJson.parseAirspace(ResponseJson.formatResponse(Map.of("default_noise_db", 75)));
    List<Reservation> reservations = createFlight("any", 3, createWindow(60)).reservations();
    for (int noiseDb : List.of(70, 75)) {
      history.addPlan(
          66,
          PlanCodec.encodePlan(
              new Plan("acme", "noisy", 1, noiseDb, false, reservations, List.of(), List.of()),
              earlier));
    }
    BackupFile.writeFile(directory.resolve("noisy"), history);

    try (TestCluster _ = restoreCluster("source", "noisy", 1, 1)) {
      assertThat(runArchive(0, 10)).contains("Archived 8 plans");
    }
  }

  @Test
  @Execution(ExecutionMode.SAME_THREAD)
  void withdrawsConstraintOfOperatorAfterArchive() throws Exception {
    try (TestCluster source = restoreCluster("source", "old", 1, 1)) {
      runArchive(0, 50);

      runOnSource(0, "operator", "plans", "acme", "--withdraw");

      assertThat(source.client.readPlan(closure.getId()).active()).isFalse();
    }
  }

  @Test
  @Execution(ExecutionMode.SAME_THREAD)
  void restoredClusterCommitsTheFilesOfItsPredecessor() throws Exception {
    try (TestCluster _ = restoreCluster("source", "old", 1, 1)) {
      runArchive(0, 50);
      runArchive(0, 10);
    }
    Files.move(directory.resolve("source"), directory.resolve("lost"));

    try (TestCluster _ = restoreCluster("source", "old", 1, 1)) {
      assertThat(runArchive(0, 10, "--dry-run")).contains("Would archive 6 plans");
      assertThat(runArchive(0, 10)).containsSubsequence("Archived 3 plans", "Archived 3 plans");
      assertThat(runArchive(0, 10)).contains("Archived 0 plans");
      assertThat(runInquiry(0, 98, "--archive=" + archive, "--no-session")).contains("flown");
    }
  }

  @Test
  @Execution(ExecutionMode.SAME_THREAD)
  void rebalancesAfterRestoreThatLostAWeek() throws Exception {
    history.setAgeDays(8);
    BackupFile.writeFile(directory.resolve("outdated"), history);

    try (TestCluster _ = restoreCluster("source", "outdated", 1, 1)) {
      assertThat(runOnSource(0, "layout", "change", "--rebalance", "--partitions=2"))
          .contains("The change is complete");
    }
  }

  @Test
  @Execution(ExecutionMode.SAME_THREAD)
  void keepsMorePlansThanOneChangeCanName() throws Exception {
    for (int index = 0; index < 56_000; index++) {
      // A plan that names a kept one is kept too, and costs the engine less than a constraint.
      history.addPlan(66, createCancellation(closure.getId()).withReference("lifting " + index));
    }
    BackupFile.writeFile(directory.resolve("large"), history);

    try (TestCluster source = restoreCluster("source", "large", 1, 1)) {
      // An earlier run wrote the file, and failed after the first of its changes.
      RunningCluster cluster = new RunningCluster(source.client, null);
      BackupFile.writeFile(
          archive.resolve("plans-0000000000000000.archive"),
          new RunningCluster(
              cluster,
              cluster.streamRecords().toList().getLast().getPosition(),
              history.scanPlans(_ -> {})));
      ArchivedRange range =
          new ArchivedRange(
              flown.position(), createWindow(50).getStartSeconds(), List.of(closure.position()));
      submitEdit(
          source.client,
          0,
          range,
          StateSummary.EMPTY.addPlan(closure, List.of()).addPlan(flown, List.of()));

      assertThat(runArchive(0, 10)).contains("Archived 56004 plans", "56001 archived plans stay");

      assertThat(runArchive(0, 10)).contains("Archived 0 plans", "56001 archived plans stay");
      assertThat(runInquiry(0, 98, "--archive=" + archive)).contains("flown");
    }
  }

  @Test
  void layoutChangeStartsOnlyFromCurrentArchive() throws Exception {
    try (TestCluster source = restoreCluster("source", "old", 1, 1)) {
      SkywayClient client = source.client;
      Layout layout = client.readJson(LayoutStep.PATH, ClusterLayouts.class).current();
      LayoutChange outdated =
          new LayoutChange(
              UUID.randomUUID(),
              layout.id(),
              layout.topology(),
              layout.shardMap(),
              List.of(),
              Positions.ORIGIN,
              Positions.ORIGIN);
      runArchive(0, 50);
      client.callNode(
          layout.topology().nodes().getFirst(),
          LayoutStep.PATH,
          ResponseJson.formatResponse(LayoutStep.createPreparation(outdated)),
          Object.class);
      while (!client
          .readJson(LayoutStep.PATH, ClusterLayouts.class)
          .abandonedIds()
          .contains(outdated.id())) {
        Thread.sleep(100);
      }

      assertThat(runOnSource(0, "layout", "change", "--partitions=2"))
          .contains("The change is complete");
      assertThat(client.readState().admitted()).isEqualTo(5);
      assertResponsesAfterFirstArchive(source);
    }
  }

  private ArchivedRange createRange(int throughAgeDays, Stream<DecidedPlan> keptPlans) {
    return new ArchivedRange(
        Positions.createPosition(createWindow(throughAgeDays).startNanos() / 1000, 0),
        createWindow(50).getStartSeconds(),
        keptPlans.map(DecidedPlan::position).toList());
  }

  private static void submitEdit(SkywayClient client, ArchivedRange range) {
    submitEdit(client, 0, range, StateSummary.EMPTY);
  }

  private static PlanStatus submitEdit(
      SkywayClient client, long baseVersion, ArchivedRange range, StateSummary summary) {
    RetentionEdit edit = RetentionEdit.of(ArchivedRange.NONE, range, summary);
    return client
        .submitPlan(new ConfigurationChange(baseVersion, edit).toPlan("acme", "edit"))
        .status();
  }

  private void assertResponsesAfterFirstArchive(TestCluster cluster) throws IOException {
    SkywayClient client = cluster.client;
    String through = Positions.formatPosition(booking.position());
    assertThat(client.submitPlan(flown.plan().decodePlan()))
        .extracting(
            SubmitAnswer::id, SubmitAnswer::status, SubmitAnswer::position, SubmitAnswer::active)
        .containsExactly(
            flown.getId(), PlanStatus.ADMITTED, Positions.formatPosition(flown.position()), true);
    assertThatThrownBy(() -> client.submitPlan(booking.plan().decodePlan()))
        .hasMessageContaining("replaced by " + cancellation.getId());
    Plan unsaved = flown.plan().decodePlan().withReference("unsaved");
    assertArchived(() -> client.submitPlan(unsaved));
    assertThatThrownBy(() -> client.readPlan(client.computePlanId(unsaved)))
        .extracting("code")
        .isEqualTo(ErrorCode.NOT_FOUND);
    assertArchived(() -> client.submitPlan(createCancellation(flown.getId())));
    assertThat(
            client.submitFlight(flown.plan().decodePlan(), Duration.ofMinutes(10)).verdict().id())
        .isEqualTo(flown.getId());
    assertArchived(cluster::listPlans);
    assertArchived(() -> client.readJson("/v1/feed?after=" + through, Object.class));
    assertArchived(
        () -> client.readJson("/v1/plans/" + excluded.getId() + "/explanation", Object.class));
    assertArchived(
        () -> client.readJson("/v1/plans/" + cancellation.getId() + "/order", Object.class));
    for (String suffix : List.of("", "/explanation", "/certificate", "/order", "/clearance")) {
      assertArchived(() -> client.readJson("/v1/plans/" + flown.getId() + suffix, Object.class));
    }
    assertThat(client.listPlans(through, 1, false).plans())
        .extracting(ListedPlan::id)
        .containsExactly(boundary.getId());
    ListingAnswer retained =
        client.readJson("/v1/plans?retained=true&limit=2", ListingAnswer.class);
    assertThat(retained.plans())
        .extracting(ListedPlan::id)
        .containsExactly(closure.getId(), boundary.getId());
    assertThat(retained.archivedThrough()).isEqualTo(through);
    assertThat(client.listQuarantineQueue()).isEmpty();
    assertThat(client.submitPlan(cancellation.plan().decodePlan()).position())
        .isEqualTo(Positions.formatPosition(cancellation.position()));
    assertThat(client.submitPlan(createFlight("closed", 1, TestCluster.createWindow())).status())
        .isEqualTo(PlanStatus.EXCLUDED);
    String operatorToken = signToken(Scope.PLANS);
    try (SkywayClient operator =
        SkywayClient.connect(cluster.clientConfig.withToken(() -> operatorToken))) {
      assertThat(operator.submitPlan(excluded.plan().decodePlan()).conflict().core())
          .containsExactly(booking.getId());
      assertThat(operator.readPlan(excluded.getId()).conflict().core())
          .containsExactly(booking.getId());
      assertThatThrownBy(() -> operator.readJson(StubPageAnswer.PATH, Object.class))
          .extracting("code")
          .isEqualTo(ErrorCode.FORBIDDEN);
    }
  }

  private static void assertArchived(Runnable request) {
    assertThatThrownBy(request::run).extracting("code").isEqualTo(ErrorCode.ARCHIVED);
  }
}

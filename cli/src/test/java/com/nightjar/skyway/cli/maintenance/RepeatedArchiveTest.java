package com.nightjar.skyway.cli.maintenance;

import static com.nightjar.skyway.cli.maintenance.TestCluster.createCancellation;
import static com.nightjar.skyway.cli.maintenance.TestCluster.createFlight;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.model.Archive;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RetentionEdit;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.maintenance.BackupFile;
import com.nightjar.skyway.server.security.Scope;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs of {@code archive} that follow a restore or a failed run, and the checks of its change. */
@Timeout(300)
class RepeatedArchiveTest extends ArchiveFixture {
  private static final String FIRST_FILE_NAME = "plans-0000000000000000.archive";

  @Test
  void nodesFreeTheSpaceOfEachFileBeforeTheNextStarts() throws Exception {
    try (TestCluster _ = restoreCluster("source", "old", 1, 1)) {
      assertThat(runArchive(0, 50, "--max-file-plans=2"))
          .containsSubsequence("Archived 2 plans", "has freed", "Archived 1 plans", "has freed");

      assertThat(runInquiry(0, 98, "--archive=" + archive, "--json"))
          .contains(flown.getId().toString());
      assertThat(runInquiry(0, 60, "--archive=" + archive, "--json"))
          .contains(booking.getId().toString());
    }
  }

  @Test
  void fileFromBeforeRestoreHidesNoLaterReplacement() throws Exception {
    OldHistory restored = new OldHistory();
    Constraint freeze = new Constraint.Freeze(createWindow(80), getCells(0));
    PlanId freezeId =
        restored
            .addPlan(100, createClosure().withEffects(List.of(), List.of(freeze), List.of()))
            .getId();
    restored.addPlan(40, createFlight("later", 1, createWindow(39)));
    BackupFile.writeFile(directory.resolve("frozen"), restored);
    try (TestCluster _ = restoreCluster("source", "frozen", 1, 1)) {
      runArchive(0, 90);
      runArchive(0, 10);
    }
    Files.move(directory.resolve("source"), directory.resolve("lost"));

    try (TestCluster source = restoreCluster("source", "frozen", 1, 1)) {
      PlanId replacement = source.client.submitPlan(createCancellation(freezeId)).id();

      for (int ageDays : List.of(50, 10)) {
        assertThat(runArchive(0, ageDays)).contains("Archived 1 plans");
        for (int startAgeDays : List.of(95, 80)) {
          assertThat(
                  runInquiry(
                      0,
                      startAgeDays,
                      "--archive=" + archive,
                      "--json",
                      "--no-session",
                      "--end=" + Instant.ofEpochSecond(freeze.window().getEndSeconds())))
              .contains(replacement.toString());
        }
      }
    }
  }

  @Test
  void changeThatCommitsAfterFailedRerunLosesNoReplacement() throws Exception {
    try (TestCluster source = restoreCluster("source", "old", 1, 1)) {
      // The first run wrote its file, and timed out while its change was in progress.
      StateSummary summary = writePendingFile(source);
      Path obstacle =
          Files.createDirectories(archive.resolve("." + FIRST_FILE_NAME).resolve("obstacle"));
      runArchive(1, 50);
      Files.delete(obstacle);
      PlanId withdrawal = source.client.submitPlan(createCancellation(flown.getId())).id();
      assertThat(source.client.submitPlan(createChange(flown, summary, closure)).status())
          .isEqualTo(PlanStatus.ADMITTED);

      runArchive(0, 50);

      assertThat(runInquiry(0, 98, "--archive=" + archive, "--json"))
          .contains(withdrawal.toString());
    }
  }

  @Test
  void inquiryShowsWithdrawalDuringRunThatWasKilledAfterItsCommit() throws Exception {
    try (TestCluster source = restoreCluster("source", "old", 1, 1)) {
      StateSummary summary = writePendingFile(source);
      PlanId withdrawal = source.client.submitPlan(createCancellation(flown.getId())).id();
      assertThat(source.client.submitPlan(createChange(flown, summary, closure)).status())
          .isEqualTo(PlanStatus.ADMITTED);
      while (source.client.listRetainedAreaHistory(getCells(0), createWindow(98)).stream()
          .anyMatch(plan -> plan.id().equals(flown.getId()))) {
        Thread.sleep(200);
      }
      token = signToken(Scope.READ);

      assertThat(runInquiry(0, 98, "--archive=" + archive, "--json"))
          .contains(withdrawal.toString());
    }
  }

  @Test
  void restoresFromBackupThatStartsAtOrInsideArchiveFile() throws Exception {
    try (TestCluster _ = restoreCluster("source", "old", 1, 1)) {
      runArchive(0, 50);
      runOnSource(0, "backup", "--output=" + directory.resolve("inside"));
    }
    Files.move(directory.resolve("source"), directory.resolve("first"));
    Files.delete(archive.resolve(FIRST_FILE_NAME));
    try (TestCluster _ = restoreCluster("source", "old", 1, 1)) {
      runArchive(0, 10);
    }

    for (String backupName : List.of("old", "inside")) {
      Path backup = Files.copy(directory.resolve(backupName), archive.resolve(backupName));
      try (TestCluster restored = restoreCluster("from-" + backupName, "archive", 1, 1)) {
        assertThatThrownBy(() -> restored.client.submitPlan(booking.plan().decodePlan()))
            .hasMessageContaining("replaced by " + cancellation.getId());
        for (DecidedPlan plan : List.of(closure, flown, excluded, cancellation)) {
          assertThat(restored.client.submitPlan(plan.plan().decodePlan()).position())
              .isEqualTo(Positions.formatPosition(plan.position()));
        }
      }
      Files.delete(backup);
    }
  }

  @Test
  void refusesChangeThatRemovesExcludedAmendmentOfKeptConstraint() throws Exception {
    Plan flight = createFlight("closure", 1, createWindow(60));
    Constraint cap =
        createClosure()
            .constraints()
            .getFirst()
            .withWindow(new Window(createWindow(100).startNanos(), createWindow(60).endNanos()));
    DecidedPlan amendment =
        history.addPlan(
            66, flight.withEffects(flight.reservations(), List.of(cap), List.of(closure.getId())));
    assertThat(amendment.verdict().conflict().rule()).isEqualTo(Rule.CAPACITY);
    StateSummary summary = BackupFile.writeFile(directory.resolve("amended"), history);

    try (TestCluster source = restoreCluster("source", "amended", 1, 2)) {
      assertThatThrownBy(
              () -> source.client.submitPlan(createChange(amendment, summary, closure, boundary)))
          .hasMessageContaining("removes plan " + amendment.getId());
      assertThat(runArchive(0, 10)).contains("Archived 7 plans", "2 archived plans stay");
    }
  }

  @Test
  void timeoutOfChangeGrowsWithKeptPlans() throws Exception {
    for (int index = 0; index < 9000; index++) {
      history.addPlan(66, createCancellation(closure.getId()).withReference("lifting " + index));
    }
    BackupFile.writeFile(directory.resolve("large"), history);
    try (TestCluster source = restoreCluster("source", "large", 1, 1)) {
      Duration timeout = Duration.ofMillis(1);
      StringWriter output = new StringWriter();

      new Archiver(
              source.client,
              source.clientConfig.withTimeouts(timeout, timeout),
              "acme",
              Files.createDirectory(archive),
              Duration.ofDays(10),
              Long.MAX_VALUE,
              new PrintWriter(output))
          .archivePlans();

      assertThat(output.toString()).contains("9001 archived plans stay");
    }
  }

  /** Writes what a run leaves before it commits the plans through {@code flown}. */
  private StateSummary writePendingFile(TestCluster source) throws IOException {
    StateSummary summary = StateSummary.EMPTY.addPlan(closure, List.of()).addPlan(flown, List.of());
    BackupFile.writeFile(
        archive.resolve(FIRST_FILE_NAME),
        new RunningCluster(new RunningCluster(source.client, null), flown.position(), summary));
    Files.writeString(archive.resolve(".pending"), FIRST_FILE_NAME);
    return summary;
  }

  private Plan createChange(DecidedPlan lastPlan, StateSummary summary, DecidedPlan... keptPlans) {
    ArchivedRange range =
        new ArchivedRange(
            lastPlan.position(),
            createWindow(50).getStartSeconds(),
            Stream.of(keptPlans).map(DecidedPlan::position).toList());
    return new ConfigurationChange(0, RetentionEdit.of(ArchivedRange.NONE, range, summary))
        .toPlan("acme", Archive.CHANGE_REFERENCE);
  }
}

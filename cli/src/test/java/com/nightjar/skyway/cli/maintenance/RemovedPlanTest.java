package com.nightjar.skyway.cli.maintenance;

import static com.nightjar.skyway.cli.maintenance.TestCluster.createCancellation;
import static com.nightjar.skyway.cli.maintenance.TestCluster.createFlight;
import static com.nightjar.skyway.cli.maintenance.TestCluster.runCommand;
import static com.nightjar.skyway.cli.maintenance.TestCluster.writeTopology;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.AirspaceJson;
import com.nightjar.skyway.api.FeedEvent;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.client.Feed;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.maintenance.BackupFile;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.storage.Directories;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a cluster still answers for the plans that an archive has removed. */
@Timeout(300)
class RemovedPlanTest extends ArchiveFixture {
  @Test
  void withdrawalDuringRunReachesFileAndOwnersFeed() throws Exception {
    try (TestCluster source = restoreCluster("source", "old", 1, 1);
        SkywayClient authority = connectAs(source, "authority", Scope.AUTHORITY);
        SkywayClient owner = connectAs(source, "acme", Scope.PLANS)) {
      String after = owner.readState().appliedSet().through();
      Plan withdrawal = changeOperator(createCancellation(flown.getId()), "authority");
      StringWriter progress =
          new StringWriter() {
            @Override
            public void flush() {
              if (toString().contains("Verifying")) {
                authority.submitPlan(withdrawal);
              }
            }
          };

      Files.createDirectory(archive);
      new Archiver(
              source.client,
              source.clientConfig,
              "acme",
              archive,
              Duration.ofDays(50),
              Long.MAX_VALUE,
              new PrintWriter(progress, true))
          .archivePlans();

      assertThat(runArchive(0, 50)).contains("Archived 0 plans", "has freed");
      assertThat(runInquiry(0, 98, "--archive=" + archive, "--json"))
          .contains(owner.computePlanId(withdrawal).toString());
      owner.submitPlan(createFlight("last", 2, TestCluster.createWindow()));
      try (Feed feed = owner.openFeed(after)) {
        FeedEvent event = feed.takeEvent();
        while (event.type() == FeedEvent.Type.PROGRESS) {
          event = feed.takeEvent();
        }
        assertThat(event.replaced()).containsExactly(flown.getId());
      }
    }
  }

  @Test
  void emptyNodeAndReshardedClusterRepeatVerdictsOfRemovedPlans() throws Exception {
    List<DecidedPlan> conflictingPlans = new ArrayList<>();
    for (int index = 0; index < 20_000; index++) {
      conflictingPlans.add(
          history.addPlan(
              66, changeOperator(createFlight("rival " + index, 0, createWindow(45)), "rival")));
    }
    BackupFile.writeFile(directory.resolve("large"), history);
    try (TestCluster source = restoreCluster("source", "large", 3, 1)) {
      runArchive(0, 10);
      // The client's node is the last.
      source.nodes.getProcess("r2-0").killProcess();
      source.nodes.getProcess("r2-0").waitForExit();
      Directories.deleteTree(directory.resolve("source/data/r2-0"));
      source.nodes.startNode("r2-0");
      source.nodes.waitUntilHealthy();

      assertRepeatsExclusions(source, conflictingPlans);
    }
    runCommand(
        0,
        "reshard",
        "--cluster=" + directory.resolve("source/cluster"),
        "--data-root=" + directory.resolve("source/data"),
        "--topology=" + writeTopology(directory.resolve("target.json"), 1, 2),
        "--output=" + directory.resolve("target/cluster"),
        "--output-data-root=" + directory.resolve("target/data"));
    try (TestCluster target = new TestCluster(directory.resolve("target"), token)) {
      assertRepeatsExclusions(target, conflictingPlans);
    }
  }

  @Test
  void resendNamesCurrentAmendmentAndHidesOtherOperatorEmergency() throws Exception {
    Plan flight = createFlight("preempted", 3, createWindow(60));
    PlanId flightId = history.addPlan(66, flight).getId();
    history.addPlan(
        66,
        new Plan(
            "rival",
            "emergency",
            4,
            60,
            true,
            flight.reservations(),
            List.of(),
            List.of(flightId)));
    List<DecidedPlan> chain = new ArrayList<>();
    for (Window window : List.of(createWindow(60), createWindow(59), TestCluster.createWindow())) {
      Constraint cap = new Constraint.CapacityCap(window, getCells(4), 1, 0);
      List<PlanId> targets = chain.isEmpty() ? List.of() : List.of(chain.getLast().getId());
      chain.add(history.addPlan(66, flight.withEffects(List.of(), List.of(cap), targets)));
    }
    BackupFile.writeFile(directory.resolve("chains"), history);

    try (TestCluster source = restoreCluster("source", "chains", 1, 1);
        SkywayClient owner = connectAs(source, "acme", Scope.PLANS)) {
      runArchive(0, 10);

      Topology.Node node = source.cluster.getTopology().nodes().getFirst();
      assertThat(
              owner
                  .callNode(
                      node, "/v1/plans", ResponseJson.formatResponse(flight), SubmitAnswer.class)
                  .replacedBy())
          .isEqualTo(PlanId.REDACTED);
      byte[] firstCap = ResponseJson.formatResponse(chain.getFirst().plan().decodePlan());
      assertThat(source.client.callNode(node, "/v1/plans", firstCap, SubmitAnswer.class).current())
          .isEqualTo(chain.getLast().getId());
    }
  }

  private void assertRepeatsExclusions(TestCluster cluster, List<DecidedPlan> conflictingPlans)
      throws IOException {
    try (SkywayClient otherOperatorClient = connectAs(cluster, "rival", Scope.PLANS);
        SkywayClient owner = connectAs(cluster, "acme", Scope.PLANS)) {
      for (int index = conflictingPlans.size() - 1; index >= 0; index -= 499) {
        SubmitAnswer answer =
            otherOperatorClient.submitPlan(conflictingPlans.get(index).plan().decodePlan());
        assertThat(answer.position())
            .isEqualTo(Positions.formatPosition(conflictingPlans.get(index).position()));
        assertThat(answer.conflict().core()).containsExactly(PlanId.REDACTED);
      }
      assertThat(owner.submitPlan(excluded.plan().decodePlan()).conflict().core())
          .containsExactly(booking.getId());
    }
  }

  @Test
  void releasesMorePlansThanOneChangeCanName() throws Exception {
    Constraint cap = new Constraint.CapacityCap(createWindow(30), getCells(3), 1, 0);
    PlanId capId =
        history
            .addPlan(66, createClosure().withEffects(List.of(), List.of(cap), List.of()))
            .getId();
    for (int index = 0; index < 21_000; index++) {
      history.addPlan(66, createCancellation(capId).withReference("lifting " + index));
    }
    history.addPlan(15, createFlight("recent", 0, createWindow(14)));
    BackupFile.writeFile(directory.resolve("large"), history);

    try (TestCluster source = restoreCluster("source", "large", 1, 1)) {
      assertThat(runArchive(0, 40)).contains("; 21002 archived plans stay");
      assertThat(runArchive(0, 20)).contains("Archived 0 plans", "; 21002 archived plans stay");

      assertThat(runArchive(0, 10)).contains("Archived 1 plans", "; 1 archived plans stay");

      assertThat(
              source
                  .client
                  .readConfiguration()
                  .toConfiguration()
                  .getArchive()
                  .range()
                  .keptPositions())
          .containsExactly(closure.position());
    }
  }

  @Test
  void onlyEntryWhoseRevisionWasAdmittedStaysReviewed() throws Exception {
    Path airspaceFile =
        Files.writeString(
            directory.resolve("airspace.json"),
            """
            {"max_linked_corridors": 2, "corridor_networks": [{"name": "net", "corridors": [
              {"name": "a", "cells": []}, {"name": "b", "cells": []}, {"name": "c", "cells": []}]}]}
            """);
    OldHistory reviews =
        new OldHistory(AirspaceJson.parseAirspace(Files.readAllBytes(airspaceFile)));
    Constraint choice =
        new Constraint.CorridorConstraint(
            Window.createOpenEnded(createWindow(80).startNanos()), true, List.of("a", "b", "c"), 1);
    for (String outcome : List.of("admitted", "excluded", "unsaved")) {
      PlanId entry =
          reviews
              .addPlan(
                  80,
                  createClosure()
                      .withEffects(List.of(), List.of(choice), List.of())
                      .withReference(outcome))
              .getId();
      EncodedPlan revision =
          PlanCodec.encodePlan(createFlight(outcome, 0, createWindow(79)), reviews.getAirspace());
      reviews.addPlan(80, createCancellation(entry).withReference("revised as " + revision.id()));
      if (!outcome.equals("unsaved")) {
        reviews.addPlan(80, revision);
      }
    }
    BackupFile.writeFile(directory.resolve("reviews"), reviews);
    Files.move(directory.resolve("cluster"), directory.resolve("unused"));
    runCommand(
        0,
        "init",
        "--topology=" + directory.resolve("topology.json"),
        "--airspace=" + airspaceFile,
        "--output=" + directory.resolve("cluster"));
    token = signToken(Scope.values());

    try (TestCluster source = restoreCluster("source", "reviews", 1, 1)) {
      runArchive(0, 10);

      assertThat(source.client.listQuarantineQueue())
          .extracting(ListedPlan::reference)
          .containsExactly("excluded", "unsaved");
    }
  }

  private SkywayClient connectAs(TestCluster cluster, String operator, Scope scope)
      throws IOException {
    String operatorToken = signToken(operator, scope);
    return SkywayClient.connect(cluster.clientConfig.withToken(() -> operatorToken));
  }

  private static Plan changeOperator(Plan plan, String operator) {
    return new Plan(
        operator,
        plan.reference(),
        plan.units(),
        plan.noiseDb(),
        false,
        plan.reservations(),
        plan.constraints(),
        plan.replaces());
  }
}

package com.nightjar.skyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.checker.Violation;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.RuleEdit;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.server.salvage.SalvageReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Disasters within one layout. {@link Disaster} compares each result with what the clients saw. */
final class SalvageShardTest extends SalvageFixture {
  private static final int STARTED_SLOT_OFFSET = -10;

  @Test
  void losesNothingIfEachShardHasQuorum() throws Exception {
    startCluster(3, 2);
    Acknowledgement crossing = admitPlan(createFullFlight(0, 0, 1));
    Acknowledgement last =
        script.awaitResult(script.sendPlan(script.getNode(0, 0), createFullFlight(1, 0)));
    SalvageResult result =
        createDisaster().addSurvivors(script.cluster.getNodes()).salvageCluster();
    assertThat(List.of(crossing, last)).allMatch(result::isActive);
    assertThat(result.report.inDoubt()).isEmpty();
    assertThat(result.report.hasDamagedZones()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void decidesFromLogOfOnlySurvivor(boolean haveEmptyNodesRun) throws Exception {
    startCluster(3, 1);
    SimulatedNode survivor = script.getNode(0, 0);
    DiskImage checkpoint = captureDisk(0, 0);
    Acknowledgement first = admitPlan(createFullFlight(0, 0));
    Acknowledgement conflictingPlan = submitPlan(createFullFlight(0, 0), Status.EXCLUDED);
    script.loop.runFor(ScriptedCluster.SECOND_MICROS);
    if (haveEmptyNodesRun) {
      survivor.crashNode();
      script
          .cluster
          .getNodes()
          .subList(1, 3)
          .forEach(node -> node.replaceDisk(node.createEmptyDisk()));
      script.cluster.getNodes().forEach(SimulatedNode::startNode);
      script.loop.runFor(8 * ScriptedCluster.SECOND_MICROS);
    }
    SalvageResult result =
        (haveEmptyNodesRun
                ? createDisaster().addSurvivors(script.cluster.getNodes())
                : createDisaster().addSurvivor(captureDisk(0, 0).withStoresOf(checkpoint)))
            .salvageCluster();
    assertThat(List.of(first, conflictingPlan)).allMatch(result::isKept);
    assertThat(result.report.replayedCount()).isEqualTo(haveEmptyNodesRun ? 0 : 2);
    assertThat(result.isDamaged(script.getCell(0))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsChainOfCrossingPlanUnlessItIsStored(boolean hasCheckpoint) throws Exception {
    startCluster(3, 2);
    DiskImage stale = stopNode(1, 0);
    DiskImage checkpoint = captureDisk(0, 2);
    Acknowledgement crossing = admitPlan(createFullFlight(0, 0, 1));
    List<Reservation> bothSlots =
        Stream.of(0, 1).map(slot -> createFullFlight(slot, 0).reservations().getFirst()).toList();
    Acknowledgement conflictingPlan =
        submitPlan(script.createPlan(3, bothSlots, List.of()), Status.EXCLUDED);
    Acknowledgement local = admitPlan(createFullFlight(1, 0));
    Acknowledgement independent = admitPlan(createFullFlight(2, 0));
    script.loop.runFor(hasCheckpoint ? CHECKPOINT_MICROS : ScriptedCluster.SECOND_MICROS);

    DiskImage current = captureDisk(0, 2);
    Disaster disaster =
        createDisaster()
            .addSurvivor(stale)
            .addSurvivor(hasCheckpoint ? current : current.withStoresOf(checkpoint));
    SalvageResult result = disaster.salvageCluster();
    assertThat(result.isActive(independent)).isTrue();
    assertThat(List.of(crossing, conflictingPlan, local))
        .allMatch(answer -> result.isKept(answer) == hasCheckpoint);
    assertThat(result.listIdsInDoubt())
        .isEqualTo(
            hasCheckpoint ? List.of() : List.of(crossing.id(), conflictingPlan.id(), local.id()));
    disaster.restoreCluster(result);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replaysTargetOfAmendmentThatAnotherShardHasStored(boolean isTargetStored) throws Exception {
    startCluster(3, 2);
    DiskImage empty = captureDisk(1, 0);
    Acknowledgement first = admitPlan(createFullFlight(0, 1));
    script.loop.runFor(CHECKPOINT_MICROS);
    DiskImage checkpoint = isTargetStored ? captureDisk(1, 0) : empty;
    Acknowledgement moved = admitPlan(addTarget(createFullFlight(1, 0), first));
    Acknowledgement successor = admitPlan(createFullFlight(0, 1));
    Acknowledgement late = submitPlan(script.createCancellation(first.id()), Status.EXCLUDED);
    DiskImage logOnly = stopNode(1, 0).withStoresOf(checkpoint);
    script.loop.runFor(CHECKPOINT_MICROS);

    SalvageResult result = loseShardOne(logOnly).salvageCluster();

    assertThat(List.of(first, moved, successor, late)).allMatch(result::isKept);
    assertThat(List.of(first, moved, successor))
        .filteredOn(result::isActive)
        .containsExactly(moved, successor);
  }

  @Test
  void keepsCrossingPlansAndChangesThatOneShardMissed() throws Exception {
    startCluster(3, 2);
    DiskImage stale = stopNode(1, 0);
    List<Acknowledgement> answers = new ArrayList<>();
    for (int home = 0; home < 2; home++) {
      List<Reservation> route =
          List.of(
              createFullFlight(2 * home, home).reservations().getFirst(),
              createFullFlight(2 * home + 1, 1 - home).reservations().getFirst());
      answers.add(admitPlan(script.createPlan(3, route, List.of())));
      assertThat(script.cluster.getAirspace().getShardMap().getHomeShard(answers.getLast().id()))
          .isEqualTo(home);
    }
    answers.add(admitPlan(createCapacityChange(4)));
    Acknowledgement lostTarget = admitPlan(createFullFlight(5, 1));
    answers.add(admitPlan(addTarget(createFullFlight(5, 0, 1), lostTarget)));
    Acknowledgement lostCore = admitPlan(createFullFlight(6, 1));
    answers.add(submitPlan(createFullFlight(6, 0, 1), Status.EXCLUDED));
    script.loop.runFor(CHECKPOINT_MICROS);

    Disaster disaster = loseShardOne(stale);
    SalvageResult result = disaster.salvageCluster();
    assertThat(answers).allMatch(result::isKept);
    assertThat(List.of(lostTarget, lostCore)).noneMatch(result::isKept);
    assertThat(result.report.withdrawals()).isEmpty();
    assertThat(result.isDamaged(script.getCell(0))).isFalse();
    assertThat(result.getConfiguration().getVersion()).isEqualTo(2);
    assertThat(result.verifyListing(_ -> true).getViolations()).isEmpty();
    disaster.restoreCluster(result);
  }

  @ParameterizedTest
  @CsvSource({"flight, flight, true", "flight, reduction, true", "closure, flight, false"})
  void withdrawsOneFlightAfterLostCancellation(
      String firstKind, String secondKind, boolean isFirstWithdrawn) throws Exception {
    startCluster(3, 2);
    Acknowledgement first =
        admitPlan(
            firstKind.equals("flight")
                ? createFullFlight(0, 1)
                : createConstraint(
                    new Constraint.CapacityCap(ScriptedCluster.WINDOW, getCells(1), 1, 0)));
    DiskImage stale = stopNode(1, 0);
    admitPlan(script.createCancellation(first.id()));
    Acknowledgement second =
        admitPlan(
            secondKind.equals("flight") ? createFullFlight(0, 0, 1) : createCapacityChange(2));
    script.loop.runFor(CHECKPOINT_MICROS);

    Disaster disaster = loseShardOne(stale);
    SalvageResult result = disaster.salvageCluster();
    assertThat(result.listWithdrawnIds()).containsExactly((isFirstWithdrawn ? first : second).id());
    assertThat(result.report.withdrawals().getFirst().remainder()).isNull();
    assertThat(result.isActive(isFirstWithdrawn ? second : first)).isTrue();
    assertThat(result.verifyListing(_ -> true).getViolations()).isEmpty();
    PlanId cancellationId = result.report.withdrawals().getFirst().replacedBy();
    assertThat(result.verifyListing(plan -> !plan.getId().equals(cancellationId)).getViolations())
        .containsExactly(Violation.WRONG_VERDICT);
    disaster.restoreCluster(result);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deactivatesEarlierVersionsOfKeptAmendment(boolean isFirstKept) throws Exception {
    startCluster(3, 2);
    DiskImage early = captureDisk(1, 0);
    Acknowledgement first = admitPlan(createFullFlight(0, 1));
    DiskImage stale = stopNode(1, 0);
    Acknowledgement second = admitPlan(addTarget(createFullFlight(1, 1), first));
    Acknowledgement third = admitPlan(addTarget(createFullFlight(2, 0, 1), second));
    script.loop.runFor(CHECKPOINT_MICROS);

    Disaster disaster = loseShardOne(isFirstKept ? stale : early);
    SalvageResult result = disaster.salvageCluster();
    assertThat(List.of(first, second, third)).filteredOn(result::isActive).containsExactly(third);
    assertThat(result.listWithdrawnIds()).isEqualTo(isFirstKept ? List.of(first.id()) : List.of());
    assertThat(result.report.replacedPlans())
        .isEqualTo(isFirstKept ? List.of(second.id()) : List.of(second.id(), first.id()))
        .allMatch(result.getConfiguration()::isLostAndReplaced);
    assertThat(result.verifyListing(_ -> true).getViolations()).isEmpty();
    disaster.restoreCluster(result);
  }

  @Test
  void withdrawsAllTargetsOfAmendmentInDoubtThatKeptPlanReplaces() throws Exception {
    startCluster(3, 3);
    Acknowledgement first = admitPlan(createFullFlight(0, 1));
    Acknowledgement second = admitPlan(createFullFlight(1, 1));
    DiskImage stale = stopNode(2, 0);
    DiskImage checkpoint = captureDisk(1, 0);
    Acknowledgement merged = admitPlan(addTarget(createFullFlight(2, 1, 2), first, second));
    DiskImage logOnly = stopNode(1, 0).withStoresOf(checkpoint);
    Acknowledgement last = admitPlan(addTarget(createFullFlight(3, 0), merged));
    script.loop.runFor(CHECKPOINT_MICROS);

    SalvageResult result = loseShardOne(logOnly).addSurvivor(stale).salvageCluster();

    assertThat(result.listIdsInDoubt()).containsExactly(merged.id());
    assertThat(List.of(first, second, last)).filteredOn(result::isActive).containsExactly(last);
    assertThat(result.listWithdrawnIds()).containsExactlyInAnyOrder(first.id(), second.id());
  }

  @Test
  void reportsPlansThatLostAmendmentMayHaveReplaced() throws Exception {
    startCluster(3, 2);
    Acknowledgement first = admitPlan(createFullFlight(0, 1));
    Acknowledgement second = admitPlan(createFullFlight(1, 1));
    Acknowledgement crossing = admitPlan(createFullFlight(4, 0, 1));
    DiskImage stale = stopNode(1, 0);
    Acknowledgement merged = admitPlan(addTarget(createFullFlight(2, 1), first, second));
    Acknowledgement last = admitPlan(addTarget(createFullFlight(3, 0, 1), merged));
    script.loop.runFor(CHECKPOINT_MICROS);

    SalvageResult result = loseShardOne(stale).salvageCluster();

    assertThat(result.listWithdrawnIds()).containsExactly(first.id());
    assertThat(List.of(second, crossing, last)).allMatch(result::isActive);
    assertThat(result.report.possiblyReplaced())
        .isEqualTo(Map.of("operator", List.of(second.id())));
  }

  @Test
  void opensClosureOnlyWhereAndWhileStartedFlightNeedsIt() throws Exception {
    startCluster(3, 2);
    long otherCell = Cells.H3.gridRing(script.getCell(1), 1).getFirst();
    Plan flight = createFullFlight(STARTED_SLOT_OFFSET, 0, 1);
    Window flightWindow = flight.reservations().getFirst().window();
    Constraint.CapacityCap cap =
        new Constraint.CapacityCap(
            Window.createOpenEnded(flightWindow.startNanos()),
            CellSet.of(script.getCell(1), otherCell),
            1,
            0);
    Acknowledgement closure = admitPlan(createConstraint(cap));
    DiskImage stale = stopNode(1, 0);
    admitPlan(addTarget(createConstraint(cap.withCells(CellSet.of(otherCell))), closure));
    Acknowledgement started = admitPlan(flight);
    script.loop.runFor(CHECKPOINT_MICROS);

    SalvageResult result = loseShardOne(stale).salvageCluster();
    assertThat(result.isActive(started)).isTrue();
    assertThat(getOnlyRemainder(result, closure).constraints())
        .containsExactlyInAnyOrder(
            cap.withCells(CellSet.of(otherCell)),
            cap.withCells(getCells(1)).withWindow(Window.createOpenEnded(flightWindow.endNanos())));
  }

  @Test
  void opensOnlyCorridorsThatStartedFlightNeeds() throws Exception {
    startCluster(3, 2);
    SmallAirspace airspace = script.cluster.getAirspace();
    long corridorCell = airspace.getCell(0, 1);
    int shard = airspace.getShardMap().getShard(Zones.getNetworkZone(0));
    Window window = createFullFlight(STARTED_SLOT_OFFSET, 0).reservations().getFirst().window();
    Window openEnded = Window.createOpenEnded(window.startNanos());
    List<String> names =
        List.of(SmallAirspace.getCorridorName(0, 0), SmallAirspace.getCorridorName(0, 1));
    Acknowledgement closure =
        admitPlan(createConstraint(new Constraint.CorridorConstraint(openEnded, true, names, 2)));
    DiskImage stale = stopNode(shard, 0);
    admitPlan(script.createCancellation(closure.id()));
    admitPlan(
        script.createPlan(
            1,
            List.of(
                new Reservation(CellSet.of(corridorCell, script.getCell(1 - shard)), 1, window)),
            List.of()));
    script.loop.runFor(CHECKPOINT_MICROS);

    SalvageResult result =
        createDisaster()
            .addSurvivor(stale)
            .addSurvivors(script.cluster.getGeneration().listGroup(1 - shard))
            .salvageCluster();
    assertThat(getOnlyRemainder(result, closure).constraints())
        .containsExactlyInAnyOrder(
            new Constraint.CorridorConstraint(openEnded, true, names.subList(1, 2), 1),
            new Constraint.CorridorConstraint(
                Window.createOpenEnded(window.endNanos()), true, names.subList(0, 1), 1));
  }

  @Test
  void keepsRestOfRouteOfDivertedFlight() throws Exception {
    startCluster(3, 2);
    long otherCell = Cells.H3.gridRing(script.getCell(1), 1).getFirst();
    Plan crossing = createFullFlight(STARTED_SLOT_OFFSET, 0, 1);
    Window window = crossing.reservations().getFirst().window();
    Acknowledgement airborne =
        admitPlan(
            script.createPlan(
                3,
                List.of(new Reservation(CellSet.of(script.getCell(1), otherCell), 1, window)),
                List.of()));
    DiskImage stale = stopNode(1, 0);
    List<Reservation> rest = List.of(new Reservation(CellSet.of(otherCell), 1, window));
    admitPlan(script.createPlan(3, rest, List.of(airborne.id())));
    admitPlan(crossing);
    script.loop.runFor(CHECKPOINT_MICROS);

    assertThat(getOnlyRemainder(loseShardOne(stale).salvageCluster(), airborne).reservations())
        .isEqualTo(rest);
  }

  @Test
  void filesOnlyFreezeInDoubtAgain() throws Exception {
    startCluster(3, 2);
    Acknowledgement flight = admitPlan(createFullFlight(0, 0, 1));
    DiskImage stale = stopNode(1, 0);
    DiskImage checkpoint = captureDisk(0, 2);
    Acknowledgement diversion = admitPlan(addTarget(createFullFlight(1, 0), flight));
    Acknowledgement freeze =
        admitPlan(createConstraint(new Constraint.Freeze(ScriptedCluster.WINDOW, getCells(0, 1))));
    script.loop.runFor(ScriptedCluster.SECOND_MICROS);

    SalvageResult result =
        createDisaster()
            .addSurvivor(stale)
            .addSurvivor(captureDisk(0, 2).withStoresOf(checkpoint))
            .salvageCluster();
    assertThat(result.listIdsInDoubt()).containsExactly(diversion.id(), freeze.id());
    assertThat(List.of(flight, freeze)).allMatch(result::isActive);
    assertThat(result.isKept(diversion)).isFalse();
  }

  @Test
  void reportsTargetInDoubtOfKeptAmendment() throws Exception {
    startCluster(3, 3);
    DiskImage stale = stopNode(2, 0);
    DiskImage checkpoint = captureDisk(1, 0);
    Acknowledgement target =
        admitPlan(createConstraint(new Constraint.Freeze(ScriptedCluster.WINDOW, getCells(1, 2))));
    DiskImage logOnly = stopNode(1, 0).withStoresOf(checkpoint);
    Acknowledgement amendment =
        admitPlan(
            addTarget(
                createConstraint(new Constraint.Freeze(ScriptedCluster.WINDOW, getCells(0))),
                target));
    script.loop.runFor(CHECKPOINT_MICROS);

    SalvageResult result = loseShardOne(logOnly).addSurvivor(stale).salvageCluster();
    assertThat(result.report.inDoubt())
        .singleElement()
        .extracting(SalvageReport.PlanInDoubt::replacedBy)
        .isEqualTo(amendment.id());
    assertThat(result.isKept(target)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsFlightWhoseCancellationWasTruncated(boolean hasLaterLog) throws Exception {
    startCluster(5, 1);
    Acknowledgement flight = admitPlan(createFullFlight(0, 0));
    DiskImage checkpoint = captureDisk(0, 1);
    script.loop.runFor(ScriptedCluster.SECOND_MICROS / 2);
    script.cluster.getNetwork().setFilter((sender, receiver, _) -> sender == 0 || receiver == 0);
    PlanId cancellationId =
        script
            .sendPlan(script.getNode(0, 0), script.createCancellation(flight.id()))
            .request
            .encodedPlan()
            .id();
    DiskImage stale = stopNode(0, 0);

    Disaster disaster = createDisaster().addSurvivor(stale);
    SalvageResult result =
        (hasLaterLog ? disaster.addSurvivor(captureDisk(0, 1).withStoresOf(checkpoint)) : disaster)
            .salvageCluster();
    assertThat(result.isActive(flight)).isTrue();
    assertThat(result.listIdsInDoubt())
        .isEqualTo(hasLaterLog ? List.of() : List.of(cancellationId));
  }

  @Test
  void distrustsQuorumThatAnotherShardProvesOld() throws Exception {
    startCluster(1, 2);
    DiskImage old = captureDisk(1, 0);
    Acknowledgement lost = admitPlan(createFullFlight(0, 1));
    admitPlan(createFullFlight(1, 0, 1));
    script.loop.runFor(CHECKPOINT_MICROS);
    SalvageResult result = loseShardOne(old).salvageCluster();
    assertThat(result.isKept(lost)).isFalse();
    assertThat(result.report.partitions())
        .extracting(SalvageReport.Partition::complete)
        .containsExactly(true, false);
  }

  private Plan createCapacityChange(int capacity) {
    RuleEdit edit =
        new RuleEdit(
            null,
            List.of(new AirspaceConfig.Capacity(getCells(1), capacity)),
            CellSet.of(),
            List.of(),
            List.of(),
            null);
    return new ConfigurationChange(0, edit).toPlan("authority", "capacity");
  }

  private static Plan getOnlyRemainder(SalvageResult result, Acknowledgement withdrawn) {
    assertThat(result.listWithdrawnIds()).containsExactly(withdrawn.id());
    Plan remainder = Objects.requireNonNull(result.report.withdrawals().getFirst().remainder());
    assertThat(remainder.operator()).isEqualTo("operator");
    return remainder;
  }
}

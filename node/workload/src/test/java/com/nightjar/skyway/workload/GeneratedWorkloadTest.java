package com.nightjar.skyway.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.ReferenceNetwork;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.solver.SerialRule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

final class GeneratedWorkloadTest {
  private static final long BASE_SECONDS = 1_800_000_000;

  @ParameterizedTest
  @EnumSource(Profile.class)
  void writesValidPlansThatReadBackEqual(Profile profile, @TempDir Path directory)
      throws IOException {
    WorkloadConfig config = new WorkloadConfig(profile, 500, 4, 7);
    WorkloadFiles.writeWorkload(new GeneratedWorkload(config), directory);
    GeneratedWorkload generated = new GeneratedWorkload(config);
    Airspace airspace = new Airspace(generated.getAirspace());
    List<Operation> operations = listOperations(generated);

    try (Workload file = WorkloadFiles.openWorkload(directory, Part.WHOLE)) {
      assertThat(file.getAirspace()).isEqualTo(airspace.getConfig());
      assertThat(listOperations(file)).hasSize(2000).isEqualTo(operations);
    }
    assertThat(operations.stream().map(Operation::atMicros).toList()).isSorted();
    List<Plan> plans = new GeneratedWorkload(config).streamPlans(BASE_SECONDS).toList();
    assertThat(plans.stream().map(Plan::reference).toList()).doesNotHaveDuplicates();
    plans.forEach(plan -> PlanValidator.validatePlan(plan, airspace));
  }

  @Test
  void spreadsEachRunOverThirtyDays() {
    List<Long> firstEnds = listEndSeconds(0);

    assertThat(firstEnds.stream().map(seconds -> seconds / 86_400).distinct()).hasSize(30);
    assertThat(firstEnds)
        .allMatch(seconds -> seconds % 86_400 < 16 * 3600 && seconds < 30 * 86_400);
    assertThat(listEndSeconds(1)).isNotEqualTo(firstEnds);
  }

  private static List<Long> listEndSeconds(int runIndex) {
    WorkloadConfig config =
        new WorkloadConfig(
            Profile.LOCAL_RUSH, 1000, 1, 1, 0, ReferenceNetwork.REGIONS, Part.WHOLE, 30, runIndex);
    return new GeneratedWorkload(config)
        .streamPlans(0)
        .flatMap(plan -> plan.reservations().stream())
        .map(reservation -> reservation.window().endNanos() / 1_000_000_000)
        .toList();
  }

  @ParameterizedTest
  @CsvSource({"RUSH", "LOCAL_RUSH"})
  void rushHasTheDocumentedMix(Profile profile) {
    WorkloadConfig config = new WorkloadConfig(profile, 2000, 14, 1);
    List<Operation> operations = listOperations(new GeneratedWorkload(config));
    Map<String, Long> countByRegion =
        operations.stream()
            .collect(Collectors.groupingBy(Operation::region, Collectors.counting()));
    List<Verdict> verdicts = List.copyOf(decidePlans(config).values());

    assertThat((double) verdicts.size() / operations.size()).isBetween(0.9, 0.95);
    assertThat((double) Collections.max(countByRegion.values()) / operations.size())
        .isBetween(0.22, 0.3);
    assertThat(
            (double) verdicts.stream().filter(verdict -> verdict.conflict() != null).count()
                / verdicts.size())
        .isBetween(0.01, 0.06);
  }

  @Test
  void routesConsistOfAdjacentCells() {
    HexGrid grid = Metro.findMetro("miami").createGrid();
    for (int degrees = 0; degrees < 360; degrees += 5) {
      List<HexPoint> route =
          HexPoint.ORIGIN.listLine(HexPoint.ORIGIN.movePolar(19, Math.toRadians(degrees)));
      assertThat(route.size()).isBetween(19, 24);
      for (int index = 1; index < route.size(); index++) {
        assertThat(
                Cells.H3.areNeighborCells(
                    grid.getCell(route.get(index - 1)), grid.getCell(route.get(index))))
            .isTrue();
      }
    }
  }

  @Test
  void zeroRemoteShareSendsEachCoarseZoneFromOneRegion() {
    WorkloadConfig config =
        new WorkloadConfig(Profile.LOCAL_RUSH, 2000, 5, 1, 0, ReferenceNetwork.REGIONS, Part.WHOLE);
    Map<Integer, Set<String>> regionsByZone = new HashMap<>();
    for (Operation operation : listOperations(new GeneratedWorkload(config))) {
      if (operation instanceof Operation.Submit submit) {
        submit.plan().reservations().stream()
            .flatMapToLong(reservation -> reservation.cells().stream())
            .forEach(cell ->
                regionsByZone
                    .computeIfAbsent(
                        Zones.getAncestorZone(Zones.getCellZone(cell), 3), _ -> new HashSet<>())
                    .add(submit.region()));
      }
    }
    assertThat(regionsByZone.values()).isNotEmpty().allMatch(regions -> regions.size() == 1);
  }

  @Test
  void addsBurstsOfOneOperatorToLargeBookings() {
    GeneratedWorkload workload =
        new GeneratedWorkload(new WorkloadConfig(Profile.BOOKINGS, 400, 17, 1));
    List<Operation> operations = listOperations(workload);
    Map<Long, Long> countBySecond =
        operations.stream()
            .collect(
                Collectors.groupingBy(
                    operation -> operation.atMicros() / 1_000_000, Collectors.counting()));

    assertThat(countBySecond)
        .hasSize(17)
        .allSatisfy((second, count) -> assertThat(count).isEqualTo(second % 10 == 5 ? 1000 : 400));
    assertThat(operations)
        .filteredOn(operation -> operation.operator().equals(Workload.BURST_OPERATOR))
        .hasSizeBetween(1100, 1300)
        .allMatch(operation -> operation.atMicros() / 1_000_000 % 10 == 5)
        .extracting(Operation::region)
        .containsOnly(ReferenceNetwork.REGIONS.getFirst().name());
    assertThat(operations)
        .anyMatch(operation ->
            operation instanceof Operation.Submit submit
                && submit.plan().reservations().size() > 400);
  }

  @Test
  void sendsCrowdFromThousandsOfOperators() {
    List<Operation> operations =
        listOperations(new GeneratedWorkload(new WorkloadConfig(Profile.CROWD, 10_000, 1, 1)));

    assertThat(operations.stream().map(Operation::operator).distinct().count()).isGreaterThan(2000);
  }

  @ParameterizedTest
  @CsvSource({"CONFLICTS", "DENSE_CONFLICTS"})
  void conflictsCoverEveryRuleAndHyperedgeSize(Profile profile) {
    Collection<Verdict> verdicts = decidePlans(new WorkloadConfig(profile, 1000, 5, 1)).values();
    List<Conflict> conflicts =
        verdicts.stream().map(Verdict::conflict).filter(Objects::nonNull).toList();

    assertThat(verdicts).contains(Verdict.QUARANTINED);
    assertThat(conflicts.stream().map(Conflict::rule)).contains(Rule.values());
    assertThat(conflicts.stream().map(conflict -> conflict.core().size() + 1))
        .contains(3, 4, 5, 6, 7, 8);
  }

  @ParameterizedTest
  @CsvSource({"CHAIN, c, 2", "PERCOLATION, p, 3"})
  void eachLinkDependsOnThePreviousVerdicts(Profile profile, String prefix, int period) {
    List<Status> statuses =
        decidePlans(new WorkloadConfig(profile, 600, 2, 1)).entrySet().stream()
            .filter(entry -> entry.getKey().startsWith(prefix))
            .map(entry -> entry.getValue().status())
            .toList();

    assertThat(statuses).hasSizeGreaterThanOrEqualTo(600);
    for (int index = 0; index < statuses.size(); index++) {
      assertThat(statuses.get(index))
          .isEqualTo(index % period == period - 1 ? Status.EXCLUDED : Status.ADMITTED);
    }
  }

  @ParameterizedTest
  @CsvSource({"HOT_PAIR, 1", "CHAIN, 1", "LONG_ROUTES, 0.6", "RUSH, 0.06"})
  void plansCrossShards(Profile profile, double minShare) {
    GeneratedWorkload workload = new GeneratedWorkload(new WorkloadConfig(profile, 500, 1, 1));
    Airspace airspace = new Airspace(workload.getAirspace());
    ShardMap shardMap = ShardMap.createHashed(4, airspace);

    long crossingCount =
        workload
            .streamPlans(BASE_SECONDS)
            .map(plan ->
                Zones.listPlanZones(
                    PlanCodec.encodePlan(plan, airspace).id(), plan, List.of(), airspace))
            .filter(zones -> shardMap.listShards(zones).length > 1)
            .count();

    assertThat(crossingCount / 500.0).isGreaterThanOrEqualTo(minShare);
  }

  @Test
  void incidentAdmitsTheFreezeAndExcludesTheLastFormula() {
    Map<String, Verdict> verdicts = decidePlans(new WorkloadConfig(Profile.INCIDENT, 2000, 3, 1));

    assertThat(Stream.of("freeze", "cancel256", "formula0", "formula10").map(verdicts::get))
        .containsOnly(Verdict.ADMITTED);
    assertThat(verdicts.get("formula11").conflict().rule()).isEqualTo(Rule.CORRIDOR);
  }

  @Test
  void partsHaveDistinctReferencesAndTheirOwnTargets() {
    Set<String> allReferences = new HashSet<>();
    int operationCount = 0;
    for (int index = 0; index < 3; index++) {
      Workload part =
          new GeneratedWorkload(
              new WorkloadConfig(
                  Profile.RUSH, 1000, 3, 1, 0.1, ReferenceNetwork.REGIONS, new Part(index, 3)));
      Set<String> references = new HashSet<>();
      for (Operation operation : listOperations(part)) {
        operationCount++;
        if (operation instanceof Operation.Submit submit) {
          assertThat(references.containsAll(submit.targetReferences())).isTrue();
          references.add(submit.plan().reference());
          assertThat(allReferences.add(submit.plan().reference())).isTrue();
        }
      }
    }
    assertThat(operationCount).isEqualTo(3000);
  }

  @Test
  void readsFileWithByteOrderMarkAndNamesTheInvalidLine(@TempDir Path directory)
      throws IOException {
    Files.writeString(directory.resolve("airspace.json"), "{}");
    Files.writeString(
        directory.resolve("plans.jsonl"),
        "\uFEFF{\"at_ms\":1.5,\"region\":\"a\",\"plan\":{\"operator\":\"o\",\"reference\":\"r\"}}\r\n\r\n"
            + "{\"at_ms\":\"late\"}\r\n");
    try (Workload workload = WorkloadFiles.openWorkload(directory, Part.WHOLE)) {
      assertThat(workload.readOperation().atMicros()).isEqualTo(1500);
      assertThatThrownBy(workload::readOperation).hasMessageContaining("line 3: at_ms is \"late\"");
    }
  }

  private static List<Operation> listOperations(Workload workload) {
    return Stream.generate(workload::readOperation).takeWhile(Objects::nonNull).toList();
  }

  private static Map<String, Verdict> decidePlans(WorkloadConfig config) {
    GeneratedWorkload workload = new GeneratedWorkload(config);
    Airspace airspace = new Airspace(workload.getAirspace());
    SerialRule rule = new SerialRule(airspace);
    Map<String, Verdict> verdictByReference = new LinkedHashMap<>();
    workload
        .streamPlans(BASE_SECONDS)
        .forEach(plan ->
            verdictByReference.put(
                plan.reference(),
                rule.applyPlan(
                    PlanCodec.encodePlan(plan, airspace), verdictByReference.size() + 1)));
    return verdictByReference;
  }
}

package com.nightjar.skyway.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.OccupancyEntry;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.solver.SerialRule;
import com.nightjar.skyway.workload.GeneratedWorkload;
import com.nightjar.skyway.workload.Part;
import com.nightjar.skyway.workload.Profile;
import com.nightjar.skyway.workload.WorkloadConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Parts and slices must pass generated listings, and find each changed verdict in them. */
final class SlicedVerificationTest {
  private static final int PART_COUNT = 5;
  private static final int SLICE_COUNT = 7;
  private static final int CHANGES_PER_STATUS = 4;
  private static final int CONFLICT_CHANGE_COUNT = 18;
  private static final int READ_CHANGE_KIND_COUNT = 6;
  private static final long UNREQUESTED_CELL = 0x891f1d48177ffffL;
  private static final Evidence EVIDENCE = new Evidence(Evidence.Path.RESIDUE, 0, 0);

  @ParameterizedTest
  @EnumSource(names = {"RUSH", "DENSE_CONFLICTS", "MIXED", "LONG_ROUTES"})
  void findsExactlyTheChangedListings(Profile profile) {
    GeneratedWorkload workload = new GeneratedWorkload(new WorkloadConfig(profile, 500, 3, 1));
    Airspace airspace = new Airspace(workload.getAirspace());
    List<DecidedPlan> plans = decidePlans(workload, airspace);
    assertVerification(airspace, plans, true);

    Random random = new Random(1);
    for (Status status : Status.values()) {
      List<DecidedPlan> candidates =
          plans.stream().filter(plan -> plan.verdict().status() == status).toList();
      for (int count = 0; count < Math.min(CHANGES_PER_STATUS, candidates.size()); count++) {
        DecidedPlan plan = candidates.get(random.nextInt(candidates.size()));
        Verdict verdict =
            status == Status.ADMITTED || (status == Status.EXCLUDED && count % 2 == 0)
                ? Verdict.QUARANTINED
                : Verdict.ADMITTED;
        // Without the later plans, only the changed verdict itself is wrong.
        List<DecidedPlan> changed = new ArrayList<>(plans.subList(0, (int) plan.position() - 1));
        changed.add(new DecidedPlan(plan.plan(), plan.position(), verdict, EVIDENCE));
        assertVerification(airspace, changed, false);
      }
    }
  }

  /** One slice is the whole serial rule, so it tells which of these changes are violations. */
  @ParameterizedTest
  @EnumSource(names = {"CONFLICTS", "DENSE_CONFLICTS", "MIXED", "INCIDENT"})
  void findsChangedConflictsAndCertificatesAsOneSliceDoes(Profile profile) {
    GeneratedWorkload workload = new GeneratedWorkload(new WorkloadConfig(profile, 300, 3, 2));
    Airspace airspace = new Airspace(workload.getAirspace());
    List<DecidedPlan> plans = decidePlans(workload, airspace);
    List<DecidedPlan> excludedPlans =
        plans.stream().filter(plan -> plan.verdict().conflict() != null).toList();
    Random random = new Random(2);
    int violationCount = 0;
    for (int count = 0; count < CONFLICT_CHANGE_COUNT; count++) {
      DecidedPlan excluded = excludedPlans.get(random.nextInt(excludedPlans.size()));
      DecidedPlan other = plans.get(random.nextInt(plans.size()));
      DecidedPlan plan = changePlan(count % 6, excluded, other);
      List<DecidedPlan> changed = new ArrayList<>(plans.subList(0, (int) plan.position() - 1));
      changed.add(plan);

      boolean isCorrect = verifySlices(airspace, changed, 1).getViolations().isEmpty();

      assertThat(verifySlices(airspace, changed, SLICE_COUNT).getViolations().isEmpty())
          .as("slices, change %d", count)
          .isEqualTo(isCorrect);
      assertThat(
              verifyParts(airspace, changed).stream()
                  .allMatch(part -> part.getViolations().isEmpty()))
          .as("parts, change %d", count)
          .isEqualTo(isCorrect);
      violationCount += isCorrect ? 0 : 1;
    }
    assertThat(violationCount).isGreaterThan(CONFLICT_CHANGE_COUNT / 2);
  }

  @Test
  void passesListingWithManyConflicts() {
    GeneratedWorkload workload =
        new GeneratedWorkload(new WorkloadConfig(Profile.CONFLICTS, 1000, 3, 1));
    Airspace airspace = new Airspace(workload.getAirspace());
    assertVerification(airspace, decidePlans(workload, airspace), true);
  }

  /** Each read has cells of distant flights and all booked slots, so it spans parts and slices. */
  @ParameterizedTest
  @EnumSource(names = {"RUSH", "MIXED", "INCIDENT"})
  void findsExactlyTheChangedReads(Profile profile) {
    GeneratedWorkload workload = new GeneratedWorkload(new WorkloadConfig(profile, 200, 3, 3));
    Airspace airspace = new Airspace(workload.getAirspace());
    List<DecidedPlan> plans = decidePlans(workload, airspace);
    SerialRule rule = new SerialRule(airspace);
    plans.forEach(plan -> rule.applyPlan(plan.plan(), plan.position()));
    List<Reservation> reservations =
        plans.stream().flatMap(plan -> plan.plan().decodePlan().reservations().stream()).toList();
    Window window =
        Window.ofSeconds(
            reservations.stream()
                .mapToLong(item -> item.window().getStartSeconds())
                .min()
                .orElseThrow(),
            reservations.stream()
                .mapToLong(item -> item.window().getEndSeconds())
                .max()
                .orElseThrow());
    Random random = new Random(3);

    for (int count = 0; count < 2 * READ_CHANGE_KIND_COUNT; count++) {
      CellSet cells =
          CellSet.of(
              random
                  .ints(40, 0, reservations.size())
                  .mapToLong(index -> reservations.get(index).cells().getCell(0))
                  .distinct()
                  .toArray());
      long through = random.nextInt(plans.size() / 2, plans.size());
      List<OccupancyEntry> entries = new ArrayList<>(rule.readOccupancy(cells, window, through));
      HistoryEntry.Exchange exchange =
          new HistoryEntry.Exchange(Outcome.ANSWERED, 0, 1, Positions.ORIGIN);
      assertRead(airspace, plans, new HistoryEntry.Read(exchange, cells, window, through, entries));

      Collections.shuffle(entries, random);
      changeEntries(count % READ_CHANGE_KIND_COUNT, entries, airspace.getEndSlot(window));
      assertRead(
          airspace,
          plans,
          new HistoryEntry.Read(exchange, cells, window, through, entries),
          Violation.WRONG_OCCUPANCY);
    }
  }

  /** Removes, repeats or alters the first entry, or adds one outside the request. */
  private static void changeEntries(int kind, List<OccupancyEntry> entries, long endSlot) {
    OccupancyEntry old = entries.getFirst();
    long cell = old.cell();
    int layer = old.layer();
    switch (kind) {
      case 0 -> entries.removeFirst();
      case 1 -> entries.add(old);
      case 2 ->
          entries.set(
              0, new OccupancyEntry(cell, layer, old.slot(), old.units() + 1, old.capacity()));
      case 3 ->
          entries.set(
              0, new OccupancyEntry(cell, layer, old.slot(), old.units(), old.capacity() + 1));
      case 4 -> entries.add(new OccupancyEntry(cell, layer, endSlot, 1, old.capacity()));
      default ->
          entries.add(new OccupancyEntry(UNREQUESTED_CELL, layer, old.slot(), 1, old.capacity()));
    }
  }

  private static void assertRead(
      Airspace airspace, List<DecidedPlan> plans, HistoryEntry.Read read, Violation... expected) {
    assertThat(verifySlices(airspace, plans, SLICE_COUNT, read).getViolations())
        .containsExactly(expected);
    assertThat(
            verifyParts(airspace, plans, read).stream()
                .flatMap(part -> part.getViolations().stream())
                .distinct())
        .containsExactly(expected);
  }

  private static DecidedPlan changePlan(int kind, DecidedPlan excluded, DecidedPlan other) {
    Conflict conflict = Objects.requireNonNull(excluded.verdict().conflict());
    List<PlanId> core = conflict.core();
    return switch (kind) {
      case 0 -> new DecidedPlan(other.plan(), other.position(), excluded.verdict(), EVIDENCE);
      case 1 -> changeConflict(excluded, conflict, conflict.slot() + 1000, core);
      case 2 -> changeConflict(excluded, conflict, conflict.slot() - 1, core);
      case 3 -> changeConflict(excluded, conflict, conflict.slot(), core.stream().skip(1).toList());
      case 4 ->
          changeConflict(
              excluded,
              conflict,
              conflict.slot(),
              Stream.concat(core.stream(), Stream.of(other.getId())).toList());
      default ->
          new DecidedPlan(
              other.plan(),
              other.position(),
              other.verdict(),
              new Evidence(Evidence.Path.CERTIFIED, other.position() - 1, 0));
    };
  }

  private static DecidedPlan changeConflict(
      DecidedPlan plan, Conflict old, long slot, List<PlanId> core) {
    Conflict conflict =
        new Conflict(
            old.rule(), slot, old.cell(), old.layer(), old.networkIndex(), old.target(), core);
    return new DecidedPlan(
        plan.plan(), plan.position(), Verdict.createExcluded(conflict), EVIDENCE);
  }

  private static List<DecidedPlan> decidePlans(GeneratedWorkload workload, Airspace airspace) {
    SerialRule rule = new SerialRule(airspace);
    List<DecidedPlan> plans = new ArrayList<>();
    workload
        .streamPlans(0)
        .map(plan -> PlanCodec.encodePlan(plan, airspace))
        .forEach(plan -> {
          long position = plans.size() + 1;
          plans.add(new DecidedPlan(plan, position, rule.applyPlan(plan, position), EVIDENCE));
        });
    return plans;
  }

  private static void assertVerification(
      Airspace airspace, List<DecidedPlan> plans, boolean isCorrect) {
    List<Violation> expected = isCorrect ? List.of() : List.of(Violation.WRONG_VERDICT);
    Findings sliced = verifySlices(airspace, plans, SLICE_COUNT);
    assertThat(sliced.getViolations())
        .as(sliced.formatReport())
        .containsExactlyElementsOf(expected);
    List<Findings> parts = verifyParts(airspace, plans);
    assertThat(parts.stream().flatMap(part -> part.getViolations().stream()).distinct())
        .containsExactlyElementsOf(expected);
    assertThat(parts.stream().mapToLong(part -> part.getCoverage().get("listed plans")).sum())
        .isEqualTo(plans.size());
  }

  private static Findings verifySlices(
      Airspace airspace, List<DecidedPlan> plans, int sliceCount, HistoryEntry... history) {
    return HistoryVerifier.verifyHistory(
        airspace,
        List.of(history),
        new ClusterRecord(plans, Map.of()),
        Duration.ZERO,
        new SessionChecker(),
        _ -> true,
        sliceCount);
  }

  private static List<Findings> verifyParts(
      Airspace airspace, List<DecidedPlan> plans, HistoryEntry... history) {
    return IntStream.range(0, PART_COUNT)
        .mapToObj(index ->
            PartVerifier.verifyPart(
                airspace,
                List.of(history)::forEach,
                plans::forEach,
                List.of(),
                new Part(index, PART_COUNT),
                Duration.ZERO))
        .toList();
  }
}

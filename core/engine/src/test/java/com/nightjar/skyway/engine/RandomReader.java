package com.nightjar.skyway.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.engine.RandomHistory.Entry;
import com.nightjar.skyway.model.AreaSelection;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Footprint;
import com.nightjar.skyway.model.OccupancyEntry;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RuleEdit;
import com.nightjar.skyway.model.RuleViolations;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.solver.SerialRule;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Reads a {@link RandomRegion} while it runs, and compares the answers with the serial rule. */
final class RandomReader {
  private static final long READ_RETENTION =
      Positions.createPosition(Engine.READ_RETENTION_MICROS, 0);

  private record Check(long position, Consumer<SerialRule> compareResponse) {}

  private final RandomRegion region;
  private final RandomHistory history;
  private final Random random;
  private final List<Entry> savedEntries;
  private final List<Check> checks = new ArrayList<>();

  RandomReader(RandomRegion region, long seed) {
    this.region = region;
    history = region.history;
    random = new Random(seed);
    savedEntries = history.entries.stream().filter(entry -> entry.verdict() != null).toList();
  }

  void readSometimes() {
    if (random.nextInt(3) > 0) {
      return;
    }
    RandomRegion.Shard shard = region.shards.get(random.nextInt(region.shards.size()));
    long through = shard.engine.getAppliedPosition();
    int nearIndex =
        (int) history.entries.stream().filter(entry -> entry.position() < through).count();
    int index = Math.clamp(nearIndex + random.nextInt(-5, 8), 0, history.entries.size() - 1);
    long position =
        Math.max(
            history.entries.get(index).position(),
            Math.max(through - READ_RETENTION, shard.loadedPosition));
    switch (random.nextInt(4)) {
      case 0 -> readOccupancy(shard, position);
      case 1 -> readPlan(history.entries.get(random.nextInt(index + 1)).plan().id(), position);
      case 2 -> listActivePlans(shard, Math.min(position, through));
      default -> checkPlan(Math.min(position, region.getAppliedPosition()));
    }
  }

  /** Replays the serial rule, and compares each answer with its state at the read's position. */
  void checkAnswers() {
    assertThat(checks).isNotEmpty();
    checks.sort(Comparator.comparingLong(Check::position));
    SerialRule serialRule = new SerialRule(history.airspace);
    ArrayDeque<Entry> entries = new ArrayDeque<>(savedEntries);
    for (Check check : checks) {
      while (!entries.isEmpty() && entries.getFirst().position() <= check.position()) {
        Entry entry = entries.removeFirst();
        serialRule.applyPlan(entry.plan(), entry.position());
      }
      check.compareResponse().accept(serialRule);
    }
  }

  /** A node refuses a window that is too old at the append position. */
  private long getCurrentSeconds(long position) {
    long highestPosition =
        region.shards.stream()
            .mapToLong(shard -> shard.engine.getAppendPosition())
            .reduce(position, Math::max);
    return Math.max(RandomHistory.BASE_SECONDS, Positions.getMicros(highestPosition) / 1_000_000);
  }

  private CellSet selectOwnCells(TestShard shard, CellSet cells) {
    return CellSet.of(
        cells.stream()
            .filter(
                cell -> region.shardMap.getShard(Zones.getCellZone(cell)) == shard.config.shard())
            .toArray());
  }

  private void readOccupancy(TestShard shard, long position) {
    CellSet cells = history.chooseCells(6);
    Window window = history.createWindow(getCurrentSeconds(position));
    List<OccupancyEntry> answer = shard.engine.readOccupancy(cells, window, position);
    assertThat(answer != null || position > shard.engine.getAppliedPosition()).isTrue();
    if (answer != null) {
      CellSet ownCells = selectOwnCells(shard, cells);
      checks.add(
          new Check(
              position,
              rule -> assertThat(answer).isEqualTo(rule.readOccupancy(ownCells, window))));
    }
  }

  private void readPlan(PlanId id, long position) {
    TestShard shard = region.shards.get(region.shardMap.getHomeShard(id));
    PlanState answer = shard.engine.readPlan(id, position);
    if (answer == null) {
      assertThat(position).isGreaterThanOrEqualTo(shard.engine.getAppliedPosition());
      return;
    }
    Entry saved = null;
    PlanId replacedBy = null;
    for (Entry entry : savedEntries) {
      saved = entry.plan().id().equals(id) ? entry : saved;
      if (entry.position() <= position
          && entry.verdict().status() == Status.ADMITTED
          && entry.plan().decodePlan().replaces().contains(id)) {
        replacedBy = entry.plan().id();
      }
    }
    assertThat(answer.replacedBy()).isEqualTo(replacedBy);
    if (answer.decided() == null) {
      assertThat(saved == null || saved.position() > position).isTrue();
    } else {
      assertThat(answer.decided().position()).isEqualTo(saved.position());
      assertThat(answer.decided().verdict()).isEqualTo(saved.verdict());
    }
  }

  private void listActivePlans(TestShard shard, long position) {
    CellSet cells = history.chooseCells(3);
    Window window = history.createWindow(getCurrentSeconds(position));
    AreaSelection selection = AreaSelection.values()[random.nextInt(AreaSelection.values().length)];
    List<Long> answer = shard.engine.listActivePositions(cells, window, position, selection);
    CellSet ownCells = selectOwnCells(shard, cells);
    checks.add(
        new Check(
            position,
            rule ->
                assertThat(answer)
                    .isEqualTo(
                        savedEntries.stream()
                            .filter(entry -> rule.isActive(entry.plan().id()))
                            .filter(entry ->
                                touchesArea(entry.plan().decodePlan(), ownCells, window, selection)
                                    || (selection.includesCorridors()
                                        && constrainsOwnCorridor(
                                            shard, entry.plan().decodePlan(), cells, window)))
                            .map(entry -> entry.position())
                            .toList())));
  }

  private boolean touchesArea(Plan plan, CellSet cells, Window window, AreaSelection selection) {
    Footprint footprint = new Footprint(plan, history.airspace);
    var slots =
        new Footprint.Interval<>(
            history.airspace.getStartSlot(window), history.airspace.getEndSlot(window), cells);
    return (selection.includesReservations()
            && footprint.getLayerMasks().keySet().stream()
                .anyMatch(key -> slots.containsSlot(key.slot()) && cells.contains(key.cell())))
        || footprint.getCellConstraints().stream()
            .filter(constraint ->
                constraint
                    .value()
                    .coversAnySlot(slots.startSlot(), slots.endSlot(), history.airspace))
            .anyMatch(constraint -> constraint.value().cells().stream().anyMatch(cells::contains));
  }

  private boolean constrainsOwnCorridor(TestShard shard, Plan plan, CellSet cells, Window window) {
    var slots =
        new Footprint.Interval<>(
            history.airspace.getStartSlot(window), history.airspace.getEndSlot(window), cells);
    return new Footprint(plan, history.airspace)
        .getClauses().stream()
            .filter(
                other -> slots.startSlot() < other.endSlot() && other.startSlot() < slots.endSlot())
            .map(Footprint.Interval::value)
            .filter(clause ->
                region.shardMap.getShard(Zones.getNetworkZone(clause.networkIndex()))
                    == shard.config.shard())
            .anyMatch(clause ->
                cells.stream()
                    .boxed()
                    .flatMap(cell -> history.airspace.listCorridors(cell).stream())
                    .anyMatch(corridor ->
                        corridor.networkIndex() == clause.networkIndex()
                            && clause.corridors().get(corridor.corridorIndex())));
  }

  private void checkPlan(long position) {
    for (TestShard shard : region.shards) {
      if (position
          < Math.max(shard.engine.getAppliedPosition() - READ_RETENTION, shard.loadedPosition)) {
        return;
      }
    }
    EncodedPlan plan = history.createPlan(getCurrentSeconds(position));
    if (plan.decodePlan().options().change() instanceof ConfigurationChange(_, RuleEdit edit)) {
      RuleViolations violations =
          region.shards.stream()
              .map(shard -> shard.engine.startDryRun(plan, position).startViolationScan(edit))
              .flatMap(scan -> Stream.generate(scan::runSlice).filter(Objects::nonNull).limit(1))
              .reduce(RuleViolations::mergeViolations)
              .orElseThrow();
      checks.add(
          new Check(
              position,
              rule -> assertThat(violations).isEqualTo(rule.listViolations(edit, position + 1))));
    }
    Verdict answer =
        region.shards.stream()
            .map(shard -> shard.engine.checkPlan(plan, position))
            .reduce(Verdict::combineVotes)
            .orElseThrow();
    checks.add(
        new Check(
            position,
            rule -> assertThat(answer).isEqualTo(rule.checkPlan(plan.decodePlan(), position))));
  }
}

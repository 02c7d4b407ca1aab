package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replica.GenerationStatus;
import com.nightjar.skyway.server.maintenance.SalvageState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * What the survivors prove of the old cluster's history: verdicts, known positions and plans in
 * doubt.
 */
final class Reconstruction {
  final RetainedPlans plans;

  /** The plans that the replay has decided. */
  final List<DecidedPlan> replayedPlans = new ArrayList<>();

  private final Survivors survivors;
  private final ZoneClasses zoneClasses;
  private final List<OpenAttempt> attempts;
  private final Set<ShardLog> intactLogs = new HashSet<>();
  private long lastPosition;
  private long lastPlanPosition;
  private long clockOffsetMicros;

  Reconstruction(Survivors survivors, Consumer<String> progress) throws IOException {
    this.survivors = survivors;
    zoneClasses = new ZoneClasses(survivors.layouts.listLayouts());
    attempts = new ArrayList<>(OpenAttempt.listAttempts(survivors));
    lastPosition =
        survivors.sources.stream()
            .mapToLong(PlanSource::getLastPosition)
            .reduce(attempts.isEmpty() ? Positions.ORIGIN : attempts.getLast().position, Math::max);
    plans = new RetainedPlans(attempts, lastPosition, survivors.layouts.getCurrent().airspace());
    survivors.merger.scanPlans(
        Positions.ORIGIN, new ProgressVisitor("read", progress, this::addStoredPlan));
    // The outcome of a handover tells which positions the next generation's logs cover.
    long handoverCount;
    do {
      handoverCount = countOpenHandovers();
      progress.accept(
          "replaying %d log entries without a stored outcome".formatted(attempts.size()));
      decideAttempts();
    } while (countOpenHandovers() < handoverCount);
    replayedPlans.forEach(this::recordClockOffset);
  }

  Coverage createCoverage() throws IOException {
    return createCoverage(intactLogs);
  }

  private Coverage createCoverage(Set<ShardLog> logs) throws IOException {
    return new Coverage(
        survivors, zoneClasses, plans.createConfiguration(), attempts, Set.copyOf(logs));
  }

  /** Returns what a repeated salvage needs besides the verdicts. */
  SalvageState createState() throws IOException {
    Coverage closed = createCoverage(Set.of());
    return new SalvageState(
        lastPosition,
        survivors.layouts.listLayouts().stream()
            .map(layout ->
                new SalvageState.KnownPositions(
                    layout.id(),
                    IntStream.range(0, layout.shardMap().getPartitionCount())
                        .mapToObj(partition -> closed.getPartitionPosition(layout, partition))
                        .toList()))
            .toList(),
        attempts.stream().flatMap(OpenAttempt::streamParts).toList(),
        plans.listPlaceholders().stream().map(DecidedPlan::position).toList());
  }

  /** Returns the attempts that may have had any verdict, in position order. */
  List<OpenAttempt> listAttemptsInDoubt() {
    return attempts;
  }

  /** Returns the highest position of which anything survives. */
  long getLastPosition() {
    return lastPosition;
  }

  /** Returns the {@link EncodedPlan#clockOffsetMicros} of the last decided plan. */
  long getClockOffsetMicros() {
    return clockOffsetMicros;
  }

  /** Returns the last known layout that has taken over. */
  Layout findLastLayout() throws IOException {
    Configuration configuration = plans.createConfiguration();
    return survivors.layouts.listLayouts().stream()
        .filter(layout ->
            layout.generation() <= survivors.layouts.getCurrent().generation()
                || Coverage.findRange(layout, configuration).hasKnownStart()
                || survivors.logs.stream()
                    .anyMatch(log -> log.layout.id().equals(layout.id()) && log.hasEntries()))
        .toList()
        .getLast();
  }

  /** A backup may have corridors that were added after the last known layout. */
  Airspace findLastAirspace() throws IOException {
    Airspace airspace = findLastLayout().airspace();
    for (PlanSource source : survivors.sources) {
      if (source instanceof BackupSource backup
          && backup.file.getAirspace().getCorridorRevision() > airspace.getCorridorRevision()
          && backup.isOwnHistory) {
        airspace = backup.file.getAirspace();
      }
    }
    return airspace;
  }

  private void addStoredPlan(DecidedPlan plan) {
    plans.offerPlan(plan);
    recordClockOffset(plan);
  }

  private void recordClockOffset(DecidedPlan plan) {
    if (plan.position() > lastPlanPosition) {
      lastPlanPosition = plan.position();
      clockOffsetMicros = plan.plan().clockOffsetMicros();
    }
  }

  private long countOpenHandovers() {
    return attempts.stream().filter(OpenAttempt::mayEndGeneration).count();
  }

  private void decideAttempts() throws IOException {
    Coverage closed = createCoverage(Set.of());
    lastPosition =
        zoneClasses
            .streamRepresentatives()
            .mapToLong(closed::getKnownPosition)
            .reduce(lastPosition, Math::max);
    selectIntactLogs(closed);
    Coverage known = createCoverage();
    Configuration configuration = plans.createConfiguration();
    for (Layout layout : survivors.layouts.listLayouts()) {
      long endPosition = Coverage.findRange(layout, configuration).endPosition();
      attempts.removeIf(attempt ->
          hasVerdict(attempt)
              || (attempt.belongsTo(layout)
                  && (attempt.position > endPosition || lacksPart(attempt, closed, known))));
      List<OpenAttempt> ownAttempts =
          attempts.stream().filter(attempt -> attempt.belongsTo(layout)).toList();
      if (!ownAttempts.isEmpty()) {
        new GenerationReplay(layout, ownAttempts, known, plans).decideAttempts();
        ownAttempts.stream()
            .map(attempt -> plans.findPlanAtPosition(attempt.position))
            .filter(Objects::nonNull)
            .distinct()
            .forEach(replayedPlans::add);
      }
    }
    attempts.removeIf(this::hasVerdict);
  }

  /**
   * A plan has one verdict, and a position one plan, so every other attempt is void or a duplicate.
   */
  private boolean hasVerdict(OpenAttempt attempt) {
    return plans.findPlanById(attempt.getId()) != null
        || plans.findPlanAtPosition(attempt.position) != null;
  }

  /** A part never commits if its shard is closed without its commit, or is known without it. */
  private boolean lacksPart(OpenAttempt attempt, Coverage closed, Coverage known) {
    return zoneClasses
        .expandZones(attempt.payload.zones())
        .anyMatch(zone -> {
          int shard = attempt.layout.shardMap().getShard(zone);
          return !attempt.committedShards.get(shard)
              && attempt.position
                  <= (attempt.seenShards.get(shard) ? closed : known).getKnownPosition(zone);
        });
  }

  /** Trusts the logs of a quorum, unless another source proves that they are old copies. */
  private void selectIntactLogs(Coverage closed) throws IOException {
    Layout lastLayout = findLastLayout();
    Airspace airspace = findLastAirspace();
    intactLogs.clear();
    for (ShardLog log : survivors.logs) {
      if (log.learner.hasQuorum()
          && (log.layout.generation() >= lastLayout.generation()
              || closed.getInterval(log.layout).through() != GenerationStatus.UNKNOWN_POSITION)) {
        intactLogs.add(log);
      }
    }
    survivors.merger.scanPlans(
        closed.getLowestPosition(zone -> intactLogs.stream().anyMatch(log -> log.hasZone(zone))),
        plan ->
            intactLogs.removeIf(log ->
                !log.hasEntry(plan.position())
                    && closed.getInterval(log.layout).containsPosition(plan.position())
                    && zoneClasses
                        .expandZones(plans.listZones(plan.plan(), airspace))
                        .anyMatch(zone ->
                            log.hasZone(zone) && plan.position() > closed.getKnownPosition(zone))));
  }
}

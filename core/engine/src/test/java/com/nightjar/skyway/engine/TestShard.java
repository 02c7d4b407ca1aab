package com.nightjar.skyway.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.engine.certificate.ClassCertificates;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.IndexLoader;
import com.nightjar.skyway.model.IndexRecords;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanHistory;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.ZoneDays;
import com.nightjar.skyway.model.Zones;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** An engine with an in-memory history and a record of its outputs. */
class TestShard implements EngineListener, PlanHistory {
  final EngineConfig config;
  final TreeMap<Long, DecidedPlan> appliedPlans = new TreeMap<>();
  final Map<Long, long[]> recordByPosition = new TreeMap<>();
  final Map<Attempt, DecidedPlan> decisions = new HashMap<>();
  final Map<Attempt, Verdict> votes = new HashMap<>();
  final Set<Attempt> inadmissibleAttempts = new HashSet<>();
  final Set<Attempt> droppedAttempts = new HashSet<>();
  final Set<Attempt> deferredAttempts = new LinkedHashSet<>();
  Engine engine;
  long loadedPosition;

  /** Whether it calls {@link Engine#allowReleaseThrough}. */
  boolean releasesEarly;

  private final ClassCertificates certificates;
  private final int sliceCost;

  private final Map<PlanId, DecidedPlan> planById = new HashMap<>();
  private final Map<PlanId, Replacement> replacementByTarget = new HashMap<>();

  TestShard(EngineConfig config, ClassCertificates certificates) {
    this(config, certificates, Evaluation.SLICE_COST);
  }

  TestShard(EngineConfig config, ClassCertificates certificates, int sliceCost) {
    this.sliceCost = sliceCost;
    this.config = config;
    this.certificates = certificates;
    engine = new ShardEngine(config, certificates, this, this, sliceCost);
  }

  /** Replaces the engine by one that loads the plans whose windows may still matter. */
  void restartEngine(UnaryOperator<Attempt> addAttemptAgain) {
    long through = engine.getAppliedPosition();
    long appendPosition = engine.getAppendPosition();
    long minEndSeconds = Positions.getMicros(through) / 1_000_000 - PlanValidator.MAX_PAST_SECONDS;
    engine = new ShardEngine(config, certificates, this, this, sliceCost);
    List<Attempt> storedAttempts =
        deferredAttempts.stream()
            .filter(attempt -> attempt.getPosition() <= appendPosition)
            .toList();
    deferredAttempts.clear();
    storedAttempts.stream().map(addAttemptAgain).forEach(deferredAttempts::add);
    deferredAttempts.forEach(engine::commitAttempt);
    if (releasesEarly) {
      engine.allowReleaseThrough(appendPosition);
    }
    IndexLoader loader = engine.startLoad();
    for (DecidedPlan plan : appliedPlans.values()) {
      if (PlanCodec.decodeHeader(plan.plan().content()).latestEndSeconds() >= minEndSeconds) {
        long[] words = loader.createRecordBuilder().apply(plan);
        assertThat(recordByPosition.getOrDefault(plan.position(), words)).isEqualTo(words);
        Replacement replacement = findReplacement(plan.getId());
        loader.addRecord(
            words, 0, replacement == null ? IndexRecords.NOT_REPLACED : replacement.position());
      }
    }
    loader.buildIndex();
    engine.skipThrough(appendPosition);
    assertThat(engine.getAppliedPosition()).isGreaterThanOrEqualTo(through);
    loadedPosition = engine.getAppliedPosition();
  }

  @Override
  public void onVote(Attempt attempt, Verdict vote, Evidence evidence) {
    assertThat(votes.put(attempt, vote)).isNull();
  }

  @Override
  public void onInadmissible(Attempt attempt) {
    assertThat(inadmissibleAttempts.add(attempt)).isTrue();
  }

  @Override
  public void onDecided(Attempt attempt, DecidedPlan plan) {
    assertThat(decisions.put(attempt, plan) == null && !droppedAttempts.contains(attempt)).isTrue();
  }

  @Override
  public void onDropped(Attempt attempt) {
    assertThat(droppedAttempts.add(attempt) && !decisions.containsKey(attempt)).isTrue();
    assertThat(deferredAttempts.remove(attempt)).isEqualTo(attempt.isDeferred());
  }

  @Override
  public void onDeferred(Attempt attempt) {
    assertThat(deferredAttempts.add(attempt)).isTrue();
  }

  @Override
  public void onApplied(DecidedPlan plan) {
    assertThat(plan.position()).isGreaterThan(engine.getAppendPosition());
    storePlan(plan);
  }

  @Override
  public void onAppliedLate(Attempt attempt, DecidedPlan plan) {
    assertThat(deferredAttempts.remove(attempt)).isTrue();
    assertThat(plan.position()).isLessThanOrEqualTo(engine.getAppendPosition());
    storePlan(plan);
  }

  private void storePlan(DecidedPlan plan) {
    assertThat(replacementByTarget).doesNotContainKey(plan.getId());
    assertThat(planById.put(plan.getId(), plan)).isNull();
    appliedPlans.put(plan.position(), plan);
    if (plan.verdict().status() == Status.ADMITTED) {
      for (PlanId target : PlanCodec.decodeHeader(plan.plan().content()).replaces()) {
        replacementByTarget.put(target, new Replacement(plan.getId(), plan.position()));
      }
    }
  }

  @Override
  public void addIndexRecord(long[] words) {
    recordByPosition.put(IndexRecords.getPosition(words, 0), words);
  }

  @Override
  public void addZoneDays(long[] zoneDays) {
    DecidedPlan plan = appliedPlans.lastEntry().getValue();
    Plan decoded = plan.plan().decodePlan();
    assertThat(plan.verdict()).isEqualTo(Verdict.ADMITTED);
    assertThat(decoded.constraints().isEmpty() && !plan.getId().isChange()).isTrue();
    Set<List<Long>> expected = new HashSet<>();
    for (Reservation reservation : decoded.reservations()) {
      for (long day = reservation.window().getStartSeconds() / ZoneDays.DAY_SECONDS;
          day * ZoneDays.DAY_SECONDS < reservation.window().getEndSeconds();
          day++) {
        for (long zone : Zones.listCellZones(reservation.cells())) {
          expected.add(List.of(zone, day));
        }
      }
    }
    Set<List<Long>> actual = new HashSet<>();
    for (long zoneDay : zoneDays) {
      actual.add(List.of((long) ZoneDays.getZone(zoneDay), ZoneDays.getDay(zoneDay)));
    }
    assertThat(actual).isEqualTo(expected);
  }

  @Override
  public DecidedPlan findPlanById(PlanId id) {
    return planById.get(id);
  }

  @Override
  public DecidedPlan findPlanAtPosition(long position) {
    return appliedPlans.get(position);
  }

  @Override
  public List<DecidedPlan> listChanges() {
    return appliedPlans.values().stream().filter(DecidedPlan::isAdmittedChange).toList();
  }

  @Override
  public Replacement findReplacement(PlanId target) {
    return replacementByTarget.get(target);
  }
}

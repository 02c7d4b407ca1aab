package com.nightjar.skyway.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.IndexRecords;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The behaviour of every {@link PlanStore}, compared with searches of a plain list. */
abstract class PlanStoreContract {
  private final List<DecidedPlan> history = TestPlans.createHistory(1, 900);

  abstract PlanStore getStore();

  abstract void completeCheckpoint(long through) throws Exception;

  /** Replaces the store by what a crash would keep of it. */
  abstract void crashStore() throws Exception;

  @Test
  void answersNothingWhenEmpty() {
    assertContent(List.of());
    assertThat(getStore().getDurableThrough()).isEqualTo(Positions.ORIGIN);
  }

  @Test
  void answersTheSameBeforeDuringAndAfterCheckpoints() throws Exception {
    for (int endIndex = 300; endIndex <= history.size(); endIndex += 300) {
      TestPlans.appendPlans(getStore(), history.subList(endIndex - 300, endIndex));
      assertContent(history.subList(0, endIndex));
      getStore().requestCheckpoint();
      assertContent(history.subList(0, endIndex));
      completeCheckpoint(endIndex * TestPlans.POSITION_STEP);
      assertContent(history.subList(0, endIndex));
    }
  }

  @Test
  void crashKeepsExactlyThePlansThroughTheCheckpoint() throws Exception {
    long through = 400 * TestPlans.POSITION_STEP + 1;
    history.subList(0, 600).forEach(getStore()::appendPlan);
    getStore().advanceThrough(through);
    getStore().requestCheckpoint();
    completeCheckpoint(through);
    TestPlans.appendPlans(getStore(), history.subList(600, 700));
    assertContent(history.subList(0, 700));

    crashStore();

    assertThat(getStore().getDurableThrough()).isEqualTo(through);
    assertContent(history.subList(0, 400));
    TestPlans.appendPlans(getStore(), history.subList(400, 900));
    assertContent(history);
  }

  @Test
  void checkpointWithoutPlansAdvancesTheDurablePosition() throws Exception {
    getStore().advanceThrough(77);
    getStore().requestCheckpoint();
    completeCheckpoint(77);
    crashStore();
    assertThat(getStore().getDurableThrough()).isEqualTo(77);
  }

  @Test
  void rejectsPlanAtOrBelowThrough() {
    getStore().advanceThrough(history.getFirst().position());
    assertThatThrownBy(() -> getStore().appendPlan(history.getFirst()))
        .hasMessage("plan position is 00000000000003e8, expected one above 00000000000003e8");
  }

  @Test
  void ignoresReplacementOfTargetThatIsNotStored() throws Exception {
    PlanId target = history.getFirst().getId();
    EncodedPlan cancellation = TestPlans.encodePlan("cancel", 1, List.of(), List.of(target));
    TestPlans.appendPlans(
        getStore(), List.of(TestPlans.decidePlan(cancellation, 5, Verdict.ADMITTED)));
    assertThat(getStore().findReplacement(target)).isNull();
    getStore().requestCheckpoint();
    completeCheckpoint(5);
    assertThat(getStore().findReplacement(target)).isNull();
  }

  @Test
  void ignoresReplacementThatPrecedesItsTarget() throws Exception {
    DecidedPlan target = history.getFirst();
    EncodedPlan cancellation =
        TestPlans.encodePlan("cancel", 1, List.of(), List.of(target.getId()));
    TestPlans.appendPlans(
        getStore(), List.of(TestPlans.decidePlan(cancellation, 5, Verdict.ADMITTED), target));
    assertThat(getStore().findReplacement(target.getId())).isNull();
    assertThat(getStore().findReplacements(List.of(target))).isEmpty();
    assertThat(RecordingLoader.loadStore(getStore(), 0).replacementPositions)
        .containsExactly(IndexRecords.NOT_REPLACED, IndexRecords.NOT_REPLACED);
    getStore().requestCheckpoint();
    completeCheckpoint(target.position());
    crashStore();
    assertThat(getStore().findReplacement(target.getId())).isNull();
  }

  @Test
  void mergesLatePlansAndKeepsDeferredAttemptsInCrash() throws Exception {
    List<DecidedPlan> deferred = new ArrayList<>();
    Set<PlanId> deferredIds = new HashSet<>();
    Random random = new Random(1);
    for (DecidedPlan plan : history.subList(0, 600)) {
      if (random.nextInt(3) == 0
          || decodeHeader(plan).replaces().stream().anyMatch(deferredIds::contains)) {
        deferred.add(plan);
        deferredIds.add(plan.getId());
        getStore()
            .getDeferredAttempts()
            .addAttempt(new DeferredAttempt(plan.position(), plan.getId(), plan.plan().content()));
      } else {
        getStore().appendPlan(plan);
      }
    }
    long position = 600 * TestPlans.POSITION_STEP;
    for (int round = 0; round < 2; round++) {
      insertLatePlans(deferred, 80);
      assertContent(listFirstPlans(600, deferred));
      getStore().advanceThrough(++position);
      getStore().requestCheckpoint();
      assertContent(listFirstPlans(600, deferred));
      completeCheckpoint(position);
      assertContent(listFirstPlans(600, deferred));
    }
    insertLatePlans(new ArrayList<>(deferred), 10);

    crashStore();

    assertContent(listFirstPlans(600, deferred));
    assertThat(getStore().getDurableAppendPosition()).isEqualTo(position);
    assertThat(getStore().getDurableThrough()).isEqualTo(deferred.getFirst().position() - 1);
    assertThat(getStore().getDeferredAttempts().listAttemptsAbove(Positions.ORIGIN))
        .extracting(DeferredAttempt::payload)
        .containsExactlyElementsOf(deferred.stream().map(plan -> plan.plan().content()).toList());

    insertLatePlans(deferred, deferred.size());
    TestPlans.appendPlans(getStore(), history.subList(600, 900));
    assertContent(history);
    getStore().requestCheckpoint();
    completeCheckpoint(history.getLast().position());
    assertContent(history);
    assertThat(getStore().getDurableThrough()).isEqualTo(history.getLast().position());
  }

  /** Removes the first {@code count} of {@code deferred}, and stores them. */
  private void insertLatePlans(List<DecidedPlan> deferred, int count) {
    for (DecidedPlan plan : deferred.subList(0, count)) {
      getStore().insertLatePlan(plan);
      getStore().getDeferredAttempts().removeAttempt(plan.position(), plan.getId());
    }
    deferred.subList(0, count).clear();
  }

  private List<DecidedPlan> listFirstPlans(int count, List<DecidedPlan> omitted) {
    return history.stream().limit(count).filter(plan -> !omitted.contains(plan)).toList();
  }

  private static PlanCodec.Header decodeHeader(DecidedPlan plan) {
    return PlanCodec.decodeHeader(plan.plan().content());
  }

  private void assertContent(List<DecidedPlan> expected) {
    Map<PlanId, Replacement> replacements = new HashMap<>();
    for (DecidedPlan plan : expected) {
      if (plan.verdict().status() == Status.ADMITTED) {
        Replacement replacement = Replacement.of(plan);
        decodeHeader(plan).replaces().forEach(target -> replacements.put(target, replacement));
      }
    }
    assertLookups(expected, replacements);
    assertScans(expected);
    for (long minEndSeconds : new long[] {0, 1250, 1800, Long.MAX_VALUE}) {
      RecordingLoader loader = RecordingLoader.loadStore(getStore(), minEndSeconds);
      loader.assertPlans(
          expected.stream()
              .filter(plan -> decodeHeader(plan).latestEndSeconds() >= minEndSeconds)
              .toList());
      assertThat(loader.replacementPositions)
          .isEqualTo(
              loader.ids.stream().map(replacements::get).map(RecordMerger::getPosition).toList());
    }
  }

  private void assertLookups(List<DecidedPlan> expected, Map<PlanId, Replacement> replacements) {
    PlanStore store = getStore();
    StateSummary summary = StateSummary.EMPTY;
    for (int index = 0; index < history.size(); index++) {
      DecidedPlan plan = history.get(index);
      DecidedPlan stored = expected.contains(plan) ? plan : null;
      assertThat(store.findPlanById(plan.getId())).isEqualTo(stored);
      assertThat(store.findPlanAtPosition(plan.position())).isEqualTo(stored);
      assertThat(store.findPlanAtPosition(plan.position() - 1)).isNull();
      assertThat(store.findReplacement(plan.getId())).isEqualTo(replacements.get(plan.getId()));
      assertThat(store.getSummary(plan.position() - 1)).isEqualTo(summary);
      if (stored != null && TestPlans.SHARD_MAP.getHomeShard(plan.getId()) == TestPlans.SHARD) {
        summary = summary.addPlan(plan, decodeHeader(plan).replaces());
      }
      assertThat(store.getSummary(plan.position())).isEqualTo(summary);
    }
    for (int number = 0; number < 300; number += 7) {
      String reference = "order-" + number;
      assertThat(findPlansByReference(store, "acme", reference))
          .isEqualTo(
              expected.stream()
                  .filter(plan -> decodeHeader(plan).reference().equals(reference))
                  .toList());
      assertThat(findPlansByReference(store, "other", reference)).isEmpty();
    }
  }

  private void assertScans(List<DecidedPlan> expected) {
    List<DecidedPlan> allPlans = TestPlans.listPlans(getStore(), Positions.ORIGIN, Long.MAX_VALUE);
    assertThat(allPlans).isEqualTo(expected);
    for (int index = 0; index < expected.size(); index++) {
      assertThat(allPlans.get(index).plan().content())
          .isEqualTo(expected.get(index).plan().content());
      DecidedPlan plan = expected.get(index);
      long filedNanos = 1000 * plan.getFiledMicros();
      assertThat(allPlans.get(index).getFiledMicros()).isEqualTo(plan.getFiledMicros());
      assertThat(getStore().getFilingTimes().listRanges(new Window(filedNanos, filedNanos + 1)))
          .anyMatch(range -> range.after() < plan.position() && plan.position() <= range.through());
    }
    Random random = new Random(expected.size());
    for (int round = 0; round < 50; round++) {
      long after = random.nextInt(2000) * TestPlans.POSITION_STEP / 2;
      long through = after + random.nextInt(1000) * TestPlans.POSITION_STEP / 2;
      int limit = 1 + random.nextInt(400);
      List<DecidedPlan> plans = new ArrayList<>();
      getStore().scanPlans(after, through, plan -> plans.add(plan) && plans.size() < limit);
      assertThat(plans)
          .isEqualTo(
              expected.stream()
                  .filter(plan -> plan.position() > after && plan.position() <= through)
                  .limit(limit)
                  .toList());
    }
  }

  private static List<DecidedPlan> findPlansByReference(
      PlanStore store, String operator, String reference) {
    List<DecidedPlan> plans = new ArrayList<>();
    store.scanCandidates(
        List.of(IndexTerm.ofLabel(operator, reference)),
        Positions.ORIGIN,
        Long.MAX_VALUE,
        plans::add);
    plans.removeIf(plan ->
        (plan.getId().prefix() & PlanId.REFERENCE_MASK)
            != PlanCodec.hashReference(operator, reference));
    return plans;
  }
}

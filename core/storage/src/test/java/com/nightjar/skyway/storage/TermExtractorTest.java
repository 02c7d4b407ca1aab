package com.nightjar.skyway.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.CellGroups;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.ZoneDays;
import com.nightjar.skyway.model.Zones;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TermExtractorTest {
  private static final long DAY_SECONDS = 86_400;

  @Test
  void indexesZoneOnlyOnDaysOfItsOwnReservations() {
    long dallas = Cells.H3.latLngToCell(32.8, -96.8, 9);
    long boston = Cells.H3.latLngToCell(42.4, -71.1, 9);
    List<Reservation> reservations =
        List.of(
            new Reservation(CellSet.of(dallas, boston), 1, Window.ofSeconds(60, 120)),
            new Reservation(
                CellSet.of(dallas), 1, Window.ofSeconds(DAY_SECONDS - 60, DAY_SECONDS + 60)),
            new Reservation(
                CellSet.of(boston), 1, Window.ofSeconds(9 * DAY_SECONDS - 60, 9 * DAY_SECONDS)));
    Plan plan = new Plan("acme", "a", 1, 60, false, reservations, List.of(), List.of());
    Set<IndexTerm> expectedTerms = new HashSet<>(Set.of(IndexTerm.ofOperator("acme")));
    for (Reservation reservation : reservations) {
      expectedTerms.addAll(IndexTerm.listFlightTerms("acme", reservation.window()));
      for (int zone : Zones.listCellZones(reservation.cells())) {
        expectedTerms.addAll(IndexTerm.listFlightTerms(zone, reservation.window()));
      }
    }

    Set<Long> keys = new HashSet<>();
    new TermExtractor(_ -> 0, _ -> null, keys::add)
        .visitKeys(
            TestPlans.decidePlan(
                PlanCodec.encodePlan(plan, TestPlans.AIRSPACE), 1, Verdict.ADMITTED));

    assertThat(keys)
        .containsExactlyInAnyOrderElementsOf(expectedTerms.stream().map(IndexTerm::key).toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"acme", "münchen-air", "空"})
  void zoneDaysGiveSamePostingsAsDecodedPlans(String operator) {
    Random random = new Random(1);
    List<Long> cells = Cells.H3.gridDisk(Cells.H3.latLngToCell(32.8, -96.8, 9), 25);
    ShardMap shardMap = ShardMap.createHashed(1, TestPlans.AIRSPACE);
    MemoryPlanStore store = new MemoryPlanStore(shardMap, 0);
    PlanBatch batch = new PlanBatch(shardMap, 0, 0, StateSummary.EMPTY);
    Postings expectedPostings = new Postings(0, _ -> 0, store::findPlanById);
    List<DecidedPlan> targets = new ArrayList<>();
    for (int position = 1; position <= 500; position++) {
      List<Reservation> reservations = new ArrayList<>();
      DecidedPlan target =
          position % 4 == 0 ? targets.remove(random.nextInt(targets.size())) : null;
      for (int count = random.nextInt(target == null ? 1 : 0, 7); count > 0; count--) {
        long startSeconds = DAY_SECONDS + 60L * random.nextInt(-6, 2);
        reservations.add(
            new Reservation(
                CellSet.of(cells.get(random.nextInt(cells.size()))),
                1,
                Window.ofSeconds(startSeconds, startSeconds + 60L * random.nextInt(1, 3))));
      }
      EncodedPlan plan =
          PlanCodec.encodePlan(
              new Plan(
                  random.nextInt(4) == 0 ? "other" : operator,
                  "r" + position,
                  1,
                  60,
                  false,
                  reservations,
                  List.of(),
                  target == null ? List.of() : List.of(target.getId())),
              TestPlans.AIRSPACE);
      DecidedPlan decided = TestPlans.decidePlan(plan, position, Verdict.ADMITTED);
      store.appendPlan(decided);
      targets.add(decided);
      expectedPostings.addPlan(decided);

      batch.appendPlan(decided);
      if (random.nextInt(5) > 0) {
        batch.getRows().addZoneDays(listZoneDays(plan));
      }
      if (target != null && random.nextInt(5) > 0) {
        batch.addPositionHint(target.getId(), target.position());
      }
    }
    store.advanceThrough(500);

    List<Postings.PostingList> lists = new ArrayList<>();
    new PostingCollector(store)
        .collectPostings(batch.splitAt(500, new BatchBuffers()).lower())
        .visitLists(lists::add);
    List<Postings.PostingList> expectedLists = new ArrayList<>();
    expectedPostings.visitLists(expectedLists::add);

    assertThat(lists).usingRecursiveComparison().isEqualTo(expectedLists);
    assertThat(lists)
        .extracting(Postings.PostingList::key)
        .contains(IndexTerm.ofOperator(operator).key(), IndexTerm.ofWithdrawal(operator).key());
  }

  private static long[] listZoneDays(EncodedPlan plan) {
    CellGroups groups = new CellGroups();
    PlanCodec.decodeEffects(plan.content(), groups);
    LongStream.Builder zoneDays = LongStream.builder();
    ZoneDays.visitZoneDays(groups, zoneDays);
    return zoneDays.build().toArray();
  }
}

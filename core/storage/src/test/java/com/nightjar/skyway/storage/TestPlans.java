package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Seeded histories of decided plans in two shards. The verdicts are arbitrary. */
final class TestPlans {
  static final Airspace AIRSPACE = new Airspace(AirspaceConfig.DEFAULT);
  static final ShardMap SHARD_MAP = ShardMap.createHashed(2, AIRSPACE);
  static final int SHARD = 1;
  static final long POSITION_STEP = 1000;

  private static final long FIRST_PATH = Cells.getPath(0x8926cb91287ffffL, 9);

  private TestPlans() {}

  /**
   * Returns plans at {@link #POSITION_STEP}, twice that and so on. Each is replaced at most once.
   */
  static List<DecidedPlan> createHistory(long seed, int planCount) {
    Random random = new Random(seed);
    List<DecidedPlan> plans = new ArrayList<>();
    List<PlanId> activeIds = new ArrayList<>();
    for (int index = 0; index < planCount; index++) {
      boolean isAdmitted = random.nextInt(10) > 0;
      List<PlanId> targets = new ArrayList<>();
      if (!activeIds.isEmpty() && random.nextInt(4) == 0) {
        int targetIndex = random.nextInt(activeIds.size());
        targets.add(isAdmitted ? activeIds.remove(targetIndex) : activeIds.get(targetIndex));
      }
      long endSeconds = 1000L + index + (random.nextInt(100) == 0 ? planCount : 0);
      boolean isCancellation = !targets.isEmpty() && random.nextBoolean();
      EncodedPlan plan =
          encodePlan(
              "order-" + index / 3,
              index + 1,
              isCancellation ? List.of() : List.of(createReservation(random, endSeconds)),
              targets);
      plan = new EncodedPlan(plan.id(), plan.content(), index / 100 % 3 * 400_000_123L);
      Verdict verdict =
          isAdmitted
              ? Verdict.ADMITTED
              : Verdict.createExcluded(Conflict.createCorridor(index, 0, targets));
      plans.add(decidePlan(plan, (index + 1) * POSITION_STEP, verdict));
      if (isAdmitted) {
        activeIds.add(plan.id());
      }
    }
    return plans;
  }

  static EncodedPlan encodePlan(
      String reference, int units, List<Reservation> reservations, List<PlanId> targets) {
    return PlanCodec.encodePlan(
        new Plan("acme", reference, units, Noise.SILENT, false, reservations, List.of(), targets),
        AIRSPACE);
  }

  static DecidedPlan decidePlan(EncodedPlan plan, long position, Verdict verdict) {
    return new DecidedPlan(plan, position, verdict, new Evidence(Evidence.Path.RESIDUE, 0, 0));
  }

  static void appendPlans(PlanStore store, List<DecidedPlan> plans) {
    plans.forEach(store::appendPlan);
    store.advanceThrough(plans.getLast().position());
  }

  static List<DecidedPlan> listPlans(PlanStore store, long after, long through) {
    List<DecidedPlan> plans = new ArrayList<>();
    store.scanPlans(after, through, plans::add);
    return plans;
  }

  private static Reservation createReservation(Random random, long endSeconds) {
    long path = FIRST_PATH + ((long) random.nextInt(8) << 18);
    CellSet cells =
        CellSet.of(
            random
                .longs(random.nextInt(50) == 0 ? 6000 : 40, 0, 1 << 20)
                .map(offset -> Cells.createCell(path + offset, 9))
                .toArray());
    return new Reservation(cells, 1, Window.ofSeconds(endSeconds - 60, endSeconds));
  }
}

package com.nightjar.skyway.simulator;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.RuleVersion;
import com.nightjar.skyway.model.WeeklySchedule;
import com.nightjar.skyway.model.Window;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Draws plans of every kind in a {@link SmallAirspace}. */
final class RandomPlans {
  private static final List<Permits> PERMITS =
      List.of(
          Permits.NONE,
          new Permits(List.of("operator"), true),
          Permits.NONE,
          new Permits(List.of("other"), true));

  private static final long SLOT_SECONDS = 60;

  private final SimulatedCluster cluster;

  private final SplittableRandom random;
  private final int slotCount;
  private final double remoteShare;
  private final Map<PlanId, Plan> planById = new HashMap<>();
  private final long creationSeconds;
  private long firstSlotSeconds;
  private int planCount;

  RandomPlans(SimulatedCluster cluster) {
    this.cluster = cluster;

    random = cluster.getRandom();
    creationSeconds = cluster.getUnixMicros() / 1_000_000;
    slotCount = random.nextInt(2, 16);
    remoteShare = random.nextBoolean() ? 0.02 : 0.5;
    chooseFirstSlot();
  }

  /**
   * Draws a plan, mostly in the metro of {@code region}, that may replace some of {@code targets}.
   */
  Plan createPlan(int region, List<PlanId> targets) {
    List<Reservation> reservations = new ArrayList<>();
    List<Constraint> constraints = new ArrayList<>();
    List<PlanId> replaces = new ArrayList<>();
    int kind = random.nextInt(100);
    if (kind < 30 && !targets.isEmpty()) {
      int recentCount = Math.min(targets.size(), random.nextBoolean() ? 3 : 50);
      for (int count = random.nextInt(5) == 0 ? 2 : 1; count > 0; count--) {
        replaces.add(targets.get(targets.size() - 1 - random.nextInt(recentCount)));
      }
    }
    // An amendment of such a plan would be valid only with the same exit.
    replaces.removeIf(id -> planById.get(id) instanceof Plan plan && plan.options().exit() != null);
    if (kind >= 88 || kind < 2) {
      constraints.add(createConstraint(region));
    }
    if ((kind >= 15 && kind < 90) || (replaces.isEmpty() && constraints.isEmpty())) {
      for (int count = random.nextInt(1, 3); count > 0; count--) {
        reservations.add(
            new Reservation(createCells(region), random.nextInt(1, 4), createFlightWindow()));
      }
    }
    Plan target =
        replaces.isEmpty() || random.nextBoolean() ? null : planById.get(replaces.getFirst());
    if (target != null) {
      reservations.addAll(target.reservations());
    }
    Plan plan =
        new Plan(
            "operator",
            "plan-" + planCount++,
            random.nextInt(6) == 0 ? 2 : 1,
            random.nextInt(8) == 0 ? Noise.UNSTATED : 57,
            random.nextInt(30) == 0,
            reservations,
            constraints,
            replaces);
    plan = plan.withOptions(new Plan.Options(RuleVersion.DEFAULT, chooseExit(plan), null, false));
    planById.put(PlanCodec.encodePlan(plan, cluster.getAirspace().getAirspace()).id(), plan);
    return plan;
  }

  /**
   * Sometimes returns an exit from a triple of the first target, if that started before the
   * simulation did. Nodes adopt a later jump of the time at different moments.
   */
  private @Nullable FreezeExit chooseExit(Plan plan) {
    Plan target = plan.replaces().isEmpty() ? null : planById.get(plan.replaces().getFirst());
    if (target == null
        || target.reservations().isEmpty()
        || plan.units() > target.units()
        || random.nextBoolean()) {
      return null;
    }
    Reservation held = target.reservations().getFirst();
    return held.window().getStartSeconds() > creationSeconds - SLOT_SECONDS
        ? null
        : new FreezeExit(
            held.cells().getCell(0),
            Long.numberOfTrailingZeros(held.layerMask()),
            held.window().startNanos());
  }

  CellSet createCells(int region) {
    return CellSet.of(
        LongStream.range(0, random.nextInt(1, 3))
            .map(_ ->
                cluster
                    .getAirspace()
                    .getCell(selectMetro(region), random.nextInt(SmallAirspace.CELLS_PER_METRO)))
            .toArray());
  }

  /**
   * Draws a window. The slots stay the same until most have expired, so some windows are too old.
   */
  Window createWindow(int maxSlotCount) {
    long oldestSeconds = cluster.getUnixMicros() / 1_000_000 - PlanValidator.MAX_PAST_SECONDS;
    if (firstSlotSeconds + slotCount * SLOT_SECONDS / 2 < oldestSeconds && random.nextInt(4) == 0) {
      chooseFirstSlot();
    }
    long startSeconds = firstSlotSeconds + random.nextInt(slotCount) * SLOT_SECONDS;
    return Window.ofSeconds(startSeconds, startSeconds + random.nextInt(1, 60 * maxSlotCount + 1));
  }

  /** Draws a window that has seldom ended. */
  private Window createFlightWindow() {
    Window window = createWindow(2);
    long nowSeconds = cluster.getUnixMicros() / 1_000_000;
    boolean isExtended =
        window.getEndSeconds() < nowSeconds
            && nowSeconds - window.getStartSeconds() < 2 * PlanValidator.MAX_PAST_SECONDS
            && random.nextInt(8) > 0;
    return isExtended
        ? Window.ofSeconds(window.getStartSeconds(), nowSeconds + random.nextInt(120))
        : window;
  }

  /**
   * Starts the slots minutes or hours ahead, or so that some have ended or expire within seconds.
   */
  private void chooseFirstSlot() {
    long nowSeconds = cluster.getUnixMicros() / 1_000_000;
    firstSlotSeconds =
        switch (random.nextInt(8)) {
          case 2, 3 -> nowSeconds - slotCount * SLOT_SECONDS / 3;
          case 0 -> nowSeconds - PlanValidator.MAX_PAST_SECONDS + random.nextInt(6);
          case 1 -> (nowSeconds / SLOT_SECONDS + 120) * SLOT_SECONDS;
          default -> (nowSeconds / SLOT_SECONDS + 10) * SLOT_SECONDS;
        };
  }

  private int selectMetro(int region) {
    return random.nextDouble() < remoteShare
        ? random.nextInt(SmallAirspace.METRO_COUNT)
        : region % SmallAirspace.METRO_COUNT;
  }

  /** Returns a schedule with one period of a minute, among the slots of the plans. */
  private WeeklySchedule createSchedule() {
    ZonedDateTime start =
        Instant.ofEpochSecond(createWindow(1).getStartSeconds()).atZone(ZoneOffset.ofHours(-6));
    int startSecond = start.toLocalTime().toSecondOfDay();
    return WeeklySchedule.of(
        "-06:00",
        List.of(
            new WeeklySchedule.Period(
                start.getDayOfWeek(),
                startSecond,
                (startSecond + 60) % WeeklySchedule.DAY_SECONDS)));
  }

  private Constraint createConstraint(int region) {
    Window window = createWindow(3);
    Constraint.Terms terms =
        new Constraint.Terms(
            random.nextInt(8) == 0 ? Window.createOpenEnded(window.startNanos()) : window,
            random.nextInt(4) == 0 ? createSchedule() : null,
            "");
    return switch (random.nextInt(6)) {
      case 0 ->
          new Constraint.CapacityCap(
              terms, createCells(region), random.nextInt(1, 4), random.nextInt(3));
      case 1 -> new Constraint.NoiseCap(terms, createCells(region), 61);
      case 2 ->
          new Constraint.Freeze(
              terms,
              createCells(region),
              random.nextInt(1, 4),
              PERMITS.get(planCount % PERMITS.size()));
      default -> {
        int network = selectMetro(region) % cluster.getAirspace().getNetworkCount();
        List<String> corridors =
            random
                .ints(random.nextInt(1, 4), 0, cluster.getAirspace().getCorridorsPerNetwork())
                .distinct()
                .mapToObj(index -> SmallAirspace.getCorridorName(network, index))
                .toList();
        yield new Constraint.CorridorConstraint(
            window, random.nextBoolean(), corridors, random.nextInt(corridors.size()) + 1);
      }
    };
  }
}

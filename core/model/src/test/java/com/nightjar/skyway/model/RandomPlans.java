package com.nightjar.skyway.model;

import static com.nightjar.skyway.model.TestPlans.createWindow;
import static com.nightjar.skyway.model.TestPlans.getCells;

import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/** Generates distinct valid plans that conflict densely, in an airspace of {@link TestPlans}. */
public final class RandomPlans {
  private final Random random;
  private final Airspace airspace;
  private final int cellCount;
  private final int slotCount;
  private final int networkCount;
  private final double constraintShare;
  private final double corridorShare;
  private final List<PlanId> ids = new ArrayList<>();

  /** Uses the first cells, slots and networks. The seed also selects the mix of effects. */
  public RandomPlans(long seed, Airspace airspace, int cellCount, int slotCount, int networkCount) {
    this.random = new Random(new SplittableRandom(seed).nextLong());
    this.airspace = airspace;
    this.cellCount = cellCount;
    this.slotCount = slotCount;
    this.networkCount = networkCount;
    this.constraintShare = random.nextDouble(0.1, 0.8);
    this.corridorShare = random.nextDouble();
  }

  public Plan createPlan() {
    List<PlanId> replaces = new ArrayList<>();
    while (!ids.isEmpty() && replaces.size() < 2 && random.nextInt(4) == 0) {
      replaces.add(ids.get(random.nextInt(Math.max(0, ids.size() - 12), ids.size())));
    }
    List<Constraint> constraints = new ArrayList<>();
    List<Reservation> reservations = new ArrayList<>();
    int effectCount = replaces.isEmpty() ? random.nextInt(1, 4) : random.nextInt(2);
    for (int index = 0; index < effectCount; index++) {
      if (random.nextDouble() < constraintShare) {
        constraints.add(createConstraint());
      } else {
        reservations.add(new Reservation(selectCells(), random.nextInt(1, 4), selectWindow()));
      }
    }
    Plan plan =
        new Plan(
            selectOperator(ids.size()),
            "plan-" + ids.size(),
            random.nextInt(1, 4),
            random.nextInt(4) == 0 ? Noise.UNSTATED : random.nextInt(54, 59),
            random.nextInt(8) == 0,
            reservations,
            constraints,
            replaces,
            new Plan.Options(
                random.nextInt(5) == 0 ? RuleVersion.V1 : RuleVersion.V2,
                selectExit(),
                null,
                false));
    ids.add(PlanCodec.encodePlan(plan, airspace).id());
    return plan;
  }

  /** Like {@link #selectPermits}, it draws no random number, so a seed keeps its other choices. */
  public static String selectOperator(int planIndex) {
    return planIndex % 3 == 0 ? "bolt" : "acme";
  }

  /** Half of all freezes bind emergencies or exempt an operator, or both. */
  public static Permits selectPermits(int planIndex) {
    return switch (planIndex % 8) {
      case 1 -> new Permits(List.of(), true);
      case 3 -> new Permits(List.of("acme"), false);
      case 5 -> new Permits(List.of("bolt"), true);
      case 7 -> new Permits(List.of("bolt", "other"), false);
      default -> Permits.NONE;
    };
  }

  /** Usually returns null, or else a schedule whose only period of the week is {@code window}. */
  public static WeeklySchedule selectSchedule(Random random, Window window) {
    if (random.nextInt(4) > 0) {
      return null;
    }
    ZoneId zone = ZoneId.of("America/Chicago");
    ZonedDateTime start = Instant.ofEpochSecond(window.getStartSeconds()).atZone(zone);
    LocalTime end = LocalTime.ofInstant(Instant.ofEpochSecond(window.getEndSeconds()), zone);
    return WeeklySchedule.of(
        zone.getId(),
        List.of(
            new WeeklySchedule.Period(
                start.getDayOfWeek(), start.toLocalTime().toSecondOfDay(), end.toSecondOfDay())));
  }

  private FreezeExit selectExit() {
    return random.nextInt(4) > 0
        ? null
        : new FreezeExit(selectCells().getCell(0), random.nextInt(2), selectWindow().startNanos());
  }

  private Constraint createConstraint() {
    if (random.nextDouble() < corridorShare) {
      int networkIndex = random.nextInt(5) == 0 ? networkCount - 1 : 0;
      List<String> names = new ArrayList<>();
      for (var corridor : airspace.getConfig().corridorNetworks().get(networkIndex).corridors()) {
        names.add(corridor.name());
      }
      Collections.shuffle(names, random);
      int count = 1 + random.nextInt(Math.min(3, names.size()));
      return new Constraint.CorridorConstraint(
          selectWindow(), random.nextBoolean(), names.subList(0, count), 1 + random.nextInt(count));
    }
    Window window = selectWindow();
    Constraint.Terms terms =
        new Constraint.Terms(
            random.nextInt(6) == 0 ? Window.createOpenEnded(window.startNanos()) : window,
            selectSchedule(random, selectWindow()),
            random.nextBoolean() ? "" : "police operation");
    return switch (random.nextInt(6)) {
      case 0 ->
          new Constraint.Freeze(
              terms, selectCells(), Constraint.Freeze.ALL_LAYERS, selectPermits(ids.size()));
      case 1 ->
          new Constraint.Freeze(
              terms, selectCells(), random.nextInt(1, 3), selectPermits(ids.size()));
      case 2, 3 -> new Constraint.NoiseCap(terms, selectCells(), random.nextInt(57, 63));
      default ->
          new Constraint.CapacityCap(terms, selectCells(), random.nextInt(1, 4), random.nextInt(6));
    };
  }

  private CellSet selectCells() {
    return getCells(random.ints(random.nextInt(1, 3), 0, cellCount).toArray());
  }

  /** Returns a window that starts and ends inside its first and last slot. */
  private Window selectWindow() {
    int startSlot = random.nextInt(slotCount);
    Window slots = createWindow(startSlot, random.nextInt(startSlot, slotCount) + 1L);
    return new Window(
        slots.startNanos() + random.nextInt(3) * 500_000_000L,
        slots.endNanos() - random.nextInt(2));
  }
}

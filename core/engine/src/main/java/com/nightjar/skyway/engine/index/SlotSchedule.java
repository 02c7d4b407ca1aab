package com.nightjar.skyway.engine.index;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.WeeklySchedule;
import org.jspecify.annotations.Nullable;

/** A weekly schedule in the coordinates of the index. */
public record SlotSchedule(WeeklySchedule schedule, int slotSeconds) {
  // Estimates of the heap. The rules of a time zone are shared, unless it is a fixed offset.
  private static final long SCHEDULE_BYTES = 384;
  private static final long PERIOD_BYTES = 28;

  /** Returns the schedule of {@code constraint}, or null if it has none. */
  public static @Nullable SlotSchedule findSchedule(Constraint constraint, Airspace airspace) {
    WeeklySchedule schedule = constraint.terms().schedule();
    return schedule == null ? null : new SlotSchedule(schedule, airspace.getConfig().slotSeconds());
  }

  /** Returns an estimate of the schedule's memory. */
  public long getByteCount() {
    return SCHEDULE_BYTES + PERIOD_BYTES * schedule.periods().size();
  }

  boolean overlapsSlots(long startSlot, long endSlot) {
    return schedule.overlapsSeconds(startSlot * slotSeconds, endSlot * slotSeconds);
  }
}

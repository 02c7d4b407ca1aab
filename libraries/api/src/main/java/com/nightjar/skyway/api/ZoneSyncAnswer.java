package com.nightjar.skyway.api;

import com.nightjar.skyway.model.PlanId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a sync of zones has saved, or would save.
 *
 * @param defect why nothing was reopened, or null if the closures equal the zones
 * @param session null in a dry run
 */
public record ZoneSyncAnswer(
    int zoneCount,
    List<Entry> changes,
    List<String> warnings,
    @Nullable String defect,
    @Nullable String session) {
  /** {@code id} is null in a dry run. */
  public record Entry(ZoneSync.Action action, String reference, @Nullable PlanId id) {
    public static Entry of(ZoneSync.Change change, @Nullable SubmitAnswer answer) {
      return new Entry(
          change.action(), change.plan().reference(), answer == null ? null : answer.id());
    }
  }
}

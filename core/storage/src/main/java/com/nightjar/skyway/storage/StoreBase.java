package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.Archive;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.StateSummary;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a store has instead of its removed plans.
 *
 * @param removalPosition the store cannot decide plans at or below it, and must copy their verdicts
 * @param summary the store's share of the summary at the end of {@code range}
 */
public record StoreBase(ArchivedRange range, long removalPosition, StateSummary summary) {
  public static final StoreBase NONE =
      new StoreBase(ArchivedRange.NONE, Positions.ORIGIN, StateSummary.EMPTY);

  /** Returns the base of a whole history that includes the archive's last change. */
  public static StoreBase of(Archive archive) {
    return new StoreBase(archive.range(), archive.changePosition(), archive.summary());
  }

  public static StoreBase readFrom(BinaryReader reader) {
    return new StoreBase(
        ArchivedRange.readFrom(reader), reader.readLong(), StateSummary.readFrom(reader));
  }

  public void writeTo(BinaryWriter writer) {
    range.writeTo(writer);
    summary.writeTo(writer.writeLong(removalPosition));
  }

  /** Returns what a store that has the plans through {@code after} needs to know of this base. */
  public StoreBase abridgeAfter(long after) {
    return after == Positions.ORIGIN
        ? this
        : new StoreBase(
            new ArchivedRange(range.through(), range.cutoffSeconds(), List.of()),
            removalPosition,
            summary);
  }

  /** Divides the base of a whole history among the partitions of a new shard map. */
  public StoreBase selectShare(int partition) {
    return partition == 0 ? this : new StoreBase(range, removalPosition, StateSummary.EMPTY);
  }

  /** Returns the summary at {@code position}, given that of the plans that were ever appended. */
  StateSummary getSummary(long position, LongFunction<StateSummary> getAppendedSummary) {
    if (position < range.through()) {
      throw range.createError(
          "the state at position %s is unknown".formatted(Positions.formatPosition(position)));
    }
    StateSummary appended = getAppendedSummary.apply(position);
    return range.isEmpty()
        ? appended
        : appended
            .addSummary(negateSummary(getAppendedSummary.apply(range.through())))
            .addSummary(summary);
  }

  private static StateSummary negateSummary(StateSummary value) {
    return new StateSummary(
        -value.admittedCount(),
        -value.excludedCount(),
        -value.quarantinedCount(),
        -value.digestHigh(),
        -value.digestLow());
  }

  @Nullable DecidedPlan filterPlan(@Nullable DecidedPlan plan) {
    return plan == null || range.isRemoved(plan.position()) ? null : plan;
  }

  Predicate<DecidedPlan> filterVisitor(Predicate<DecidedPlan> visitor) {
    return plan -> range.isRemoved(plan.position()) || visitor.test(plan);
  }
}

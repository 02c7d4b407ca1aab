package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.engine.Engine;
import com.nightjar.skyway.model.Archive;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replica.status.PartitionProgress;
import com.nightjar.skyway.replica.status.StatusRegistry;
import com.nightjar.skyway.storage.PlanStore;
import com.nightjar.skyway.storage.StoreBase;

/**
 * Sets the base of a partition's store, from the configuration or from a peer. See
 * journal/retention.md.
 */
final class StorePruner {
  private final Engine engine;
  private final PlanStore store;
  private final PartitionHealth health;
  private final StatusRegistry registry;

  StorePruner(Engine engine, PlanStore store, PartitionHealth health, StatusRegistry registry) {
    this.engine = engine;
    this.store = store;
    this.health = health;
    this.registry = registry;
  }

  /** Returns whether the next verdicts may depend on plans that the store never had. */
  boolean isIncomplete() {
    return engine.getAppendPosition() < store.getBase().removalPosition();
  }

  /** Removes the archived plans once no restart can evaluate a plan that needs them. */
  void removeArchivedPlans() {
    Archive archive = registry.getConfiguration().getArchive();
    ArchivedRange range = archive.range();
    if (range.through() > store.getBase().range().through()) {
      long removalPosition = range.getRemovalPosition(archive.changePosition());
      if (Math.min(
                  store.getDurableThrough(),
                  registry.getMinimum(PartitionProgress::durablePosition))
              >= removalPosition
          && store.prepareRemoval(range)) {
        store.setBase(new StoreBase(range, removalPosition, store.getSummary(range.through())));
        store.requestCheckpoint();
      }
    }
  }

  /** Returns whether the store can continue with plans from a store that has {@code sourceBase}. */
  boolean acceptSource(StoreBase sourceBase) {
    long ownThrough = store.getBase().range().through();
    long sourceThrough = sourceBase.range().through();
    if (sourceThrough < ownThrough) {
      return !isIncomplete();
    }
    if (sourceThrough == ownThrough || engine.getAppliedPosition() >= sourceThrough) {
      return true;
    }
    if (engine.getIndexedPosition() == Positions.ORIGIN) {
      store.setBase(sourceBase);
      return true;
    }
    if (!health.hasFailed()) {
      String reason =
          "its plans end at position %s, but the cluster has archived those through %s; it must start from an empty store"
              .formatted(
                  Positions.formatPosition(engine.getAppliedPosition()),
                  Positions.formatPosition(sourceThrough));
      health.stopServing(reason);
      store.discardStore(reason, sourceThrough);
    }
    return false;
  }
}

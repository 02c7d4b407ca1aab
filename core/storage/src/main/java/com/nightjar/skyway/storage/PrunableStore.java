package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanStubs;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The removal of archived plans from a {@link PlanStore}. Any thread may call the getters. */
public interface PrunableStore {
  /** Returns the base. A read may omit the plans that the base has removed when the read ends. */
  StoreBase getBase();

  /**
   * Starts writing the {@link PlanStubs stubs} of the home plans that {@code range} removes, and
   * returns whether they are durable. The store is durable through the removal position, so none of
   * these plans can still be replaced.
   */
  boolean prepareRemoval(ArchivedRange range);

  /**
   * Adds the stub of a home plan that the store's source had removed. The next checkpoint makes it
   * durable.
   */
  void addStub(PlanRecord stub);

  /** Returns the stub of a home plan, which exists before the plan is removed, or null. */
  @Nullable PlanRecord findStub(PlanId id);

  /**
   * Visits the stubs in (after, through] in position order, until {@code visitor} returns false.
   */
  void scanStubs(long after, long through, Predicate<PlanRecord> visitor);

  /**
   * Removes the plans of {@code base} from all reads. The next checkpoint makes that durable, and
   * their space is then freed. The store is empty, or {@link #prepareRemoval} has returned true.
   */
  void setBase(StoreBase base);

  /** Returns the position through which the space of the removed plans is free. */
  long getFreedThrough();

  /**
   * Reports that no peer has the plans that this store lacks, so that it must be replaced by a copy
   * that reaches {@code requiredPosition}.
   */
  void discardStore(String reason, long requiredPosition);
}

package com.nightjar.skyway.storage;

/** The removal of archived plans from a {@link PlanStore}. Any thread may call the getters. */
public interface PrunableStore {
  /** Returns the base. A read may omit the plans that the base has removed when the read ends. */
  StoreBase getBase();

  /**
   * Removes the plans of {@code base} from all reads. The next checkpoint makes that durable, and
   * their space is then freed. The store is empty, or durable through the removal position.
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

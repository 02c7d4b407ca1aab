package com.nightjar.skyway.model;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * What some plans add to the capacity, noise or freeze rule at one location.
 *
 * @param load units or noise energy
 * @param limit the highest allowed load, or {@link Footprint#NO_LIMIT}
 * @param needsOpen whether one of the plans flies there and is not exempt from closures
 * @param isClosed whether one of the plans has a freeze or a capacity cap of 0 there
 */
public record CellDemand(long load, long limit, boolean needsOpen, boolean isClosed) {
  public static final CellDemand NONE = new CellDemand(0, Footprint.NO_LIMIT, false, false);
  public static final CellDemand CLOSURE = new CellDemand(0, Footprint.NO_LIMIT, false, true);

  public static CellDemand ofLoad(long load, boolean isExemptFromClosures) {
    return new CellDemand(load, Footprint.NO_LIMIT, load > 0 && !isExemptFromClosures, false);
  }

  /** Returns the demand of a constraint, for which a limit of 0 is a closure. */
  public static CellDemand ofCap(long limit) {
    return limit == 0 ? CLOSURE : ofCapacity(limit);
  }

  /** Returns a limit from which no plan is exempt. */
  public static CellDemand ofCapacity(long limit) {
    return new CellDemand(0, limit, false, false);
  }

  public CellDemand addDemand(CellDemand other) {
    return new CellDemand(
        load + other.load,
        Math.min(limit, other.limit),
        needsOpen || other.needsOpen,
        isClosed || other.isClosed);
  }

  /** Combines two parts of one plan, whose load counts once. */
  public CellDemand mergeParts(CellDemand other) {
    CellDemand sum = addDemand(other);
    return new CellDemand(Math.max(load, other.load), sum.limit, sum.needsOpen, sum.isClosed);
  }

  public boolean isViolated() {
    return load > limit || (needsOpen && isClosed);
  }

  /**
   * Returns whether this demand takes part in a violation of {@code total}, which includes it.
   * Without a load it cannot make another plan's limit fail.
   */
  public boolean causesViolation(CellDemand total) {
    return load > 0 ? total.isViolated() : total.load > limit || (total.needsOpen && isClosed);
  }

  /** Returns the limit for a flight that is not exempt from closures. */
  public long getOrdinaryLimit() {
    return isClosed ? 0 : limit;
  }

  /**
   * Returns a minimal subset of {@code members} that violates the rule together with this demand.
   * It deletes, in their order, each member without which the rule still fails.
   */
  public <T> List<T> findCore(List<T> members, Function<T, CellDemand> getDemand) {
    CellDemand[] suffixes = new CellDemand[members.size() + 1];
    suffixes[members.size()] = NONE;
    for (int index = members.size() - 1; index > 0; index--) {
      suffixes[index] = suffixes[index + 1].addDemand(getDemand.apply(members.get(index)));
    }
    List<T> core = new ArrayList<>(members.size());
    CellDemand kept = this;
    for (int index = 0; index < members.size(); index++) {
      if (!kept.addDemand(suffixes[index + 1]).isViolated()) {
        kept = kept.addDemand(getDemand.apply(members.get(index)));
        core.add(members.get(index));
      }
    }
    return core;
  }
}

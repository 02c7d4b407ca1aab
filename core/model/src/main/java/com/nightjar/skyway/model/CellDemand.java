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

  /** Adds up demands in a loop, where each {@link #addDemand} would allocate its result. */
  public static final class Sum {
    private long load;
    private long limit;
    private boolean needsOpen;
    private boolean isClosed;

    public Sum(CellDemand first) {
      setDemand(first);
    }

    public void addDemand(CellDemand demand) {
      setDemand(toDemand().addDemand(demand));
    }

    public CellDemand toDemand() {
      return new CellDemand(load, limit, needsOpen, isClosed);
    }

    private void setDemand(CellDemand demand) {
      load = demand.load;
      limit = demand.limit;
      needsOpen = demand.needsOpen;
      isClosed = demand.isClosed;
    }
  }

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
    // The demand of the members after an index, without an object for each.
    long[] laterLimits = new long[members.size()];
    long laterLoad = 0;
    long minLimit = Footprint.NO_LIMIT;
    int lastOpenIndex = -1;
    int lastClosedIndex = -1;
    for (int index = members.size() - 1; index >= 0; index--) {
      CellDemand demand = getDemand.apply(members.get(index));
      laterLimits[index] = minLimit;
      minLimit = Math.min(minLimit, demand.limit);
      laterLoad += demand.load;
      lastOpenIndex = Math.max(lastOpenIndex, demand.needsOpen ? index : -1);
      lastClosedIndex = Math.max(lastClosedIndex, demand.isClosed ? index : -1);
    }
    List<T> core = new ArrayList<>(members.size());
    Sum kept = new Sum(this);
    for (int index = 0; index < members.size(); index++) {
      CellDemand demand = getDemand.apply(members.get(index));
      laterLoad -= demand.load;
      CellDemand later =
          new CellDemand(
              laterLoad, laterLimits[index], lastOpenIndex > index, lastClosedIndex > index);
      if (!kept.toDemand().addDemand(later).isViolated()) {
        kept.addDemand(demand);
        core.add(members.get(index));
      }
    }
    return core;
  }
}

package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.Area;
import com.nightjar.skyway.engine.index.FootprintBuilder;
import com.nightjar.skyway.engine.index.PlanTable;
import com.nightjar.skyway.engine.index.SlotSchedule;
import com.nightjar.skyway.engine.index.TileFootprint;
import com.nightjar.skyway.engine.index.Tiles;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Zones;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Counts the memory and the airspace that each operator's plans hold. No verdict depends on it. See
 * journal/operator-quotas.md.
 */
final class OperatorQuotas {
  /** Only a plan of more unit-triples counts as airspace. A delivery flight has about 100. */
  private static final long MAX_SMALL_PLAN_AMOUNT = 1000;

  /** A smaller part of a plan in one zone is not counted, which bounds the size of the accounts. */
  private static final long MIN_ZONE_AMOUNT = 64;

  /** An operator's large plans may hold this fraction of a zone, over the whole booking horizon. */
  private static final int ZONE_SHARE_DIVISOR = 10;

  /** A schedule counts as one entry for this many of its bytes. */
  private static final long SCHEDULE_BYTES_PER_ENTRY = 128;

  private static final long MIN_ZONE_LIMIT = 1_000_000;
  private static final int CHILD_CELL_COUNT = 7;
  private static final long[] NO_AMOUNTS = {};

  /** The airspace that one operator's large plans hold. */
  private static final class Account {
    final Long2LongCounterMap amountByZone = new Long2LongCounterMap(0);
    long totalAmount;
  }

  private final PlanTable plans;
  private final Tiles tiles;
  private final long defaultZoneLimit;

  /** By {@link PlanCodec#hashOperator}, the number of rows, entries and tile constraints. */
  private final Long2LongCounterMap itemCountByOperator = new Long2LongCounterMap(0);

  /** No account has ever held more, so below the quotas a check need not hash the operator. */
  private long maxTotalAmount;

  private final Long2ObjectHashMap<Account> accountsByOperator = new Long2ObjectHashMap<>();

  /** For each large plan, pairs of a zone and an amount. */
  private final Int2ObjectHashMap<long[]> zoneAmountsByHandle = new Int2ObjectHashMap<>();

  OperatorQuotas(AirspaceConfig airspace, PlanTable plans, Tiles tiles) {
    this.plans = plans;
    this.tiles = tiles;
    int zoneDepth = airspace.cellResolution() - Zones.getZoneResolution(airspace.cellResolution());
    double zoneAmount =
        Math.pow(CHILD_CELL_COUNT, zoneDepth)
            * airspace.layerCount()
            * airspace.defaultCapacity()
            * PlanValidator.MAX_FUTURE_SECONDS
            / airspace.slotSeconds();
    defaultZoneLimit = Math.max(MIN_ZONE_LIMIT, (long) (zoneAmount / ZONE_SHARE_DIVISOR));
  }

  void addRow(int handle, long operatorHash) {
    itemCountByOperator.incrementAndGet(operatorHash);
    plans.setOperatorHash(handle, operatorHash);
  }

  void removeRow(int handle) {
    removeFootprint(handle);
    itemCountByOperator.decrementAndGet(plans.getOperatorHash(handle));
  }

  /** Counts an indexed footprint, also in {@link PlanTable#getEntryCount}. */
  void addFootprint(int handle, TileFootprint footprint) {
    long operatorHash = plans.getOperatorHash(handle);
    addEntries(handle, countEntries(footprint));
    long[] zoneAmounts = listZoneAmounts(footprint);
    if (zoneAmounts.length > 0) {
      zoneAmountsByHandle.put(handle, zoneAmounts);
      Account account = accountsByOperator.computeIfAbsent(operatorHash, (long _) -> new Account());
      account.totalAmount += addAmounts(account.amountByZone, zoneAmounts, 1);
      maxTotalAmount = Math.max(maxTotalAmount, account.totalAmount);
    }
  }

  /** Does all of {@link #addFootprint} unless the plan {@link #isLargePlan}. */
  void addEntries(int handle, int entryCount) {
    plans.setEntryCount(handle, entryCount);
    itemCountByOperator.addAndGet(plans.getOperatorHash(handle), plans.getEntryCount(handle));
  }

  /** Undoes {@link #addFootprint}, unless that is not done or already undone. */
  void removeFootprint(int handle) {
    long operatorHash = plans.getOperatorHash(handle);
    itemCountByOperator.addAndGet(operatorHash, -plans.getEntryCount(handle));
    plans.setEntryCount(handle, 0);
    long[] zoneAmounts = zoneAmountsByHandle.remove(handle);
    if (zoneAmounts != null) {
      Account account = Objects.requireNonNull(accountsByOperator.get(operatorHash));
      account.totalAmount += addAmounts(account.amountByZone, zoneAmounts, -1);
      if (account.totalAmount == 0) {
        accountsByOperator.remove(operatorHash);
      }
    }
  }

  /**
   * See {@link EngineReader#findExceededQuota}.
   *
   * @param usedBytes the size of the index, which is divided among the operators by their items
   * @param maxZoneAmount the unit-triples that large plans may hold in a zone, or null for the
   *     default
   */
  @Nullable ExceededQuota findExceededQuota(
      EncodedPlan plan,
      FootprintBuilder footprints,
      long usedBytes,
      long maxBytes,
      @Nullable Long maxZoneAmount) {
    long zoneLimit = maxZoneAmount == null ? defaultZoneLimit : maxZoneAmount;
    if (usedBytes < maxBytes && maxTotalAmount < zoneLimit) {
      return null;
    }
    long operatorHash = PlanCodec.hashOperator(plan.content());
    long itemCount = itemCountByOperator.get(operatorHash);
    if (itemCount == 0) {
      return null;
    }
    Account account = accountsByOperator.get(operatorHash);
    long heldBytes =
        (long)
            ((double) usedBytes * itemCount / (plans.getRowCount() + plans.getTotalEntryCount()));
    if (heldBytes < maxBytes && (account == null || account.totalAmount < zoneLimit)) {
      return null;
    }
    TileFootprint footprint = footprints.buildFootprint(plan, PlanTable.NO_HANDLE);
    if (footprint.isEmergency()) {
      return null;
    }
    int[] targets =
        footprint.targets().stream()
            .mapToInt(plans::findDecidedHandle)
            .filter(handle ->
                handle != PlanTable.NO_HANDLE && plans.getOperatorHash(handle) == operatorHash)
            .toArray();
    String operator = PlanCodec.decodeOperator(plan.content());
    if (heldBytes >= maxBytes
        && countEntries(footprint) > Arrays.stream(targets).mapToLong(plans::getEntryCount).sum()) {
      return new ExceededQuota(operator, ExceededQuota.Resource.MEMORY, heldBytes, maxBytes);
    }
    return account == null
        ? null
        : findExceededZoneQuota(operator, account, footprint, targets, zoneLimit);
  }

  private @Nullable ExceededQuota findExceededZoneQuota(
      String operator, Account account, TileFootprint footprint, int[] targets, long zoneLimit) {
    Long2LongCounterMap releasedAmountByZone = new Long2LongCounterMap(0);
    for (int target : targets) {
      addAmounts(releasedAmountByZone, zoneAmountsByHandle.get(target), 1);
    }
    long[] zoneAmounts = listZoneAmounts(footprint);
    for (int index = 0; index < zoneAmounts.length; index += 2) {
      long heldAmount = account.amountByZone.get(zoneAmounts[index]);
      if (heldAmount >= zoneLimit
          && zoneAmounts[index + 1] > releasedAmountByZone.get(zoneAmounts[index])) {
        return new ExceededQuota(operator, ExceededQuota.Resource.AIRSPACE, heldAmount, zoneLimit);
      }
    }
    return null;
  }

  @SuppressWarnings("ReferenceEquality") // Only the tiles of one constraint share the instance.
  private static int countEntries(TileFootprint footprint) {
    long scheduleBytes = 0;
    SlotSchedule previous = null;
    for (int index = 0; index < footprint.constraints().size(); index++) {
      SlotSchedule schedule = footprint.constraints().get(index).schedule();
      scheduleBytes += schedule == null || schedule == previous ? 0 : schedule.getByteCount();
      previous = schedule;
    }
    return footprint.areas().size()
        + footprint.constraints().size()
        + (int) (scheduleBytes / SCHEDULE_BYTES_PER_ENTRY);
  }

  /** Tries an upper bound first, which reads no boxes. */
  static boolean isLargePlan(TileFootprint footprint) {
    long maxTripleCount = 0;
    for (int index = 0; index < footprint.areas().size(); index++) {
      Area area = footprint.areas().get(index);
      maxTripleCount += (long) Long.bitCount(area.getUnionMask()) * area.getLaneCount();
    }
    if (maxTripleCount * footprint.units() <= MAX_SMALL_PLAN_AMOUNT) {
      return false;
    }
    long amount = 0;
    for (int index = 0;
        index < footprint.areas().size() && amount <= MAX_SMALL_PLAN_AMOUNT;
        index++) {
      amount += (long) footprint.areas().get(index).countTriples() * footprint.units();
    }
    return amount > MAX_SMALL_PLAN_AMOUNT;
  }

  /** Returns pairs of a zone and the unit-triples in it, or none for a small plan. */
  private long[] listZoneAmounts(TileFootprint footprint) {
    if (!isLargePlan(footprint)) {
      return NO_AMOUNTS;
    }
    Long2LongCounterMap amountByZone = new Long2LongCounterMap(0);
    for (Area area : footprint.areas()) {
      amountByZone.addAndGet(
          tiles.getZone(area.getTile()), (long) area.countTriples() * footprint.units());
    }
    LongArrayList pairs = new LongArrayList();
    amountByZone.forEach((zone, amount) -> {
      if (amount >= MIN_ZONE_AMOUNT) {
        pairs.addLong(zone);
        pairs.addLong(amount);
      }
    });
    return pairs.toLongArray();
  }

  /** Adds {@code zoneAmounts} times {@code sign}, and returns the sum of what it added. */
  private static long addAmounts(
      Long2LongCounterMap amountByZone, long @Nullable [] zoneAmounts, int sign) {
    long sum = 0;
    for (int index = 0; zoneAmounts != null && index < zoneAmounts.length; index += 2) {
      amountByZone.addAndGet(zoneAmounts[index], sign * zoneAmounts[index + 1]);
      sum += sign * zoneAmounts[index + 1];
    }
    return sum;
  }
}

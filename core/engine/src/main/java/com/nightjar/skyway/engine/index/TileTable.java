package com.nightjar.skyway.engine.index;

import com.nightjar.skyway.engine.corridor.Clause;
import com.nightjar.skyway.model.AirspaceConfig;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The capacities and constraints of the tiles. A tile with a capacity below the default or with a
 * long or wide constraint also has a row of words, which lets the guard pass most areas without
 * reading the tile's objects.
 */
public final class TileTable {
  /** The result of {@link #getSafeUnits} where a constraint may apply. */
  public static final long NO_SAFE_UNITS = -1;

  // The words of a row. The masks are supersets, and a period's bit is its number modulo 64.
  private static final int MIN_CAPACITY = 0;
  private static final int CONSTRAINED_RESOURCES = 1;
  private static final int CONSTRAINED_PERIODS = 2;
  private static final int ROW_SIZE = 3;

  private static final int FILTER_SIZE = 1 << 13;

  // Estimates of the heap that a tile and a constraint take outside the shared arena.
  private static final long TILE_BYTES = 384;
  private static final long CONSTRAINT_BYTES = 80;

  private final RowTable rows = new RowTable(new WordArena(), ROW_SIZE);
  private long constraintCount;

  /**
   * One bit for each hash of a tile. It is set if such a tile has a capacity below the default, or
   * has had an unmarked constraint. Most areas then need no row.
   */
  private final BitSet restrictedTiles = new BitSet(FILTER_SIZE);

  private final Tiles tiles;
  private long defaultCapacity;
  private CapacityTable capacities;
  private final Long2ObjectHashMap<ConstraintIntervals> intervalsByTile =
      new Long2ObjectHashMap<>();
  private final ConstraintRecords records;
  private final IntArrayList addresses = new IntArrayList();
  private final ClauseIndex clauses = new ClauseIndex();

  /**
   * Keeps its records in the reservations' {@code arena}, so that each reuses what the other frees.
   */
  public TileTable(AirspaceConfig config, Tiles tiles, WordArena arena) {
    records = new ConstraintRecords(arena);
    this.tiles = tiles;

    setCapacities(config);
  }

  /** Replaces the capacities by those of {@code config}. */
  public void setCapacities(AirspaceConfig config) {
    defaultCapacity = config.defaultCapacity();
    capacities = new CapacityTable(config, tiles);
    rows.visitRows(
        0,
        rows.getSlotCount(),
        row -> rows.setWord(row + MIN_CAPACITY, capacities.getMinCapacity(rows.getKey(row))));
    for (AirspaceConfig.Capacity entry : config.capacities()) {
      if (entry.capacity() < defaultCapacity) {
        tiles.groupCells(entry.cells()).forEachLong((tile, _) -> getOrCreateRow(tile));
      }
    }
  }

  public ClauseIndex getClauses() {
    return clauses;
  }

  public CapacityTable getCapacities() {
    return capacities;
  }

  /**
   * Returns a load in units under which every rule holds in all of {@code area}, apart from the
   * constraints that are marked in its bucket.
   */
  public long getSafeUnits(Area area) {
    int row = mayHaveRow(area.getTile()) ? rows.findRow(area.getTile()) : RowTable.MISSING;
    if (row != RowTable.MISSING
        && (rows.getWord(row + CONSTRAINED_RESOURCES) & area.getUnionMask()) != 0
        && (rows.getWord(row + CONSTRAINED_PERIODS) >>> area.getPeriod() & 1) != 0) {
      return NO_SAFE_UNITS;
    }
    return row == RowTable.MISSING ? defaultCapacity : rows.getWord(row + MIN_CAPACITY);
  }

  /**
   * Returns a new list of the constraints on the cells of {@code mask} in the slots [startSlot,
   * endSlot).
   */
  public List<TileConstraint> listConstraints(long tile, long mask, long startSlot, long endSlot) {
    List<TileConstraint> constraints = new ArrayList<>();
    ConstraintIntervals intervals = intervalsByTile.get(tile);
    if (intervals != null) {
      addresses.clear();
      intervals.collectOverlapping(startSlot, endSlot, mask, addresses);
      for (int index = 0; index < addresses.size(); index++) {
        TileConstraint constraint = records.readRecord(addresses.getInt(index));
        if (constraint.overlapsSlots(startSlot, endSlot)) {
          constraints.add(constraint);
        }
      }
    }
    return constraints;
  }

  /**
   * Returns whether earlier constraints already restrict the first corridor of a clause in its
   * periods. Marks in the buckets would then cost more than they save.
   */
  public boolean isRestricted(TileConstraint constraint) {
    if (!(constraint.clause() instanceof Clause clause)) {
      return false;
    }
    int corridor = clause.corridors()[0];
    long tile = Tiles.getCorridorTile(Tiles.getNetworkIndex(constraint.tile()), corridor);
    int row = mayHaveRow(tile) ? rows.findRow(tile) : RowTable.MISSING;
    return row != RowTable.MISSING
        && (rows.getWord(row + CONSTRAINED_RESOURCES) & Tiles.getCorridorBit(corridor)) != 0
        && (getPeriodMask(constraint) & ~rows.getWord(row + CONSTRAINED_PERIODS)) == 0;
  }

  /** Adds a constraint. Unless it is marked in its buckets, {@link #getSafeUnits} considers it. */
  public void addConstraint(TileConstraint constraint, boolean isMarked) {
    if (constraint.clause() != null) {
      clauses.addClause(constraint);
    } else {
      intervalsByTile
          .computeIfAbsent(constraint.tile(), (long _) -> new ConstraintIntervals())
          .addConstraint(constraint, records.addRecord(constraint));
      constraintCount++;
    }
    if (!isMarked) {
      constraint.visitTiles((tile, mask) -> restrictTile(tile, mask, getPeriodMask(constraint)));
    }
  }

  private void restrictTile(long tile, long mask, long periodMask) {
    int row = getOrCreateRow(tile);
    rows.setWord(row + CONSTRAINED_RESOURCES, rows.getWord(row + CONSTRAINED_RESOURCES) | mask);
    rows.setWord(row + CONSTRAINED_PERIODS, rows.getWord(row + CONSTRAINED_PERIODS) | periodMask);
  }

  /** Removes the constraints of a plan, if it has any. */
  public void removeConstraints(int handle) {
    clauses.removeClauses(handle);
    for (int address = records.findAddress(handle);
        address != WordArena.NULL;
        address = records.findAddress(handle)) {
      TileConstraint constraint = records.readRecord(address);
      ConstraintIntervals intervals =
          Objects.requireNonNull(intervalsByTile.get(constraint.tile()));
      intervals.removeConstraint(constraint.startSlot(), constraint.endSlot(), address);
      records.removeFirstRecord(handle);
      constraintCount--;
      if (intervals.isEmpty()) {
        removeTile(constraint.tile());
      }
    }
  }

  /** Returns an estimate of the memory of the tiles and their constraints. */
  public long getByteCount() {
    return TILE_BYTES * intervalsByTile.size()
        + CONSTRAINT_BYTES * constraintCount
        + records.getAttachmentByteCount()
        + clauses.getByteCount()
        + getFreeByteCount();
  }

  /** Returns the part of {@link #getByteCount} that is kept for later corridor constraints. */
  public long getFreeByteCount() {
    return clauses.getFreeByteCount();
  }

  private void removeTile(long tile) {
    intervalsByTile.remove(tile);
    if (rows.findRow(tile) != RowTable.MISSING) {
      rows.removeRow(tile);
    }
    if (capacities.getMinCapacity(tile) < defaultCapacity) {
      getOrCreateRow(tile);
    }
  }

  private static long getPeriodMask(TileConstraint constraint) {
    long firstPeriod = Tiles.getPeriod(constraint.startSlot());
    long periodCount = Tiles.getPeriod(constraint.endSlot() - 1) - firstPeriod + 1;
    return periodCount >= Long.SIZE
        ? -1L
        : Long.rotateLeft((1L << periodCount) - 1, (int) firstPeriod);
  }

  private boolean mayHaveRow(long key) {
    return restrictedTiles.get(RowTable.hashKey(key, FILTER_SIZE - 1));
  }

  private int getOrCreateRow(long key) {
    restrictedTiles.set(RowTable.hashKey(key, FILTER_SIZE - 1));
    int row = rows.getOrCreateRow(key);
    rows.setWord(row + MIN_CAPACITY, capacities.getMinCapacity(key));
    return row;
  }
}

package com.nightjar.skyway.engine.index;

import com.nightjar.skyway.engine.corridor.Clause;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.agrona.collections.IntArrayList;

/**
 * The corridor constraints by corridor and time. Each is one record of words, whose address is in
 * its {@link ClauseBuckets} under every corridor that it names.
 */
public final class ClauseIndex {
  // The words of a record.
  /** The handle in the lower half, and the address of the plan's next record in the upper. */
  private static final int HANDLE = 0;

  private static final int START_SLOT = 1;
  private static final int END_SLOT = 2;
  private static final int NETWORK_INDEX = 3;
  private static final int HEADER_SIZE = 4;

  // The fields of 16 bits that follow those words.
  private static final int IS_CLOSURE = 0;
  private static final int AT_LEAST = 1;
  private static final int CORRIDOR_COUNT = 2;
  private static final int FIRST_CORRIDOR = 3;
  private static final int FIELDS_PER_WORD = Long.SIZE / Character.SIZE;

  /** An estimate of the heap for one corridor of one clause, in buckets that are partly full. */
  private static final long INTERVAL_BYTES = 72;

  private final WordArena arena = new WordArena();
  private final AddressTable firstAddresses = new AddressTable();
  private final IntArrayList addresses = new IntArrayList();

  private final ClauseBuckets buckets = new ClauseBuckets();
  private final List<ClauseBucket> selectedBuckets = new ArrayList<>();
  private long byteCount;

  @SuppressWarnings("UnusedVariable") // The stores keep the compiler from removing the prefetches.
  private long prefetchSum;

  /**
   * Selects the network and the slots [startSlot, endSlot) of the next lookups. Returns false only
   * if they have no clause.
   */
  public boolean selectSlots(int networkIndex, long startSlot, long endSlot) {
    selectedBuckets.clear();
    buckets.collectBuckets(networkIndex, startSlot, endSlot, selectedBuckets);
    return !selectedBuckets.isEmpty();
  }

  /** Loads what lookups of {@code corridors} read first, so that their cache misses overlap. */
  public void prefetchCorridors(int[] corridors) {
    long sum = 0;
    for (int index = 0; index < selectedBuckets.size(); index++) {
      ClauseBucket bucket = selectedBuckets.get(index);
      for (int corridor : corridors) {
        sum += bucket.peekAddress(corridor);
      }
    }
    prefetchSum = sum;
  }

  /**
   * Returns the addresses of the clauses on a corridor in the selected slots [startSlot, endSlot),
   * and perhaps of long ones near them. The list is valid until the next call.
   */
  public IntArrayList listAddresses(int corridor, long startSlot, long endSlot) {
    addresses.clear();
    for (int index = 0; index < selectedBuckets.size(); index++) {
      selectedBuckets.get(index).collectAddresses(corridor, startSlot, endSlot, addresses);
    }
    return addresses;
  }

  /** Returns false only if no clause names a corridor of {@code area} in its range of slots. */
  public boolean hasClause(Area area) {
    long startSlot = area.getStartSlot();
    long endSlot = area.getEndSlot();
    if (selectSlots(Tiles.getNetworkIndex(area.getTile()), startSlot, endSlot)) {
      for (long rest = area.getUnionMask(); rest != 0; rest &= rest - 1) {
        if (!listAddresses(Tiles.getCorridor(area.getTile(), rest), startSlot, endSlot).isEmpty()) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns a slot from {@code slot} to {@code limitSlot} before which no further clause starts on
   * {@code corridors}. It changes the selection.
   */
  public long findNextStart(int networkIndex, IntArrayList corridors, long slot, long limitSlot) {
    long nextSlot = Math.min(limitSlot, buckets.findNextStart(networkIndex, slot));
    selectSlots(networkIndex, slot, slot + 1);
    for (int index = 0; index < corridors.size() && slot < nextSlot; index++) {
      for (int address : listAddresses(corridors.getInt(index), slot, nextSlot)) {
        long startSlot = getStartSlot(address);
        nextSlot = startSlot < slot ? nextSlot : Math.min(nextSlot, startSlot);
      }
    }
    return nextSlot;
  }

  public int getHandle(int address) {
    return (int) arena.getWord(address + HANDLE);
  }

  public long getStartSlot(int address) {
    return arena.getWord(address + START_SLOT);
  }

  public long getEndSlot(int address) {
    return arena.getWord(address + END_SLOT);
  }

  public Clause readClause(int address) {
    int[] corridors = new int[getField(address, CORRIDOR_COUNT)];
    for (int index = 0; index < corridors.length; index++) {
      corridors[index] = getField(address, FIRST_CORRIDOR + index);
    }
    return new Clause(corridors, getField(address, IS_CLOSURE) != 0, getField(address, AT_LEAST));
  }

  /**
   * Visits the address of each clause in the slots [startSlot, endSlot), once for each of its
   * corridors in {@code mask}. It changes the selection, and the visitor must make no lookup.
   */
  public void visitAddresses(
      long tile, long mask, long startSlot, long endSlot, IntConsumer visitor) {
    selectSlots(Tiles.getNetworkIndex(tile), startSlot, endSlot);
    for (long rest = mask; rest != 0; rest &= rest - 1) {
      listAddresses(Tiles.getCorridor(tile, rest), startSlot, endSlot)
          .forEachInt(address -> {
            if (Math.max(getStartSlot(address), startSlot)
                < Math.min(getEndSlot(address), endSlot)) {
              visitor.accept(address);
            }
          });
    }
  }

  void addClause(TileConstraint constraint) {
    Clause clause = Objects.requireNonNull(constraint.clause());
    int networkIndex = Tiles.getNetworkIndex(constraint.tile());
    int address = writeRecord(constraint, clause);
    buckets.addClause(
        networkIndex, clause.corridors(), constraint.startSlot(), constraint.endSlot(), address);
    byteCount += estimateBytes(clause);
  }

  /** Removes the clauses of a plan, if it has any. */
  void removeClauses(int handle) {
    int address = firstAddresses.replaceAddress(handle, WordArena.NULL);
    while (address != WordArena.NULL) {
      Clause clause = readClause(address);
      int networkIndex = (int) arena.getWord(address + NETWORK_INDEX);
      buckets.removeClause(
          networkIndex, clause.corridors(), getStartSlot(address), getEndSlot(address), address);
      byteCount -= estimateBytes(clause);
      int nextAddress = (int) (arena.getWord(address + HANDLE) >>> Integer.SIZE);
      arena.freeRun(Runs.createRun(address, 0, getRecordSize(clause)));
      address = nextAddress;
    }
  }

  long getByteCount() {
    return byteCount;
  }

  long getFreeByteCount() {
    return arena.getFreeByteCount();
  }

  private int writeRecord(TileConstraint constraint, Clause clause) {
    int address = arena.allocateRun(getRecordSize(clause));
    long[] words = arena.getChunk(address);
    int offset = WordArena.getOffset(address);
    long nextAddress = firstAddresses.replaceAddress(constraint.handle(), address);
    words[offset + HANDLE] =
        nextAddress << Integer.SIZE | Integer.toUnsignedLong(constraint.handle());
    words[offset + START_SLOT] = constraint.startSlot();
    words[offset + END_SLOT] = constraint.endSlot();
    words[offset + NETWORK_INDEX] = Tiles.getNetworkIndex(constraint.tile());
    setField(address, IS_CLOSURE, clause.isClosure() ? 1 : 0);
    setField(address, AT_LEAST, clause.atLeast());
    setField(address, CORRIDOR_COUNT, clause.corridors().length);
    for (int index = 0; index < clause.corridors().length; index++) {
      setField(address, FIRST_CORRIDOR + index, clause.corridors()[index]);
    }
    return address;
  }

  // A shift uses only the lowest 6 bits of its distance, which select the field within its word.
  private int getField(int address, int field) {
    return (char) (arena.getWord(getFieldAddress(address, field)) >>> (field * Character.SIZE));
  }

  private void setField(int address, int field, int value) {
    long difference = getField(address, field) ^ value;
    arena.getChunk(address)[WordArena.getOffset(getFieldAddress(address, field))] ^=
        difference << (field * Character.SIZE);
  }

  private static int getFieldAddress(int address, int field) {
    return address + HEADER_SIZE + field / FIELDS_PER_WORD;
  }

  private static int getRecordSize(Clause clause) {
    int size =
        HEADER_SIZE + Math.ceilDiv(FIRST_CORRIDOR + clause.corridors().length, FIELDS_PER_WORD);
    return Math.ceilDiv(size, WordArena.SIZE_STEP) * WordArena.SIZE_STEP;
  }

  private static long estimateBytes(Clause clause) {
    return (long) Long.BYTES * getRecordSize(clause) + INTERVAL_BYTES * clause.corridors().length;
  }
}

package com.nightjar.skyway.engine.index;

import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Rule;
import java.util.Objects;

/**
 * The constraints on cells as words, each in one cache line. They live for hours, and the garbage
 * collector would copy objects during its pauses.
 */
final class ConstraintRecords {
  private static final Rule[] RULES = Rule.values();

  // The words of a record.
  private static final int TILE = 0;
  private static final int MASK = 1;
  private static final int LAYER_MASK = 2;
  private static final int START_SLOT = 3;
  private static final int END_SLOT = 4;
  private static final int LIMIT = 5;

  /** The handle in the lower half, and the constraint's index and rule in the upper. */
  private static final int HANDLE = 6;

  /** The address of the plan's next record. */
  private static final int NEXT_ADDRESS = 7;

  private static final int RECORD_SIZE = 8;

  private final WordArena arena;
  private final AddressTable firstAddresses = new AddressTable();
  private final RecordAttachments<SlotSchedule> schedules =
      new RecordAttachments<>(SlotSchedule::getByteCount);
  private final RecordAttachments<Permits> permits = new RecordAttachments<>(Permits::getByteCount);

  ConstraintRecords(WordArena arena) {
    this.arena = arena;
  }

  /** Returns the address of a new record. */
  int addRecord(TileConstraint constraint) {
    int address = arena.allocateRun(RECORD_SIZE);
    if (constraint.schedule() instanceof SlotSchedule schedule) {
      schedules.addValue(address, schedule, findAddress(constraint.handle()));
    }
    if (!constraint.permits().isDefault()) {
      permits.addValue(address, constraint.permits(), findAddress(constraint.handle()));
    }
    long[] words = arena.getChunk(address);
    int offset = WordArena.getOffset(address);
    words[offset + TILE] = constraint.tile();
    words[offset + MASK] = constraint.mask();
    words[offset + LAYER_MASK] = constraint.layerMask();
    words[offset + START_SLOT] = constraint.startSlot();
    words[offset + END_SLOT] = constraint.endSlot();
    words[offset + LIMIT] = constraint.limit();
    words[offset + HANDLE] =
        joinHalves(
            constraint.index() * RULES.length + constraint.rule().ordinal(), constraint.handle());
    words[offset + NEXT_ADDRESS] = firstAddresses.replaceAddress(constraint.handle(), address);
    return address;
  }

  TileConstraint readRecord(int address) {
    long[] words = arena.getChunk(address);
    int offset = WordArena.getOffset(address);
    int indexAndRule = (int) (words[offset + HANDLE] >>> Integer.SIZE);
    return new TileConstraint(
        (int) words[offset + HANDLE],
        indexAndRule / RULES.length,
        RULES[indexAndRule % RULES.length],
        words[offset + TILE],
        words[offset + MASK],
        words[offset + LAYER_MASK],
        words[offset + START_SLOT],
        words[offset + END_SLOT],
        words[offset + LIMIT],
        null,
        schedules.findValue(address),
        Objects.requireNonNullElse(permits.findValue(address), Permits.NONE));
  }

  /** Returns the address of one of a plan's records, or {@link WordArena#NULL}. */
  int findAddress(int handle) {
    return firstAddresses.getAddress(handle);
  }

  /** Removes the record that {@link #findAddress} returns. */
  void removeFirstRecord(int handle) {
    int address = findAddress(handle);
    firstAddresses.replaceAddress(handle, (int) arena.getWord(address + NEXT_ADDRESS));
    schedules.removeValue(address, findAddress(handle));
    permits.removeValue(address, findAddress(handle));
    arena.freeRun(Runs.createRun(address, 0, RECORD_SIZE));
  }

  long getAttachmentByteCount() {
    return schedules.getByteCount() + permits.getByteCount();
  }

  private static long joinHalves(int upper, int lower) {
    return (long) upper << Integer.SIZE | Integer.toUnsignedLong(lower);
  }
}

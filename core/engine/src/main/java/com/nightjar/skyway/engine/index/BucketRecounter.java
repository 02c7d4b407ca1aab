package com.nightjar.skyway.engine.index;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Counts all entries of a small bucket in a reused buffer, and resets its {@link LaneBounds} to the
 * result. That costs about two scans, and saves those of the next five to ten entries. See
 * journal/lane-bounds.md.
 */
final class BucketRecounter {
  /** The counters have the narrowest fields, so each word is one layer of one cell. */
  private static final int SCALE = LoadCounters.MIN_SCALE;

  private static final long LOWEST_BITS = 0x1111_1111_1111_1111L;
  private static final int HIGHEST_BIT_INDEX = (1 << SCALE) - 1;
  private static final long HIGHEST_BITS = LOWEST_BITS << HIGHEST_BIT_INDEX;
  private static final int CELL_SIZE = LayerSlots.BAND_LAYER_COUNT;
  private static final long ALL_SLOTS = (1L << Tiles.PERIOD_SLOT_COUNT) - 1;

  /** The first bit after a tile's cells. The counters from there on take arbitrary values. */
  private static final long SPARE_BIT = 1L << Tiles.TILE_CELL_COUNT;

  private final long[] words = new long[Long.SIZE * CELL_SIZE];
  private final long[] maximaByLayer = new long[LayerSlots.BAND_LAYER_COUNT];
  private final LoadCounters counters = new LoadCounters().wrapWords(words, 0, SCALE, SCALE);

  /**
   * Counts the {@link Entries} in [startOffset, endOffset), and writes their bounds from {@code
   * boundsOffset} on. Returns the counters, or null if a load is above 7.
   */
  @Nullable LoadCounters recountEntries(
      long[] entries, int startOffset, int endOffset, long[] bounds, int boundsOffset, int hub) {
    if (!LaneBounds.canRecount(bounds, boundsOffset)) {
      return null;
    }
    countEntries(entries, startOffset, endOffset);
    long usedBits = 0;
    long hubBits = 0;
    for (int layer = 0; layer < LayerSlots.BAND_LAYER_COUNT; layer++) {
      maximaByLayer[layer] = findMaxima(layer, hub);
      usedBits |= maximaByLayer[layer];
      hubBits |= words[LaneBounds.getCellIndex(hub) * CELL_SIZE + layer];
    }
    if ((usedBits & HIGHEST_BITS) != 0) {
      LaneBounds.disableRecounts(bounds, boundsOffset);
      return null;
    }
    for (int plane = 0; plane < LaneBounds.WORD_COUNT; plane++) {
      bounds[boundsOffset + plane] = collectPlane(plane);
    }
    LaneBounds.setHub(bounds, boundsOffset, hub);
    return (hubBits & HIGHEST_BITS) == 0 ? counters : null;
  }

  /** Returns bit {@code plane} of each lane's field in {@link #maximaByLayer}. */
  private long collectPlane(int plane) {
    long lanes = 0;
    for (int layer = 0; layer < LayerSlots.BAND_LAYER_COUNT; layer++) {
      lanes |=
          Long.compress(maximaByLayer[layer] >>> plane, LOWEST_BITS)
              << (layer * Tiles.PERIOD_SLOT_COUNT);
    }
    return lanes;
  }

  /** It has no branch on headers and, for usual boxes, none on their size: both are random. */
  private void countEntries(long[] entries, int startOffset, int endOffset) {
    Arrays.fill(words, 0, Tiles.TILE_CELL_COUNT * CELL_SIZE, 0);
    long header = 0;
    for (int offset = startOffset; offset < endOffset; offset++) {
      header = Entries.selectHeader(header, entries[offset]);
      offset += (int) (entries[offset] >>> (Long.SIZE - 1));
      long lanes = Boxes.getLanes(entries[offset]);
      do {
        int firstLane = Long.numberOfTrailingZeros(lanes) & -Tiles.PERIOD_SLOT_COUNT;
        addToCells(
            Boxes.getMask(entries[offset]),
            firstLane / Tiles.PERIOD_SLOT_COUNT,
            Long.expand(lanes >>> firstLane, LOWEST_BITS) * Entries.getUnits(header));
        lanes &= ~(ALL_SLOTS << firstLane);
      } while (lanes != 0);
    }
  }

  private void addToCells(long mask, int layer, long addend) {
    long rest = mask;
    do {
      rest = addToCell(rest, SPARE_BIT, layer, addend);
      rest = addToCell(rest, SPARE_BIT << 1, layer, addend);
      rest = addToCell(rest, SPARE_BIT << 2, layer, addend);
      rest = addToCell(rest, SPARE_BIT << 3, layer, addend);
    } while (rest != 0);
  }

  /** Adds to the lowest cell of {@code mask}, or else to {@code spareBit}, and returns the rest. */
  private long addToCell(long mask, long spareBit, int layer, long addend) {
    int index = Long.numberOfTrailingZeros(mask | spareBit) * CELL_SIZE + layer;
    // The mask saves the bounds check.
    words[index & (words.length - 1)] += addend;
    return mask & (mask - 1);
  }

  /** Returns the bounds of a layer's slots as fields, or -1 if one of them is above 7. */
  private long findMaxima(int layer, int hub) {
    int hubIndex = LaneBounds.getCellIndex(hub) * CELL_SIZE + layer;
    long hubWord = words[hubIndex];
    words[hubIndex] = subtractUnits(hubWord, LaneBounds.getSurplusUnits(hub));
    long usedBits = 0;
    long maxima = 0;
    for (int index = layer; index < Tiles.TILE_CELL_COUNT * CELL_SIZE; index += CELL_SIZE) {
      usedBits |= words[index];
      maxima = selectMaxima(words[index], maxima);
    }
    words[hubIndex] = hubWord;
    return (usedBits & HIGHEST_BITS) == 0 ? maxima : -1L;
  }

  /** Subtracts up to 7 {@code units} from each field, down to 0. */
  private static long subtractUnits(long fields, long units) {
    long differences = (fields | HIGHEST_BITS) - units * LOWEST_BITS;
    long isNonNegative = (fields | differences) & HIGHEST_BITS;
    return differences
        & ((isNonNegative - (isNonNegative >>> HIGHEST_BIT_INDEX)) | (fields & HIGHEST_BITS));
  }

  private static long selectMaxima(long first, long second) {
    return LoadCounters.selectMaxima(first, second, HIGHEST_BITS, HIGHEST_BIT_INDEX);
  }
}

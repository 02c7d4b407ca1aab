package com.nightjar.skyway.engine.index;

import com.nightjar.skyway.model.Noise;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;

/**
 * Sorts the entries of a load by period. A period's buckets fit the processor's cache, so they are
 * built many times faster together than in the order of the plans.
 */
public final class StagedEntries {
  private static final int MIN_BLOCK_SIZE = 128;
  private static final int MAX_BLOCK_SIZE = 8192;

  /** A larger period is sorted in parts, which bounds {@link #sortedWords}. */
  private static final int MAX_SORTED_BLOCK_COUNT = 64;

  /** Each entry is an area word of {@link PackedAreas}, a header and boxes. A 0 ends a block. */
  private static final class Period {
    final List<WordArena.Block> blocks = new ArrayList<>();
    long[] words = {};
    int offset;
    int endOffset;
  }

  /** Selects the entries of ended periods that must be indexed all the same. */
  public interface EntryFilter {
    boolean isNeeded(int handle, long tile);
  }

  private final WordArena arena;
  private final long firstLivePeriod;
  private final EntryFilter endedFilter;
  private final ReservationIndex index;
  private final SortedLongMap<Period> periods = new SortedLongMap<>(Period::new);

  private int maxNoiseDb = Noise.EXEMPT;

  // The buckets of the blocks that are being sorted.
  private final Long2LongHashMap indexByKey = new Long2LongHashMap(-1);
  private final LongArrayList keys = new LongArrayList();
  private int[] offsets = {};
  private long[] sortedWords = {};

  /**
   * Keeps the entries in the {@code arena} of {@code index}, whose buckets then reuse the words. Of
   * the periods that end at or before {@code firstLiveSlot}, it keeps only what {@code endedFilter}
   * selects.
   */
  public StagedEntries(
      WordArena arena, ReservationIndex index, long firstLiveSlot, EntryFilter endedFilter) {
    firstLivePeriod = Tiles.getPeriod(firstLiveSlot);
    this.endedFilter = endedFilter;
    this.arena = arena;
    this.index = index;
  }

  /**
   * Adds the {@link PackedAreas} in [startOffset, endOffset), and returns their number, including
   * the omitted ones.
   */
  public int addAreas(
      long[] words, int startOffset, int endOffset, int handle, int noiseDb, int units) {
    maxNoiseDb = Math.max(maxNoiseDb, noiseDb);
    int areaCount = 0;
    for (int offset = startOffset; offset < endOffset; ) {
      long periodKey = PackedAreas.getPeriod(words[offset++]);
      Period livePeriod = periodKey < firstLivePeriod ? null : periods.getOrCreateValue(periodKey);
      while (offset < endOffset && PackedAreas.getBoxCount(words[offset]) > 0) {
        int boxCount = PackedAreas.getBoxCount(words[offset]);
        long tile = Area.getKeyTile(PackedAreas.getBucketKey(words[offset]));
        if (livePeriod != null || endedFilter.isNeeded(handle, tile)) {
          Period period = livePeriod != null ? livePeriod : periods.getOrCreateValue(periodKey);
          if (period.offset + 2 + boxCount >= period.endOffset) {
            addBlock(period);
          }
          period.words[period.offset] = words[offset];
          period.words[period.offset + 1] = Entries.createHeader(tile, handle, noiseDb, units);
          System.arraycopy(words, offset + 1, period.words, period.offset + 2, boxCount);
          period.offset += 2 + boxCount;
        }
        offset += 1 + boxCount;
        areaCount++;
      }
    }
    return areaCount;
  }

  /** Moves all entries to the index. This object is not used again. */
  public void buildBuckets() {
    for (long period : periods.listKeys(Long.MIN_VALUE, Long.MAX_VALUE - 1)) {
      List<WordArena.Block> blocks = periods.getOrCreateValue(period).blocks;
      for (int start = 0; start < blocks.size(); start += MAX_SORTED_BLOCK_COUNT) {
        sortEntries(blocks.subList(start, Math.min(start + MAX_SORTED_BLOCK_COUNT, blocks.size())));
        index.addEntries(period, keys, offsets, sortedWords, maxNoiseDb);
      }
    }
  }

  /** A counting sort by bucket, which frees the blocks and leaves each bucket's end offset. */
  private void sortEntries(List<WordArena.Block> blocks) {
    int size = blocks.stream().mapToInt(WordArena.Block::size).sum();
    if (sortedWords.length < size) {
      sortedWords = new long[2 * size];
      offsets = new int[size];
    }
    indexByKey.clear();
    keys.clear();
    blocks.forEach(this::countWords);
    for (int bucketIndex = 0, offset = 0; bucketIndex < keys.size(); bucketIndex++) {
      int wordCount = offsets[bucketIndex];
      offsets[bucketIndex] = offset;
      offset += wordCount;
    }
    blocks.forEach(this::moveEntries);
    blocks.forEach(arena::freeBlock);
  }

  /** Replaces each area word by the size of its entry, and the index of its bucket. */
  private void countWords(WordArena.Block block) {
    long[] words = block.words();
    for (int offset = block.offset(); words[offset] != 0; ) {
      long key = PackedAreas.getBucketKey(words[offset]);
      int entrySize = 1 + PackedAreas.getBoxCount(words[offset]);
      int bucketIndex = (int) indexByKey.get(key);
      if (bucketIndex < 0) {
        bucketIndex = keys.size();
        keys.addLong(key);
        indexByKey.put(key, bucketIndex);
        offsets[bucketIndex] = 0;
      }
      offsets[bucketIndex] += entrySize;
      words[offset] = (long) entrySize << Integer.SIZE | bucketIndex;
      offset += 1 + entrySize;
    }
  }

  private void moveEntries(WordArena.Block block) {
    long[] words = block.words();
    for (int offset = block.offset(); words[offset] != 0; ) {
      int entrySize = (int) (words[offset] >>> Integer.SIZE);
      int bucketIndex = (int) words[offset];
      System.arraycopy(words, offset + 1, sortedWords, offsets[bucketIndex], entrySize);
      offsets[bucketIndex] += entrySize;
      offset += 1 + entrySize;
    }
  }

  private void addBlock(Period period) {
    int size =
        period.blocks.isEmpty()
            ? MIN_BLOCK_SIZE
            : Math.min(2 * period.blocks.getLast().size(), MAX_BLOCK_SIZE);
    WordArena.Block block = arena.allocateBlock(size);
    period.blocks.add(block);
    period.words = block.words();
    period.offset = block.offset();
    period.endOffset = block.offset() + size;
  }
}

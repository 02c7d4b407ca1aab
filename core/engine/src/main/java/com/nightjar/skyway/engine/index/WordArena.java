package com.nightjar.skyway.engine.index;

import java.util.Arrays;
import java.util.Objects;
import java.util.TreeMap;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Allocates short runs and longer blocks of 64-bit words in a few large arrays, which the garbage
 * collector neither traces nor copies. An address is an array index and an offset; {@link #NULL} is
 * no address.
 */
public final class WordArena {
  /** The words of a hash table, which start at {@code offset}. A large one has no address. */
  @SuppressWarnings("ArrayRecordComponent") // Blocks are never compared.
  record Block(long[] words, int offset, int size, int address) {}

  static final int NULL = 0;

  /** An array of this many words fills one 4 MiB region of the heap, and is never copied. */
  static final int REGION_SIZE = (1 << 19) - 4;

  static final int OFFSET_BITS = 19;

  private static final int MAX_CHUNK_SIZE = 1 << OFFSET_BITS;

  /** Addresses are unsigned, so the chunks can hold almost 32 GiB. */
  static final int MAX_CHUNK_COUNT = 1 << (Integer.SIZE - OFFSET_BITS);

  /** A cache line starts here in an array that starts a region. */
  private static final int FIRST_OFFSET = 6;

  private static final long[] NO_CHUNK = {};
  private static final int MIN_CHUNK_SIZE = 1024;

  /** Every run's size is a multiple of it. */
  static final int SIZE_STEP = 8;

  static final int MAX_RUN_SIZE = 4096;

  /** The free ranges are merged whenever they have grown by this fraction of the arena. */
  private static final int MERGE_DIVISOR = 32;

  private static final int MERGE_STEPS_PER_CALL = 32;

  /** The work on a merge in progress, a few milliseconds, before the arena grows instead. */
  private static final int MERGE_STEPS_PER_CHUNK = 1 << 19;

  private static final int CACHE_LINE_SIZE = 8;
  private static final int PREFETCH_BATCH_SIZE = 512;

  /** By size, the addresses of the free runs. A list through the runs would miss the cache. */
  private final @Nullable IntArrayList[] freeRuns = new IntArrayList[MAX_RUN_SIZE / SIZE_STEP + 1];

  /** An address in the lower half, and in the upper the distance to a second word of its chunk. */
  private final long[] prefetches = new long[PREFETCH_BATCH_SIZE];

  private int prefetchCount;

  @SuppressWarnings("UnusedVariable") // The stores keep the compiler from removing the prefetches.
  private long prefetchSum;

  private long[][] chunks = {new long[MIN_CHUNK_SIZE]};

  private int nextChunkIndex;

  /** By size, the free blocks. Runs use them up before the arena grows. */
  private final TreeMap<Integer, IntArrayList> freeBlocks = new TreeMap<>();

  /** The last key of {@link #freeBlocks}, or 0. It saves most runs a search. */
  private int maxFreeBlockSize;

  /** The unused words from which runs and blocks are cut. */
  private int nextAddress = FIRST_OFFSET;

  private int remainingCount = MIN_CHUNK_SIZE - FIRST_OFFSET;
  private long wordCount = MIN_CHUNK_SIZE;

  /** The rest of a free block from which runs are cut first. */
  private int recycledAddress;

  private int recycledCount;

  /** The words of the free runs and blocks, those of {@link #merger} included. */
  private long freeWordCount;

  /** The lowest {@link #freeWordCount} since the last merge started. */
  private long minFreeWordCount;

  private @Nullable FreeSpaceMerger merger;

  public WordArena() {
    this(1);
  }

  /** Creates an arena whose second chunk has {@code nextChunkIndex}. */
  WordArena(int nextChunkIndex) {
    this.nextChunkIndex = nextChunkIndex;
  }

  static int getOffset(int address) {
    return address & (MAX_CHUNK_SIZE - 1);
  }

  long[] getChunk(int address) {
    return chunks[address >>> OFFSET_BITS];
  }

  long getWord(int address) {
    return getChunk(address)[getOffset(address)];
  }

  /** Returns the address of a free run of {@code size} words, or {@link #NULL}. */
  int reuseRun(int size) {
    IntArrayList addresses = freeRuns[size / SIZE_STEP];
    if (addresses == null || addresses.isEmpty()) {
      return NULL;
    }
    freeWordCount -= size;
    return addresses.popInt();
  }

  /** Returns the address of {@code size} words with arbitrary values. */
  int allocateRun(int size) {
    int address = reuseRun(size);
    if (address != NULL) {
      return address;
    }
    if (size > recycledCount && hasFreeBlock(size)) {
      int blockSize = Objects.requireNonNull(freeBlocks.ceilingKey(size));
      // The rest of the previous block is shorter than this run.
      addFreeRun(recycledAddress, recycledCount & -SIZE_STEP);
      recycledCount = blockSize;
      recycledAddress = reuseBlock(blockSize);
    }
    if (size > recycledCount) {
      return cutWords(size);
    }
    recycledAddress += size;
    recycledCount -= size;
    return recycledAddress - size;
  }

  /** Returns {@code size} words that are 0. */
  Block allocateBlock(int size) {
    if (size > MAX_CHUNK_SIZE / 2) {
      wordCount += roundToRegions(size);
      return new Block(new long[size], 0, size, NULL);
    }
    int address = hasFreeBlock(size) ? splitFreeBlock(size) : cutWords(size);
    Arrays.fill(getChunk(address), getOffset(address), getOffset(address) + size, 0);
    return new Block(getChunk(address), getOffset(address), size, address);
  }

  void freeBlock(Block block) {
    if (block.address() == NULL) {
      wordCount -= roundToRegions(block.size());
    } else {
      addFreeBlock(block.address(), block.size());
      recordFreeing(block.size());
    }
  }

  /** Makes a run available again. Its words keep their values until then. */
  void freeRun(long run) {
    addFreeRun(Runs.getAddress(run), Runs.getCapacity(run));
    recordFreeing(Runs.getCapacity(run));
  }

  /** Queues the cache line of one word for {@link #flushPrefetches}. */
  void prefetchWord(int address) {
    prefetchWords(address, 0);
  }

  /** Queues the cache lines of two words of one run, {@code distance} apart. */
  void prefetchWords(int address, int distance) {
    if (prefetchCount == PREFETCH_BATCH_SIZE) {
      flushPrefetches();
    }
    prefetches[prefetchCount++] = (long) distance << Integer.SIZE | Integer.toUnsignedLong(address);
  }

  /** Queues one word of a block, or reads it at once if the block has no address. */
  void prefetchWord(Block block, int index) {
    if (block.address() == NULL) {
      prefetchSum += block.words()[index];
    } else {
      prefetchWord(block.address() + index);
    }
  }

  /** Queues the cache lines of the words that a run holds. */
  void prefetchRun(long run) {
    for (int lastIndex = Runs.getSize(run) - 1; lastIndex >= 0; ) {
      int firstIndex = lastIndex & (-2 * CACHE_LINE_SIZE);
      prefetchWords(Runs.getAddress(run) + firstIndex, lastIndex - firstIndex);
      lastIndex = firstIndex - 1;
    }
  }

  /**
   * Reads the queued words in a loop so short that the processor overlaps many cache misses. Its
   * limit on pending reads includes those of the queue and the chunks, which two words share.
   */
  void flushPrefetches() {
    long sum = 0;
    for (int index = 0; index < prefetchCount; index++) {
      long prefetch = prefetches[index];
      long[] words = getChunk((int) prefetch);
      int offset = getOffset((int) prefetch);
      sum += words[offset] + words[offset + (int) (prefetch >> Integer.SIZE)];
    }
    prefetchSum = sum;
    prefetchCount = 0;
  }

  void copyWords(int sourceAddress, int targetAddress, int count) {
    System.arraycopy(
        getChunk(sourceAddress),
        getOffset(sourceAddress),
        getChunk(targetAddress),
        getOffset(targetAddress),
        count);
  }

  public long getByteCount() {
    return wordCount * Long.BYTES;
  }

  /** Returns the part of {@link #getByteCount} that later runs and blocks can use. */
  public long getFreeByteCount() {
    return (freeWordCount + remainingCount + recycledCount) * Long.BYTES;
  }

  /** An array above half a region of the heap occupies whole regions. */
  private static long roundToRegions(int size) {
    return Math.ceilDiv(size, REGION_SIZE) * (long) REGION_SIZE;
  }

  private int cutWords(int size) {
    if (size > remainingCount) {
      addFreeBlock(nextAddress, remainingCount);
      remainingCount = getNextChunkSize(size);
      nextAddress = addChunk(remainingCount);
    }
    nextAddress += size;
    remainingCount -= size;
    return nextAddress - size;
  }

  private void addFreeRun(int address, int size) {
    int sizeClass = size / SIZE_STEP;
    if (sizeClass > 0) {
      IntArrayList addresses = freeRuns[sizeClass];
      if (addresses == null) {
        addresses = new IntArrayList();
        freeRuns[sizeClass] = addresses;
      }
      addresses.addInt(address);
      freeWordCount += size;
    }
  }

  /** Starts or continues a merge, so that what one kind of plan has freed serves every other. */
  private void recordFreeing(int size) {
    minFreeWordCount = Math.min(minFreeWordCount, freeWordCount - size);
    if (merger == null && freeWordCount - minFreeWordCount > wordCount / MERGE_DIVISOR) {
      startMerge();
    }
    continueMerge(MERGE_STEPS_PER_CALL);
  }

  private void startMerge() {
    merger = new FreeSpaceMerger();
    minFreeWordCount = freeWordCount;
    for (int sizeClass = 0; sizeClass < freeRuns.length; sizeClass++) {
      if (freeRuns[sizeClass] instanceof IntArrayList addresses) {
        merger.addRanges(sizeClass * SIZE_STEP, addresses);
      }
    }
    freeBlocks.forEach(merger::addRanges);
    Arrays.fill(freeRuns, null);
    freeBlocks.clear();
    maxFreeBlockSize = 0;
  }

  private void continueMerge(int stepCount) {
    if (merger != null && merger.continueMerge(stepCount, this::registerFreeBlock)) {
      merger = null;
    }
  }

  private boolean hasFreeBlock(int minSize) {
    boolean needsChunk = minSize > Math.max(maxFreeBlockSize, remainingCount);
    continueMerge(
        needsChunk
            ? MERGE_STEPS_PER_CHUNK
            : Math.min(
                MERGE_STEPS_PER_CHUNK, MERGE_STEPS_PER_CALL * Math.ceilDiv(minSize, SIZE_STEP)));
    return minSize <= maxFreeBlockSize;
  }

  /**
   * Returns the address of the first {@code size} words of the smallest free block that has them.
   */
  private int splitFreeBlock(int size) {
    int blockSize = Objects.requireNonNull(freeBlocks.ceilingKey(size));
    int address = reuseBlock(blockSize);
    if (blockSize > size) {
      addFreeBlock(address + size, blockSize - size);
    }
    return address;
  }

  private void addFreeBlock(int address, int size) {
    freeWordCount += size;
    registerFreeBlock(address, size);
  }

  private void registerFreeBlock(int address, int size) {
    freeBlocks.computeIfAbsent(size, _ -> new IntArrayList()).addInt(address);
    maxFreeBlockSize = Math.max(maxFreeBlockSize, size);
  }

  private int reuseBlock(int size) {
    IntArrayList addresses = freeBlocks.get(size);
    if (addresses == null) {
      return NULL;
    }
    if (addresses.size() == 1) {
      freeBlocks.remove(size);
      maxFreeBlockSize = freeBlocks.isEmpty() ? 0 : freeBlocks.lastKey();
    }
    freeWordCount -= size;
    return addresses.popInt();
  }

  private int getNextChunkSize(int minSize) {
    return Math.clamp(wordCount, minSize, REGION_SIZE - FIRST_OFFSET);
  }

  /** Returns the address of a new chunk. */
  private int addChunk(int size) {
    int index = nextChunkIndex++;
    if (index >= MAX_CHUNK_COUNT) {
      throw new IllegalStateException("the arena is full at %d words".formatted(wordCount));
    }
    setChunk(index, new long[FIRST_OFFSET + size]);
    wordCount += size;
    return index << OFFSET_BITS | FIRST_OFFSET;
  }

  private void setChunk(int index, long[] chunk) {
    if (index >= chunks.length) {
      int oldLength = chunks.length;
      chunks = Arrays.copyOf(chunks, 2 * index);
      Arrays.fill(chunks, oldLength, chunks.length, NO_CHUNK);
    }
    chunks[index] = chunk;
  }
}

package com.nightjar.skyway.storage;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * An immutable, mapped file of {@link IdEntries}, in the unsigned order of their keys and then of
 * their positions. It is thread-safe. After {@link #close}, a read raises {@link
 * IllegalStateException}.
 *
 * <p>It has four arrays of {@link WordPages}: the plan capacity and the entry count; a Bloom filter
 * of the id keys; every {@link #SAMPLE_INTERVAL}th entry; and all entries.
 */
final class IdRun implements AutoCloseable {
  private static final int PLANS_PER_FILTER_WORD = 4;
  private static final int FILTER_BITS_PER_KEY = 6;

  /** A search reads about one disk page of entries. */
  private static final int SAMPLE_INTERVAL = 256;

  private static final long FILTER_PAGE = 1;

  /** The sizes and first pages of the arrays in a run of up to {@code planCapacity} plans. */
  private record Layout(long planCapacity) {
    long countFilterWords() {
      return planCapacity / PLANS_PER_FILTER_WORD + 1;
    }

    /** It rises with {@code key}, so the filter is written sequentially. */
    long getFilterIndex(long key) {
      return Math.unsignedMultiplyHigh(key, countFilterWords());
    }

    long getSamplePage() {
      return FILTER_PAGE + WordPages.countPages(countFilterWords());
    }

    long getEntryPage() {
      return getSamplePage()
          + WordPages.countPages(2 * Math.ceilDiv(2 * planCapacity, SAMPLE_INTERVAL));
    }
  }

  /** Writes a run from entries that arrive in order. */
  static final class Writer {
    private final FileChannel channel;
    private final Layout layout;
    private final WordPages.Writer filter;
    private final WordPages.Writer samples;
    private final WordPages.Writer entries;
    private long filterIndex;
    private long filterWord;
    private long entryCount;

    Writer(FileChannel channel, long planCapacity) {
      this.channel = channel;
      layout = new Layout(planCapacity);
      filter = new WordPages.Writer(channel, FILTER_PAGE);
      samples = new WordPages.Writer(channel, layout.getSamplePage());
      entries = new WordPages.Writer(channel, layout.getEntryPage());
    }

    void addEntry(long key, long position) throws IOException {
      advanceFilter(layout.getFilterIndex(key));
      filterWord |= IdEntries.isIdKey(key) ? selectFilterBits(key) : 0;
      if (entryCount++ % SAMPLE_INTERVAL == 0) {
        samples.addWord(key);
        samples.addWord(position);
      }
      entries.addWord(key);
      entries.addWord(position);
    }

    /** Completes the file, and syncs it. */
    void finishRun() throws IOException {
      advanceFilter(layout.countFilterWords());
      WordPages.Writer header = new WordPages.Writer(channel, 0);
      header.addWord(layout.planCapacity());
      header.addWord(entryCount);
      for (WordPages.Writer array : List.of(header, filter, samples, entries)) {
        array.finishArray();
      }
      channel.force(false);
    }

    private void advanceFilter(long endIndex) throws IOException {
      for (; filterIndex < endIndex; filterIndex++) {
        filter.addWord(filterWord);
        filterWord = 0;
      }
    }
  }

  /** Reads consecutive entries. One thread uses it. */
  final class Cursor {
    long key;
    long position;

    private final WordPages entries = openArray(layout.getEntryPage());
    private long nextIndex;

    private Cursor(long firstIndex) {
      nextIndex = firstIndex;
    }

    /** Returns false after the last entry. */
    boolean readEntry() {
      if (nextIndex == entryCount) {
        return false;
      }
      key = entries.readWord(2 * nextIndex);
      position = entries.readWord(2 * nextIndex++ + 1);
      return true;
    }

    boolean isAbove(Cursor other) {
      return key == other.key
          ? position > other.position
          : Long.compareUnsigned(key, other.key) > 0;
    }
  }

  final Path file;

  private final Arena arena = Arena.ofShared();
  private final MemorySegment content;
  private final Layout layout;
  private final long entryCount;

  IdRun(Path file) throws IOException {
    this.file = file;
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ)) {
      content = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
      WordPages header = openArray(0);
      layout = new Layout(header.readWord(0));
      entryCount = header.readWord(1);
      long byteCount =
          (layout.getEntryPage() + WordPages.countPages(2 * entryCount)) * WordPages.PAGE_BYTES;
      if (content.byteSize() != byteCount) {
        throw new CorruptDataException(
            file, "its size is %d bytes, expected %d".formatted(content.byteSize(), byteCount));
      }
    } catch (IOException | RuntimeException failure) {
      arena.close();
      throw failure;
    }
  }

  long getByteCount() {
    return content.byteSize();
  }

  long getPlanCount() {
    return entryCount / 2;
  }

  /** Reads the file from the disk, and raises {@link CorruptDataException} for a damaged page. */
  void verifyPages(ScrubPacer pacer) throws IOException {
    long sampleCount = Math.ceilDiv(entryCount, SAMPLE_INTERVAL);
    try {
      WordPages.scrubArray(file, 0, 2, pacer);
      WordPages.scrubArray(file, FILTER_PAGE, layout.countFilterWords(), pacer);
      WordPages.scrubArray(file, layout.getSamplePage(), 2 * sampleCount, pacer);
      WordPages.scrubArray(file, layout.getEntryPage(), 2 * entryCount, pacer);
    } catch (NoSuchFileException _) {
      throw new CorruptDataException(file, "it is missing");
    }
  }

  Cursor openCursor() {
    return new Cursor(0);
  }

  /**
   * Visits the rising positions of {@code key} above {@code after}, until {@code visitor} returns
   * false.
   */
  void visitPositions(long key, long after, LongPredicate visitor) {
    if (IdEntries.isIdKey(key)
        && (~openArray(FILTER_PAGE).readWord(layout.getFilterIndex(key)) & selectFilterBits(key))
            != 0) {
      return;
    }
    long sampleCount = Math.ceilDiv(entryCount, SAMPLE_INTERVAL);
    long endIndex =
        SAMPLE_INTERVAL * findEntryAbove(layout.getSamplePage(), 0, sampleCount, key, after);
    Cursor cursor =
        new Cursor(
            findEntryAbove(
                layout.getEntryPage(),
                Math.max(0, endIndex - SAMPLE_INTERVAL),
                Math.min(entryCount, endIndex),
                key,
                after));
    while (cursor.readEntry() && cursor.key == key) {
      if (!visitor.test(cursor.position)) {
        return;
      }
    }
  }

  @Override
  public void close() {
    if (arena.scope().isAlive()) {
      arena.close();
    }
  }

  private long findEntryAbove(
      long firstPage, long startIndex, long endIndex, long key, long position) {
    WordPages array = openArray(firstPage);
    return startIndex
        + BinarySearch.findFirstIndex(
            endIndex - startIndex,
            offset -> {
              long wordIndex = 2 * (startIndex + offset);
              int order = Long.compareUnsigned(array.readWord(wordIndex), key);
              return order == 0 ? array.readWord(wordIndex + 1) > position : order > 0;
            });
  }

  private WordPages openArray(long firstPage) {
    return new WordPages(file, content, firstPage);
  }

  private static long selectFilterBits(long key) {
    long hash = (key ^ key >>> 26) * 0xbf58476d1ce4e5b9L;
    long bits = 0;
    for (int index = 1; index <= FILTER_BITS_PER_KEY; index++) {
      bits |= 1L << (hash >>> (Long.SIZE - 6 * index));
    }
    return bits;
  }
}

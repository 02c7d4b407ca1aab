package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.IndexRecords;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.agrona.collections.Long2LongCounterMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link IndexRecords} of the stored blocks, so that a load need not decode them. It is
 * only a cache: a load computes whatever is missing, damaged or not made from the present blocks. A
 * file has consecutive {@link ImageChunk}s, and is named after its first block. One thread uses the
 * image at a time. Its I/O is direct, because only a start reads it, and new pages of the page
 * cache are slow on a virtual machine. See journal/index-image.md.
 */
final class IndexImage implements Closeable {
  static final String DIRECTORY_NAME = "image";

  private static final long MAX_FILE_BYTES = 64 << 20;

  /**
   * A file is deleted once at most one of this many words is live. The next load then computes the
   * live records from their blocks, and stores them compactly.
   */
  private static final int WORDS_PER_LIVE_WORD = 32;

  private static final long END_INTERVAL_SECONDS = 600;

  /** The bounds of a file's records. */
  private static final class FileSummary {
    long firstPosition = Long.MAX_VALUE;

    long wordCount;

    /** The words by their record's end, in units of {@link #END_INTERVAL_SECONDS}. */
    final Long2LongCounterMap wordCountByEnd = new Long2LongCounterMap(0);

    /** The words that end before {@link #countedEnd}. */
    long endedWordCount;

    long countedEnd = Long.MIN_VALUE;

    boolean hasMostlyEnded(long minEndSeconds) {
      if (minEndSeconds / END_INTERVAL_SECONDS != countedEnd) {
        countedEnd = minEndSeconds / END_INTERVAL_SECONDS;
        endedWordCount = 0;
        wordCountByEnd.forEach((end, count) -> endedWordCount += end < countedEnd ? count : 0);
      }
      return (wordCount - endedWordCount) * WORDS_PER_LIVE_WORD <= wordCount;
    }

    void addChunk(ImageChunk chunk) {
      long[] words = chunk.words();
      for (int offset = chunk.startOffset();
          offset < chunk.endOffset();
          offset = IndexRecords.getEndOffset(words, offset)) {
        firstPosition = Math.min(firstPosition, IndexRecords.getPosition(words, offset));
        wordCountByEnd.addAndGet(
            IndexRecords.getLatestEndSeconds(words, offset) / END_INTERVAL_SECONDS,
            IndexRecords.getEndOffset(words, offset) - offset);
      }
      wordCount += chunk.endOffset() - chunk.startOffset();
      countedEnd = Long.MIN_VALUE;
    }
  }

  private final Path directory;
  private final Map<Path, FileSummary> summaryByFile = new HashMap<>();
  private ByteBuffer buffer = ByteBuffer.allocate(0);

  // The file that is being written.
  private @Nullable FileChannel output;
  private Path outputFile;
  private long outputBytes;
  private long nextBlock;

  private boolean hasLoggedFailure;

  IndexImage(Path storeDirectory) {
    directory = storeDirectory.resolve(DIRECTORY_NAME);
    outputFile = directory;
  }

  /**
   * Passes the intact chunks in order to {@code visitor}, which may call {@link #appendChunk}. It
   * cuts each file off at the first chunk that is damaged or that {@code visitor} rejects.
   */
  void readChunks(Predicate<ImageChunk> visitor) {
    close();
    summaryByFile.clear();
    ImageReader reader = new ImageReader();
    for (Path file : listFiles()) {
      FileSummary summary = new FileSummary();
      long offset = 0;
      try (FileChannel channel = LogSegment.openForWriting(file, StandardOpenOption.READ)) {
        while (reader.readChunk(channel, offset) instanceof ImageChunk chunk
            && visitor.test(chunk)) {
          summary.addChunk(chunk);
          offset += chunk.getByteCount();
        }
        channel.truncate(offset);
        summaryByFile.put(file, summary);
      } catch (IOException failure) {
        logFailure(failure);
        offset = 0;
      }
      if (offset == 0) {
        deleteFile(file);
      }
    }
  }

  /** Appends the records of a written batch, if it has one for each plan. */
  void appendBatch(PlanBatch batch, long firstBlock, List<BlockDescriptor> descriptors) {
    RecordBuffer records = batch.getIndexRecords();
    if (records.getRecordCount() != batch.getPlanCount()) {
      return;
    }
    long[] words = records.getWords();
    for (int index = 0, offset = 0; index < descriptors.size(); ) {
      int startIndex = index;
      int startOffset = offset;
      long blockHash = 0;
      for (long byteCount = 0;
          index < descriptors.size() && byteCount < ImageChunk.BLOCK_BYTES;
          index++) {
        blockHash = ImageChunk.addToHash(blockHash, descriptors.get(index));
        byteCount += descriptors.get(index).byteCount();
      }
      long lastPosition = descriptors.get(index - 1).lastPosition();
      while (offset < records.getSize()
          && IndexRecords.getPosition(words, offset) <= lastPosition) {
        offset = IndexRecords.getEndOffset(words, offset);
      }
      appendChunk(
          new ImageChunk(
              firstBlock + startIndex,
              firstBlock + index,
              blockHash,
              Long.MIN_VALUE,
              words,
              startOffset,
              offset));
    }
  }

  /** A failure only leaves the chunk to the next load. */
  void appendChunk(ImageChunk chunk) {
    try {
      if (output == null || chunk.firstBlock() != nextBlock || outputBytes >= MAX_FILE_BYTES) {
        output = startFile(chunk.firstBlock());
      }
      Objects.requireNonNull(summaryByFile.get(outputFile)).addChunk(chunk);
      if (buffer.capacity() < chunk.getByteCount()) {
        buffer = LogFrame.allocateAligned(2 * chunk.getByteCount());
      }
      chunk.encodeChunk(buffer.clear().limit(chunk.getByteCount()));
      DurableFiles.writeFully(output, buffer, outputBytes);
      outputBytes += chunk.getByteCount();
      nextBlock = chunk.endBlock();
    } catch (IOException failure) {
      logFailure(failure);
      close();
    }
  }

  /**
   * Deletes the files whose plans nearly all end before {@code minEndSeconds}, or are partly
   * archived.
   */
  void deleteOldFiles(long minEndSeconds, ArchivedRange removedRange) {
    summaryByFile.entrySet().stream()
        .filter(entry ->
            entry.getValue().hasMostlyEnded(minEndSeconds)
                || entry.getValue().firstPosition <= removedRange.through())
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::deleteFile);
  }

  /** Closes the file that is being written. The next chunk starts another. */
  @Override
  public void close() {
    CloseHelper.quietClose(output);
    output = null;
  }

  private List<Path> listFiles() {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(".records")).sorted().toList();
    } catch (IOException | UncheckedIOException failure) {
      logFailure(failure);
      return List.of();
    }
  }

  private FileChannel startFile(long firstBlock) throws IOException {
    close();
    Files.createDirectories(directory);
    outputFile = directory.resolve(HexFormat.of().toHexDigits(firstBlock) + ".records");
    outputBytes = 0;
    // A file of that name may be open in readChunks, so it is replaced and not truncated.
    Files.deleteIfExists(outputFile);
    summaryByFile.put(outputFile, new FileSummary());
    return LogSegment.openForWriting(Files.createFile(outputFile));
  }

  private void deleteFile(Path file) {
    if (file.equals(outputFile)) {
      close();
    }
    summaryByFile.remove(file);
    try {
      Files.deleteIfExists(file);
    } catch (IOException failure) {
      logFailure(failure);
    }
  }

  private void logFailure(Exception failure) {
    if (!hasLoggedFailure) {
      hasLoggedFailure = true;
      LoggerFactory.getLogger(IndexImage.class)
          .warn("cannot use the index image in {}, so a start is slower", directory, failure);
    }
  }
}

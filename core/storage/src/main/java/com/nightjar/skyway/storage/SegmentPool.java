package com.nightjar.skyway.storage;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/**
 * Prepares and recycles segment files on its own thread. A prepared file is completely written, so
 * that a sync of a frame in it changes no file system metadata (journal/write-ahead-log.md).
 */
final class SegmentPool implements AutoCloseable {
  private static final String SPARE_SUFFIX = ".spare";
  private static final int MAX_SPARE_COUNT = 8;

  /** Small writes keep the disk available for frames. */
  private static final int FILL_BYTES = 256 << 10;

  /** It is not 0, so that erased frames differ from unwritten space. */
  private static final byte FILL_VALUE = 0x55;

  private record SpareFile(Path path, BlockPrefixes prefixes) {}

  private final Path directory;
  private final StateIdentity identity;
  private final int segmentBytes;
  private final Deque<SpareFile> spareFiles = new ArrayDeque<>();
  private final SecureRandom random = new SecureRandom();
  private final ByteBuffer filler = LogFrame.allocateAligned(FILL_BYTES);
  private final BackgroundWorker worker;

  SegmentPool(
      Path directory,
      StateIdentity identity,
      int segmentBytes,
      Consumer<IOException> failureHandler)
      throws IOException {
    this.directory = directory;
    this.identity = identity;
    this.segmentBytes = segmentBytes;
    MemorySegment.ofBuffer(filler).fill(FILL_VALUE);
    // A crash may have interrupted the filling of a spare file.
    for (Path file : LogSegment.listFiles(directory, SPARE_SUFFIX)) {
      Files.delete(file);
    }
    this.worker = new BackgroundWorker("log-segments", failureHandler);
  }

  /** Starts creating an empty, durable segment, which replaces any file with that number. */
  Future<LogSegment> prepareSegment(long number) {
    return worker.submitTask(() -> createSegment(number));
  }

  /** Starts removing {@code segment} from the log. Removals become durable in call order. */
  @SuppressWarnings("FutureReturnValueIgnored") // The worker reports a failure to its handler.
  void releaseSegment(LogSegment segment, boolean isDamaged) {
    worker.submitTask(() -> recycleSegment(segment, isDamaged));
  }

  /** Returns whether {@code content} has the value of unwritten space at {@code offset}. */
  static boolean hasFiller(ByteBuffer content, int offset) {
    return content.getLong(offset) == FILL_VALUE * 0x0101010101010101L;
  }

  @Override
  public void close() {
    worker.close();
  }

  private LogSegment recycleSegment(LogSegment segment, boolean isDamaged) throws IOException {
    if (!isDamaged
        && segment.filledBytes() == segmentBytes
        && spareFiles.size() < MAX_SPARE_COUNT) {
      Path spareFile = resolveSpareFile(segment.salt());
      DurableFiles.renameFile(segment.file(), spareFile);
      spareFiles.add(new SpareFile(spareFile, segment.prefixes()));
    } else {
      Files.deleteIfExists(segment.file());
      DurableFiles.syncPath(directory);
    }
    return segment;
  }

  private LogSegment createSegment(long number) throws IOException {
    long salt = random.nextLong();
    SpareFile spare =
        spareFiles.isEmpty()
            ? new SpareFile(
                Files.createFile(resolveSpareFile(salt)), new BlockPrefixes(segmentBytes))
            : spareFiles.remove();
    LogSegment segment =
        new LogSegment(
            LogSegment.resolveFile(directory, number),
            number,
            salt,
            segmentBytes,
            spare.prefixes());
    Path file = spare.path();
    try (FileChannel channel = LogSegment.openForWriting(file)) {
      for (long offset = channel.size() & -LogFrame.BLOCK_BYTES;
          offset < segmentBytes;
          offset += FILL_BYTES) {
        int byteCount = (int) Math.min(FILL_BYTES, segmentBytes - offset);
        spare.prefixes().recordContent(filler.slice(0, byteCount), offset);
        DurableFiles.writeFully(channel, filler.slice(0, byteCount), offset);
      }
      DurableFiles.writeFully(channel, segment.encodeHeader(identity), 0);
      channel.force(false);
    }
    DurableFiles.renameFile(file, segment.file());
    return segment;
  }

  private Path resolveSpareFile(long salt) {
    return directory.resolve(HexFormat.of().toHexDigits(salt) + SPARE_SUFFIX);
  }
}

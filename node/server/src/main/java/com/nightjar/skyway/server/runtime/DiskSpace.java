package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.replica.MemoryLevel;
import java.io.File;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * The space on a data directory's file system.
 *
 * @param reserveBytes what the log, the plans in flight and a compaction of the indexes may still
 *     need
 */
record DiskSpace(long freeBytes, long totalBytes, long reserveBytes) {
  private static final long MAX_WRITE_RESERVE_BYTES = 1L << 30;

  static DiskSpace measureSpace(Path dataDirectory, long mergeBytes) throws IOException {
    FileStore fileSystem = Files.getFileStore(dataDirectory);
    return create(fileSystem.getUsableSpace(), fileSystem.getTotalSpace(), mergeBytes);
  }

  /**
   * Returns what a merge of an index's {@code liveBytes} may still write. The rest of its {@code
   * directoryBytes} is the output of a running merge, which the free space already lacks.
   */
  static long computeMergeBytes(long liveBytes, long directoryBytes) {
    return Math.clamp(2 * liveBytes - directoryBytes, 0, directoryBytes);
  }

  /**
   * Returns the size of a directory tree. A file that a compaction has just deleted counts as 0.
   */
  static long sumFileSizes(File root) {
    File[] children = root.listFiles();
    return children == null
        ? root.length()
        : Stream.of(children).mapToLong(DiskSpace::sumFileSizes).sum();
  }

  static DiskSpace create(long freeBytes, long totalBytes, long indexBytes) {
    return new DiskSpace(freeBytes, totalBytes, computeWriteReserve(totalBytes) + indexBytes);
  }

  /**
   * Cancellations, constraints and emergency flights may use a quarter of the reserve for writes.
   */
  MemoryLevel getLevel() {
    if (freeBytes >= reserveBytes) {
      return MemoryLevel.NORMAL;
    }
    return freeBytes >= reserveBytes - computeWriteReserve(totalBytes) / 4
        ? MemoryLevel.FULL
        : MemoryLevel.EXHAUSTED;
  }

  private static long computeWriteReserve(long totalBytes) {
    return Math.min(MAX_WRITE_RESERVE_BYTES, totalBytes / 2);
  }
}

package com.nightjar.skyway.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * Deallocates ranges of a file with Linux's fallocate, for which Java has no API. One thread uses
 * it.
 */
final class SparseFile implements Closeable {
  private static final int O_WRONLY = 1;
  private static final int SEEK_DATA = 3;
  private static final int SEEK_HOLE = 4;
  private static final int ENXIO = 6;
  private static final int FALLOC_FL_KEEP_SIZE = 1;
  private static final int FALLOC_FL_PUNCH_HOLE = 2;

  private static final MethodHandle OPEN = linkFunction("open", JAVA_INT, ADDRESS, JAVA_INT);
  private static final MethodHandle FALLOCATE =
      linkFunction("fallocate", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle LSEEK =
      linkFunction("lseek", JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT);
  private static final MethodHandle FSYNC = linkFunction("fsync", JAVA_INT, JAVA_INT);
  private static final MethodHandle CLOSE = linkFunction("close", JAVA_INT, JAVA_INT);

  /** The file system locks a file while it punches a hole, so that is done in small steps. */
  private static final long MAX_HOLE_BYTES = 4 << 20;

  /** A hole that continues another overlaps it by this much, since only whole pages are freed. */
  private static final long OVERLAP_BYTES = 64 << 10;

  interface CancellationCheck {
    void requireUncancelled() throws IOException;
  }

  private final Path file;
  private final int descriptor;

  SparseFile(Path file) throws IOException {
    this.file = file;
    try (Arena arena = Arena.ofConfined()) {
      descriptor = (int) callFunction(OPEN, arena.allocateFrom(file.toString()), O_WRONLY);
    }
  }

  /** Durably frees [startOffset, endOffset), which then reads as zeros. */
  void punchRange(long startOffset, long endOffset, CancellationCheck beforeStep)
      throws IOException {
    for (long offset = startOffset; offset < endOffset; offset += MAX_HOLE_BYTES) {
      beforeStep.requireUncancelled();
      punchHole(offset, Math.min(MAX_HOLE_BYTES + OVERLAP_BYTES, endOffset - offset));
    }
  }

  /** Returns the size of the file from {@code startOffset} on, without its holes. */
  long countDataBytes(long startOffset) throws IOException {
    long byteCount = 0;
    long offset = callFunction(LSEEK, descriptor, startOffset, SEEK_DATA);
    while (offset >= 0) {
      long holeOffset = callFunction(LSEEK, descriptor, offset, SEEK_HOLE);
      byteCount += holeOffset - offset;
      offset = callFunction(LSEEK, descriptor, holeOffset, SEEK_DATA);
    }
    return byteCount;
  }

  /** Returns the first offset from {@code startOffset} on that is in no hole, or -1. */
  long findDataOffset(long startOffset) throws IOException {
    return callFunction(LSEEK, descriptor, startOffset, SEEK_DATA);
  }

  private void punchHole(long offset, long byteCount) throws IOException {
    callFunction(
        FALLOCATE, descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, byteCount);
    callFunction(FSYNC, descriptor);
  }

  @Override
  public void close() throws IOException {
    callFunction(CLOSE, descriptor);
  }

  private static MethodHandle linkFunction(
      String name, MemoryLayout result, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(result, parameters),
        Linker.Option.captureCallState("errno"));
  }

  /** Returns -1 for a seek beyond the last data. */
  private long callFunction(MethodHandle function, Object... arguments) throws IOException {
    MemorySegment errno = Arena.ofAuto().allocate(Linker.Option.captureStateLayout());
    long result;
    try {
      result = ((Number) function.bindTo(errno).invokeWithArguments(arguments)).longValue();
    } catch (Throwable error) {
      throw new IllegalStateException("a system call could not be made", error);
    }
    if (result < 0 && !(function.equals(LSEEK) && errno.get(JAVA_INT, 0) == ENXIO)) {
      throw new IOException(
          "cannot punch a hole in %s: errno is %d".formatted(file, errno.get(JAVA_INT, 0)));
    }
    return result;
  }
}

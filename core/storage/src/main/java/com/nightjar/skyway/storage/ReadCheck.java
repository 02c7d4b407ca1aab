package com.nightjar.skyway.storage;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a bad sector from a transient error, and from errors that no copy of the data cures. Each
 * method raises {@link CorruptDataException} for a file that opens, but whose reads keep failing
 * while its disk serves other reads.
 */
final class ReadCheck {
  private static final int ATTEMPT_COUNT = 3;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final int ALIGNMENT_BYTES = LogFrame.BLOCK_BYTES;

  static final int STEP_BYTES = 1 << 20;

  private interface Opener<T> {
    T openFile() throws IOException;
  }

  private interface Read<T> {
    byte[] readBytes(T input) throws IOException;
  }

  private ReadCheck() {}

  static void requireReadableFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        requireReadableFile(file);
      }
    }
  }

  static void requireReadableFile(Path file) throws IOException {
    long offset = 0;
    while (readUncached(file, offset, STEP_BYTES).length == STEP_BYTES) {
      offset += STEP_BYTES;
    }
  }

  /** Reads from the open {@code channel} of {@code file}. Bytes beyond its end are zeros. */
  static ByteBuffer readRange(Path file, FileChannel channel, long offset, int byteCount)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(byteCount);
    try {
      var _ = DurableFiles.readFully(channel, buffer, offset);
    } catch (IOException _) {
      buffer.clear().put(readRange(file, offset, byteCount));
    }
    return buffer.clear();
  }

  /** Returns fewer than {@code byteCount} bytes only at the end of the file. */
  static byte[] readRange(Path file, long offset, int byteCount) throws IOException {
    return repeatRead(
        file,
        offset,
        () -> Files.newInputStream(file),
        input -> {
          input.skipNBytes(Math.min(offset, Files.size(file)));
          return input.readNBytes(byteCount);
        });
  }

  /** Like {@link #readRange}, but bypasses the page cache, which hides what the disk holds. */
  static byte[] readUncached(Path file, long offset, int byteCount) throws IOException {
    return repeatRead(
        file, offset, () -> openUncached(file), input -> readAligned(input, offset, byteCount));
  }

  /** Raises {@link CorruptDataException} if {@code file} is missing or below {@code minBytes}. */
  static void requireSize(Path file, long minBytes) throws IOException {
    try {
      long byteCount = Files.size(file);
      if (byteCount < minBytes) {
        throw new CorruptDataException(
            file, "its size is %d bytes, expected at least %d".formatted(byteCount, minBytes));
      }
    } catch (NoSuchFileException _) {
      throw new CorruptDataException(file, "it is missing");
    }
  }

  /** Returns whether {@code file} exists, and can be read with direct I/O. */
  static boolean allowsDirectReads(Path file) throws IOException {
    try (FileChannel channel = tryOpenDirect(file)) {
      return channel != null;
    }
  }

  /** Opens {@code file} for {@link #readAligned}, with direct I/O if its file system has that. */
  static FileChannel openUncached(Path file) throws IOException {
    return tryOpenDirect(file) instanceof FileChannel channel
        ? channel
        : FileChannel.open(file, StandardOpenOption.READ);
  }

  /** Makes one attempt. Returns fewer than {@code byteCount} bytes only at the end of the file. */
  static byte[] readAligned(FileChannel channel, long offset, int byteCount) throws IOException {
    int skippedBytes = (int) (offset % ALIGNMENT_BYTES);
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer buffer =
          arena
              .allocate(LogFrame.roundUpToBlock(skippedBytes + byteCount), ALIGNMENT_BYTES)
              .asByteBuffer();
      // A direct read that is cut short ends at a block boundary, except at the end of the file.
      boolean continues = true;
      while (continues && buffer.hasRemaining()) {
        continues =
            channel.read(buffer, offset - skippedBytes + buffer.position()) > 0
                && buffer.position() % ALIGNMENT_BYTES == 0;
      }
      byte[] bytes = new byte[Math.clamp(buffer.position() - (long) skippedBytes, 0, byteCount)];
      buffer.get(skippedBytes, bytes);
      return bytes;
    }
  }

  private static @Nullable FileChannel tryOpenDirect(Path file) {
    try {
      // The JDK allows direct I/O only in whole blocks of the file system.
      if (ALIGNMENT_BYTES % Files.getFileStore(file).getBlockSize() == 0) {
        return FileChannel.open(file, StandardOpenOption.READ, ExtendedOpenOption.DIRECT);
      }
    } catch (IOException | UnsupportedOperationException _) {
      // The caller's ordinary open reports any other cause.
    }
    return null;
  }

  private static <T extends Closeable> byte[] repeatRead(
      Path file, long offset, Opener<T> opener, Read<T> read) throws IOException {
    boolean isDiskReadable = true;
    for (int attempt = 1; ; attempt++) {
      T input = opener.openFile();
      try (input) {
        return read.readBytes(input);
      } catch (ClosedChannelException interruption) {
        throw interruption;
      } catch (IOException error) {
        isDiskReadable = isDiskReadable && DiskProbe.canReadBeside(file);
        if (attempt == ATTEMPT_COUNT && !isDiskReadable) {
          throw new IOException(
              "cannot read %s, nor other files on its disk".formatted(file), error);
        }
        if (attempt == ATTEMPT_COUNT) {
          throw new CorruptDataException(
              file,
              "%d reads from offset %d failed: %s"
                  .formatted(ATTEMPT_COUNT, offset, error.getMessage()));
        }
      }
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
  }
}

package com.nightjar.skyway.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Files that are read and replaced whole. A bad sector in one is damage like any other, whereas a
 * failure to open it, such as a missing permission, raises {@link IOException}.
 */
public final class SmallFiles {
  private SmallFiles() {}

  /** Returns no bytes if the file is missing, or if its reads keep failing. */
  public static byte[] readContent(Path file) throws IOException {
    try {
      return ReadCheck.readRange(file, 0, Integer.MAX_VALUE);
    } catch (NoSuchFileException | CorruptDataException _) {
      return new byte[0];
    }
  }

  /** Durably replaces {@code file} by {@code content} and its CRC32C. */
  public static void writeChecked(Path file, byte[] content) throws IOException {
    DurableFiles.replaceFile(file, appendChecksum(content));
  }

  /** Returns what {@link #writeChecked} wrote, or null if the file is missing or damaged. */
  public static byte @Nullable [] readChecked(Path file) throws IOException {
    byte[] bytes = readContent(file);
    byte[] content = Arrays.copyOf(bytes, Math.max(0, bytes.length - Integer.BYTES));
    return content.length > 0 && Arrays.equals(bytes, appendChecksum(content)) ? content : null;
  }

  static void writePosition(Path file, long position) throws IOException {
    writeChecked(file, ByteBuffer.allocate(Long.BYTES).putLong(position).array());
  }

  /** Returns what {@link #writePosition} wrote, or nothing if the file is missing or damaged. */
  static OptionalLong readPosition(Path file) throws IOException {
    return readChecked(file) instanceof byte[] content && content.length == Long.BYTES
        ? OptionalLong.of(ByteBuffer.wrap(content).getLong())
        : OptionalLong.empty();
  }

  private static byte[] appendChecksum(byte[] content) {
    return ByteBuffer.allocate(content.length + Integer.BYTES)
        .put(content)
        .putInt(DurableFiles.computeChecksum(content))
        .array();
  }
}

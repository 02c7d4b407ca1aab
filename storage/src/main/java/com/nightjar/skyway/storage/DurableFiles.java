package com.nightjar.skyway.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;

/** File operations that survive a power loss once they return, and complete reads and writes. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Makes the creations, renames and deletions in {@code directory} durable. */
  public static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Creates {@code directory} and its missing ancestors. */
  public static void createDirectory(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectory(parent);
      Files.createDirectories(directory);
      syncDirectory(parent);
    }
  }

  /** Renames atomically, replacing an existing file. */
  public static void renameFile(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncDirectory(target.toAbsolutePath().resolveSibling("."));
  }

  /** Replaces the content of {@code file} atomically. */
  public static void replaceFile(Path file, byte[] content) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.write(
        temporaryFile,
        content,
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    renameFile(temporaryFile, file);
  }

  /** Writes all remaining bytes of {@code buffer} at {@code offset}, without a sync. */
  static void writeFully(FileChannel channel, ByteBuffer buffer, long offset) throws IOException {
    for (long nextOffset = offset; buffer.hasRemaining(); ) {
      nextOffset += channel.write(buffer, nextOffset);
    }
  }

  /** Fills {@code buffer} from {@code offset}, and returns false if the file ends before that. */
  static boolean readFully(FileChannel channel, ByteBuffer buffer, long offset) throws IOException {
    for (long nextOffset = offset; buffer.hasRemaining(); ) {
      int byteCount = channel.read(buffer, nextOffset);
      if (byteCount < 0) {
        return false;
      }
      nextOffset += byteCount;
    }
    return true;
  }

  /** Returns the CRC32C of {@code byteCount} bytes at {@code offset}. */
  static int computeChecksum(ByteBuffer buffer, int offset, int byteCount) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.slice(offset, byteCount));
    return (int) checksum.getValue();
  }
}

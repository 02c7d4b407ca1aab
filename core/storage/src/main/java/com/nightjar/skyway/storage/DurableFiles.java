package com.nightjar.skyway.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** File operations that, unless stated otherwise, survive a power loss once they return. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Makes a file's content, or the creations, renames and deletions in a directory, durable. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Creates {@code directory} and its missing ancestors. */
  public static void createDirectory(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectory(parent);
      Files.createDirectories(directory);
      syncPath(parent);
    }
  }

  /** Closes {@code directory} to other users, without a sync. Only its owner can do that. */
  public static void restrictDirectory(Path directory) throws IOException {
    if (Files.getOwner(directory).equals(Files.getOwner(Path.of("/proc/self")))) {
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    }
  }

  /** Renames atomically, replacing an existing file. */
  public static void renameFile(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncPath(target.toAbsolutePath().resolveSibling("."));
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

  /** Copies a directory tree to the new directory {@code target}, without a sync. */
  public static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(source.relativize(file).toString()));
      }
    }
  }

  /** Returns the CRC32C of {@code bytes}. */
  public static int computeChecksum(byte[] bytes) {
    return computeChecksum(ByteBuffer.wrap(bytes), 0, bytes.length);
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

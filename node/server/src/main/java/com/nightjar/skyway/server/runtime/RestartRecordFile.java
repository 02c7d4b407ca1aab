package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.replication.RestartRecord;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Keeps a replica's {@link RestartRecord} on a tmpfs, which no copy of a disk includes. A missing
 * record is always safe: the replica then recovers as after a reboot.
 */
final class RestartRecordFile implements Closeable {
  /** Bounds the records that deleted clusters leave behind, at one page each. */
  static final int MAX_FILE_COUNT = 1024;

  private static final long MAX_BOOT_TIME_ERROR_MILLIS = 2_000;
  private static final Set<PosixFilePermission> OWNER_PERMISSIONS =
      PosixFilePermissions.fromString("rwx------");

  private final @Nullable FileChannel channel;
  private final LongSupplier bootTimeMillis;
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(4 * Long.BYTES + Integer.BYTES);

  private RestartRecordFile(@Nullable FileChannel channel, LongSupplier bootTimeMillis) {
    this.channel = channel;
    this.bootTimeMillis = bootTimeMillis;
  }

  /** Returns an instance that keeps no record. */
  static RestartRecordFile createDisabled() {
    return new RestartRecordFile(null, () -> 0);
  }

  /** All data directories of one node share its record, so that only the last one used matches. */
  static RestartRecordFile openFile(UUID clusterId, String nodeName, UUID generationId)
      throws IOException {
    return openFile(
        Path.of("/dev/shm", "skyway-" + readUserId()),
        clusterId + "-" + URLEncoder.encode(nodeName, StandardCharsets.UTF_8) + "-" + generationId,
        () -> System.currentTimeMillis() - System.nanoTime() / 1_000_000);
  }

  /** Opens and locks the record. If that fails, it logs why and keeps no record. */
  static RestartRecordFile openFile(Path directory, String name, LongSupplier bootTimeMillis)
      throws IOException {
    FileChannel channel = null;
    try {
      createPrivateDirectory(directory);
      channel =
          FileChannel.open(
              directory.resolve(name),
              StandardOpenOption.CREATE,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE);
      if (channel.tryLock() == null) {
        throw new IOException("another process has locked " + name);
      }
      RestartRecordFile file = new RestartRecordFile(channel, bootTimeMillis);
      // This allocates the page, so a full tmpfs cannot fail a later write.
      file.writeRecord(file.readRecord());
      deleteOldestFiles(directory);
      return file;
    } catch (IOException | UncheckedIOException | OverlappingFileLockException error) {
      if (channel != null) {
        channel.close();
      }
      LoggerFactory.getLogger(RestartRecordFile.class)
          .atWarn()
          .addKeyValue("reason", error.toString())
          .log(
              "cannot keep a restart record in {}; each start recovers as after a reboot",
              directory);
      return createDisabled();
    }
  }

  /**
   * Returns the record, unless the time of the boot has changed since it was written. It changes
   * when a machine is reverted to a snapshot of its memory and its wall clock is corrected.
   */
  RestartRecord readRecord() throws IOException {
    if (channel == null || channel.read(buffer.clear(), 0) != buffer.capacity()) {
      return RestartRecord.NONE;
    }
    long errorMillis = Math.abs(buffer.flip().getLong() - bootTimeMillis.getAsLong());
    return errorMillis <= MAX_BOOT_TIME_ERROR_MILLIS
        ? new RestartRecord(buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getInt())
        : RestartRecord.NONE;
  }

  /** Replaces the record with one write within one page, which the end of a process cannot tear. */
  void writeRecord(RestartRecord record) {
    if (channel == null) {
      return;
    }
    buffer.clear().putLong(bootTimeMillis.getAsLong()).putLong(record.incarnation());
    buffer.putLong(record.syncedIncarnation()).putLong(record.syncedSequence());
    buffer.putInt(record.absentMask());
    try {
      channel.write(buffer.flip(), 0);
    } catch (IOException error) {
      throw new UncheckedIOException("cannot write the restart record", error);
    }
  }

  @Override
  public void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }

  private static Object readUserId() throws IOException {
    return Files.getAttribute(Path.of("/proc/self"), "unix:uid");
  }

  /** Every local user can create files in /dev/shm, and could otherwise forge a record. */
  private static void createPrivateDirectory(Path directory) throws IOException {
    Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(OWNER_PERMISSIONS));
    PosixFileAttributes attributes =
        Files.readAttributes(directory, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
    if (!attributes.permissions().equals(OWNER_PERMISSIONS)
        || !attributes.owner().equals(Files.getOwner(Path.of("/proc/self")))
        || !Files.getFileStore(directory).type().equals("tmpfs")) {
      throw new IOException(
          "expected a directory of user " + readUserId() + " with mode 700 on a tmpfs");
    }
  }

  private static void deleteOldestFiles(Path directory) throws IOException {
    List<Path> oldestFiles;
    try (Stream<Path> files = Files.list(directory)) {
      oldestFiles =
          files
              .map(file -> Map.entry(file, file.toFile().lastModified()))
              .sorted(Map.Entry.<Path, Long>comparingByValue().reversed())
              .skip(MAX_FILE_COUNT)
              .map(Map.Entry::getKey)
              .toList();
    }
    for (Path file : oldestFiles) {
      Files.deleteIfExists(file);
    }
  }
}

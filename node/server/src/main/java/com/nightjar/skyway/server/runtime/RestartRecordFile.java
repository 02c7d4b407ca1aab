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
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Keeps a replica's {@link RestartRecord} on a tmpfs, which no copy of a disk includes. A missing
 * record is always safe: the replica then recovers as after a reboot.
 */
final class RestartRecordFile implements Closeable {

  private static final long MAX_BOOT_TIME_ERROR_MILLIS = 2_000;
  private static final Duration DELETION_CHECK_INTERVAL = Duration.ofMillis(100);

  /** The record of release 0.4.0 ends before the heartbeat. */
  private static final int MIN_RECORD_BYTES = 4 * Long.BYTES + Integer.BYTES;

  private final @Nullable Path path;
  private final LongSupplier bootTimeMillis;
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(MIN_RECORD_BYTES + 2 * Long.BYTES);

  private @Nullable FileChannel channel;
  private long deletionCheckNanos = System.nanoTime();
  private Runnable voteListener = () -> {};

  private RestartRecordFile(@Nullable Path path, LongSupplier bootTimeMillis) {
    this.path = path;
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
        MachineFiles.getMemoryDirectory(),
        clusterId + "-" + URLEncoder.encode(nodeName, StandardCharsets.UTF_8) + "-" + generationId,
        MachineFiles::readBootTimeMillis);
  }

  static RestartRecordFile openFile(Path directory, String name, LongSupplier bootTimeMillis)
      throws IOException {
    Path path = directory.resolve(name);
    RestartRecordFile file = new RestartRecordFile(path, bootTimeMillis);
    file.openChannel(path);
    return file;
  }

  /** Sets what runs before each record of a voter is stored, and so before its first vote. */
  void setVoteListener(Runnable listener) {
    voteListener = listener;
  }

  /** Opens and locks the record. If that fails, it logs why and keeps no record. */
  private void openChannel(Path file) throws IOException {
    Path directory = Objects.requireNonNull(file.getParent());
    try {
      MachineFiles.createMemoryDirectory(directory);
      channel =
          FileChannel.open(
              file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
      if (channel.tryLock() == null) {
        throw new IOException("another process has locked " + file);
      }
      // This allocates the page, so a full tmpfs cannot fail a later write.
      writeToChannel(readRecord());
      MachineFiles.deleteOldestFiles(directory);
    } catch (IOException | UncheckedIOException | OverlappingFileLockException error) {
      close();
      LoggerFactory.getLogger(RestartRecordFile.class)
          .atWarn()
          .addKeyValue("reason", error.toString())
          .log(
              "cannot keep a restart record in {}; each start recovers as after a reboot",
              directory);
    }
  }

  /**
   * Returns the record, unless the time of the boot has changed since it was written. It changes
   * when a machine is reverted to a snapshot of its memory and its wall clock is corrected.
   */
  RestartRecord readRecord() throws IOException {
    if (channel == null || channel.read(buffer.clear(), 0) < MIN_RECORD_BYTES) {
      return RestartRecord.NONE;
    }
    long errorMillis = Math.abs(buffer.flip().getLong() - bootTimeMillis.getAsLong());
    return errorMillis <= MAX_BOOT_TIME_ERROR_MILLIS
        ? new RestartRecord(
            buffer.getLong(),
            buffer.getLong(),
            buffer.getLong(),
            buffer.getInt(),
            buffer.limit() == buffer.capacity()
                ? new RestartRecord.Heartbeat(buffer.getLong(), buffer.getLong())
                : RestartRecord.Heartbeat.NONE)
        : RestartRecord.NONE;
  }

  /** Replaces the record, and recreates a file that was deleted, as by systemd's RemoveIPC. */
  void writeRecord(RestartRecord record) {
    if (!record.equals(RestartRecord.NONE)) {
      voteListener.run();
    }
    try {
      if (System.nanoTime() - deletionCheckNanos >= DELETION_CHECK_INTERVAL.toNanos()) {
        deletionCheckNanos = System.nanoTime();
        if (path != null && channel != null && Files.notExists(path)) {
          close();
          openChannel(path);
        }
      }
      writeToChannel(record);
    } catch (IOException error) {
      throw new UncheckedIOException("cannot write the restart record", error);
    }
  }

  /** Uses one write within one page, which the end of a process cannot tear. */
  private void writeToChannel(RestartRecord record) throws IOException {
    if (channel == null) {
      return;
    }
    buffer.clear().putLong(bootTimeMillis.getAsLong()).putLong(record.incarnation());
    buffer.putLong(record.syncedIncarnation()).putLong(record.syncedSequence());
    buffer.putInt(record.absentMask());
    buffer.putLong(record.heartbeat().machineMicros()).putLong(record.heartbeat().serviceMicros());
    channel.write(buffer.flip(), 0);
  }

  @Override
  public void close() throws IOException {
    if (channel != null) {
      channel.close();
      channel = null;
    }
  }
}

package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.replication.MachineMarker;
import com.nightjar.skyway.storage.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Keeps a replica's {@link MachineMarker} in a locked file outside the data directory. A digest
 * binds the value to that file and to the machine, so a copy or a damaged file reads as empty.
 */
final class MachineMarkerFile implements MachineMarker, Closeable {
  private static final int MARKER_BYTES = 3 * Long.BYTES;

  private @Nullable FileChannel channel;
  private String identity = "";

  /** Opens and locks {@code path}. If that fails, it logs why and keeps no marker. */
  void openFile(Path path, String machineIdentity) throws IOException {
    try {
      channel =
          FileChannel.open(
              path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
      if (channel.tryLock() == null) {
        throw new IOException("another process has locked " + path);
      }
      if (channel.size() == 0) {
        DurableFiles.syncPath(Objects.requireNonNull(path.getParent()));
      }
      identity =
          machineIdentity
              + Files.getAttribute(path, "unix:ino")
              + Files.getAttribute(path, "creationTime");
    } catch (IOException | UncheckedIOException | OverlappingFileLockException error) {
      close();
      logFailure(error);
    }
  }

  @Override
  public long readIncarnation() {
    ByteBuffer buffer = ByteBuffer.allocate(MARKER_BYTES);
    try {
      if (channel != null) {
        channel.read(buffer, 0);
      }
    } catch (IOException error) {
      logFailure(error);
    }
    long incarnation = buffer.getLong(0);
    return buffer.flip().equals(encodeMarker(incarnation)) ? incarnation : 0;
  }

  @Override
  public void storeIncarnation(long incarnation) {
    try {
      if (channel != null) {
        channel.write(encodeMarker(incarnation), 0);
        channel.force(true);
      }
    } catch (IOException error) {
      logFailure(error);
    }
  }

  private ByteBuffer encodeMarker(long incarnation) {
    UUID digest = UUID.nameUUIDFromBytes((identity + incarnation).getBytes(StandardCharsets.UTF_8));
    return ByteBuffer.allocate(MARKER_BYTES)
        .putLong(incarnation)
        .putLong(digest.getMostSignificantBits())
        .putLong(digest.getLeastSignificantBits())
        .flip();
  }

  private static void logFailure(Exception error) {
    LoggerFactory.getLogger(MachineMarkerFile.class)
        .atWarn()
        .addKeyValue("reason", error.toString())
        .log("cannot keep a machine marker; a start recovers as on a new machine");
  }

  @Override
  public void close() throws IOException {
    if (channel != null) {
      channel.close();
      channel = null;
    }
  }
}

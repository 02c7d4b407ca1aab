package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.cluster.NodeLayoutCopy;
import com.nightjar.skyway.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Empty files outside the data directory which show that a node has voted in its cluster. With one
 * of them, an empty data directory is a lost or unmounted one, and no sign of a new cluster.
 */
final class StartMarkers {
  private final String fileName;
  private final List<Path> directories = new ArrayList<>();
  private @Nullable Path writableDirectory;
  private boolean hasDurableDirectory;
  private volatile boolean areWritten;

  /** Creates an instance without directories. */
  StartMarkers(String fileName) {
    this.fileName = fileName;
  }

  /** Uses the cluster directory, the user's state directory and memory, or none if temporary. */
  static StartMarkers openMarkers(NodeSettings settings) throws IOException {
    StartMarkers markers =
        new StartMarkers(
            "started-" + settings.cluster().getClusterId() + "-" + settings.nodeName());
    if (settings.isTemporary()) {
      return markers;
    }
    markers.addDirectory(
        new NodeLayoutCopy(settings.cluster(), settings.nodeName()).getDirectory());
    String home = System.getenv().getOrDefault("HOME", System.getProperty("user.home"));
    Path stateDirectory =
        Path.of(System.getenv().getOrDefault("XDG_STATE_HOME", home + "/.local/state"));
    if (stateDirectory.isAbsolute()) {
      markers.addDirectory(stateDirectory.resolve("skyway/start-markers"));
    }
    Path memoryDirectory = MachineFiles.getMemoryDirectory();
    try {
      MachineFiles.createMemoryDirectory(memoryDirectory);
      markers.addDirectory(memoryDirectory);
    } catch (IOException _) {
      // RestartRecordFile logs the reason.
    }
    return markers;
  }

  /** Reads the marker of {@code directory}, and writes it if the directory is writable. */
  void addDirectory(Path directory) {
    directories.add(directory);
    try {
      DurableFiles.createDirectory(directory);
      if (Files.isWritable(directory)) {
        boolean isDurable = !MachineFiles.isInMemory(directory);
        if (writableDirectory == null || (isDurable && !hasDurableDirectory)) {
          writableDirectory = directory;
        }
        hasDurableDirectory |= isDurable;
      }
    } catch (IOException _) {
      // limitDeadline accounts for a directory that cannot hold a marker.
    }
  }

  /** Returns the first writable directory that outlives a reboot, or else the first writable. */
  @Nullable Path getWritableDirectory() {
    return writableDirectory;
  }

  boolean hasMarker() {
    return directories.stream().anyMatch(directory -> Files.exists(directory.resolve(fileName)));
  }

  /**
   * Returns the cluster's {@code firstStartDeadline}, or the epoch if this machine could have lost
   * every marker since the cluster was created.
   */
  Instant limitDeadline(Instant firstStartDeadline, Instant bootTime) {
    Instant creationTime = firstStartDeadline.minus(ClusterDirectory.FIRST_START_PERIOD);
    return hasDurableDirectory || (writableDirectory != null && bootTime.isBefore(creationTime))
        ? firstStartDeadline
        : Instant.EPOCH;
  }

  /** Writes the markers, once in each process. */
  void writeMarkers() {
    if (areWritten) {
      return;
    }
    areWritten = true;
    for (Path directory : directories.stream().filter(Files::isWritable).toList()) {
      try {
        Files.write(directory.resolve(fileName), new byte[0]);
        DurableFiles.syncPath(directory);
        MachineFiles.deleteOldestFiles(directory);
      } catch (IOException error) {
        LoggerFactory.getLogger(StartMarkers.class)
            .atWarn()
            .addKeyValue("reason", error.toString())
            .log("cannot write a start marker in {}", directory);
      }
    }
  }
}

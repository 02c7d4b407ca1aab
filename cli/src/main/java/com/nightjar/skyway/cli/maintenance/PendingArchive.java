package com.nightjar.skyway.cli.maintenance;

import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.server.maintenance.BackupFile;
import com.nightjar.skyway.server.maintenance.History;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Reads an archive file that an unfinished run of {@code archive} has yet to refresh. */
public final class PendingArchive {
  private PendingArchive() {}

  /**
   * Returns the plans of a committed {@code file}, with the cluster's replacements if it is
   * pending.
   */
  public static History refreshIfPending(BackupFile file, SkywayClient client) throws IOException {
    return isPending(file.getPath())
        ? new RefreshedArchive(file, new RunningCluster(client, null))
        : file;
  }

  private static boolean isPending(Path file) throws IOException {
    Path marker = file.resolveSibling(Archiver.PENDING_MARKER_NAME);
    try {
      return file.endsWith(Files.readString(marker));
    } catch (NoSuchFileException _) {
      return false;
    }
  }
}

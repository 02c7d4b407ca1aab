package com.nightjar.skyway.server.cluster;

import com.nightjar.skyway.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

/**
 * Replaces files atomically and durably. A private file is never readable by others, not even
 * briefly.
 */
public final class ClusterFileWriter {
  private ClusterFileWriter() {}

  static void writePublicFile(Path file, String content) throws IOException {
    writeFile(file, content, "rw-r--r--");
  }

  public static void writePrivateFile(Path file, String content) throws IOException {
    writeFile(file, content, "rw-------");
  }

  private static void writeFile(Path file, String content, String permissions) throws IOException {
    Path directory = file.toAbsolutePath().resolveSibling("");
    DurableFiles.createDirectory(directory);
    Path temporaryFile =
        Files.createTempFile(
            directory,
            null,
            null,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
    Files.writeString(temporaryFile, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    DurableFiles.renameFile(temporaryFile, file);
  }
}

package com.nightjar.skyway.storage;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Operations on directory trees. */
public final class Directories {
  private Directories() {}

  /** Returns the sorted subdirectories of {@code directory} whose names match {@code glob}. */
  public static List<Path> listDirectories(Path directory, String glob) throws IOException {
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, glob)) {
      return StreamSupport.stream(paths.spliterator(), false)
          .filter(Files::isDirectory)
          .sorted()
          .toList();
    }
  }

  /** Deletes {@code directory}, if it exists, and its content. It follows no symbolic link. */
  public static void deleteTree(Path directory) throws IOException {
    if (Files.notExists(directory)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }
}

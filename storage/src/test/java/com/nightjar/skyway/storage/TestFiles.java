package com.nightjar.skyway.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Copies and damages files. */
final class TestFiles {
  private TestFiles() {}

  static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(source.relativize(file)));
      }
    }
  }

  static void invertByte(Path file, int offset) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[offset] = (byte) ~content[offset];
    Files.write(file, content);
  }
}

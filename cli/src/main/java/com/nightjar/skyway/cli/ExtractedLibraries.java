package com.nightjar.skyway.cli;

import com.nightjar.skyway.model.Cells;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Native libraries that their JARs extract into the temporary directory. */
public final class ExtractedLibraries {
  private ExtractedLibraries() {}

  /** H3 deletes its copy only at a normal exit, and does not reveal the name. The mapping stays. */
  public static void deleteH3Library() throws IOException {
    var _ = Cells.H3;
    for (String mapping :
        Files.readAllLines(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1)) {
      if (mapping.matches(".*/libh3-java\\d+\\.so")) {
        Files.deleteIfExists(Path.of(mapping.substring(mapping.indexOf('/'))));
      }
    }
  }
}

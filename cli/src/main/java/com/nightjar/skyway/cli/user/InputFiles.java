package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.model.RequestException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Opens the file that an argument names. */
final class InputFiles {
  private InputFiles() {}

  /** The name "-" means standard input. */
  static InputStream openFile(Path path) throws IOException {
    if (Files.isDirectory(path)) {
      throw RequestException.createInvalid("%s is a directory, expected a file", path);
    }
    return path.toString().equals("-") ? System.in : Files.newInputStream(path);
  }
}

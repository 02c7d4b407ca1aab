package com.nightjar.skyway.storage;

import java.nio.file.Path;

/** Stored data that is damaged or missing in a way that no crash explains. */
public final class CorruptDataException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String path;

  public CorruptDataException(Path path, String problem) {
    super(path + " is corrupt: " + problem);
    this.path = path.toString();
  }

  /** Returns whether the damaged file is {@code directory} or lies in it. */
  public boolean isWithin(Path directory) {
    return Path.of(path).startsWith(directory);
  }
}

package com.nightjar.skyway.storage;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Checks the files of an open {@link IndexDatabase} on the disk. It holds no lock, so a failure
 * counts only if the database still uses that file afterwards.
 *
 * @param listFiles yields {@link IndexDatabase#listFiles}
 */
record DatabaseScrubber(Path directory, Supplier<Map<Path, Long>> listFiles) {
  /** Raises {@link CorruptDataException} for a damaged or missing file. */
  void scrubFiles(ScrubPacer pacer) throws IOException {
    // With a random order, frequent restarts leave no file unchecked.
    List<Map.Entry<Path, Long>> files = new ArrayList<>(listFiles.get().entrySet());
    Collections.shuffle(files);
    for (Map.Entry<Path, Long> file : files) {
      try {
        verifyFile(file.getKey(), file.getValue());
      } catch (CorruptDataException | NoSuchFileException failure) {
        if (listFiles.get().containsKey(file.getKey())) {
          throw failure;
        }
        continue;
      }
      pacer.waitAfterRead(file.getValue());
    }
  }

  private void verifyFile(Path file, long byteCount) throws IOException {
    ReadCheck.requireSize(file, byteCount);
    if (file.toString().endsWith(".sst")) {
      IndexDatabase.verifyTable(file);
    } else {
      ReadCheck.requireSize(directory.resolve("CURRENT"), 1);
      ManifestCheck.requireIntactManifest(directory);
    }
  }
}

package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The shards of generation 0 that a node knows to have run. Nodes pass them on, so that the other
 * shards remember the start of one whose disks are all erased. Thread-safe.
 */
final class StartedShards {
  private final Path file;
  private final BitSet shards;
  private byte[] storedContent;

  StartedShards(Path dataDirectory) throws IOException {
    file = dataDirectory.resolve("started-shards");
    shards = Files.exists(file) ? BitSet.valueOf(Files.readAllBytes(file)) : new BitSet();
    storedContent = shards.toByteArray();
  }

  synchronized List<Integer> listShards() {
    return shards.stream().boxed().toList();
  }

  synchronized void addShards(List<Integer> addedShards) {
    addedShards.forEach(shards::set);
  }

  /** Stores the shards that were added since the last call. One thread calls it. */
  void storeShards() throws IOException {
    byte[] content;
    synchronized (this) {
      content = shards.toByteArray();
    }
    if (!Arrays.equals(content, storedContent)) {
      DurableFiles.replaceFile(file, content);
      storedContent = content;
    }
  }
}

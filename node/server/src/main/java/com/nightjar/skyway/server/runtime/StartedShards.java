package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.storage.DurableFiles;
import com.nightjar.skyway.storage.SmallFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The shards of generation 0 that a node knows to have run. Nodes pass them on, so that the other
 * shards remember the start of one whose disks are all erased. Thread-safe.
 */
final class StartedShards {
  private final Path file;

  /** The shards without a checksum, as release 0.4.0 reads and writes them. */
  private final Path uncheckedFile;

  private final BitSet shards;

  /** Null while the file is missing. */
  private byte @Nullable [] storedContent;

  StartedShards(Path dataDirectory) throws IOException {
    file = dataDirectory.resolve("started-shards.checked");
    uncheckedFile = dataDirectory.resolve("started-shards");
    if (Files.exists(file)) {
      // The peers replace a damaged file.
      storedContent = Objects.requireNonNullElse(SmallFiles.readChecked(file), new byte[0]);
    } else if (Files.exists(uncheckedFile)) {
      storedContent = SmallFiles.readContent(uncheckedFile);
      SmallFiles.writeChecked(file, storedContent);
    }
    shards = storedContent == null ? new BitSet() : BitSet.valueOf(storedContent);
  }

  /** Formats 1 and 2 kept no record, so a shard that has run in them vouches for all. */
  synchronized void addAllUnlessRecorded(int shardCount) {
    if (storedContent == null) {
      shards.set(0, shardCount);
    }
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
      DurableFiles.replaceFile(uncheckedFile, content);
      SmallFiles.writeChecked(file, content);
      storedContent = content;
    }
  }
}

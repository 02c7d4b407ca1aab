package com.nightjar.skyway.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The substitutes of damaged blocks, one file for each. Replicas differ in their evidence, so a
 * substitute may not fit into the block's range of the data file. Thread-safe.
 */
final class RepairedBlocks {
  private final Path directory;

  RepairedBlocks(Path storeDirectory) {
    directory = storeDirectory.resolve("repaired");
  }

  /** Returns null if the substitute is missing or damaged. */
  @Nullable PlanBlock findBlock(BlockDescriptor descriptor) throws IOException {
    return SmallFiles.readChecked(getFile(descriptor)) instanceof byte[] content
        ? new PlanBlock(content, 0, content.length)
        : null;
  }

  /** The substitute is durable on return. */
  synchronized void writeBlock(BlockDescriptor descriptor, PlanBlock block) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(block.getByteCount());
    block.writeTo(content);
    DurableFiles.createDirectory(directory);
    SmallFiles.writeChecked(getFile(descriptor), content.array());
  }

  /** Deletes the substitutes of the blocks whose last position {@code isRemoved} accepts. */
  synchronized void deleteBlocks(LongPredicate isRemoved) throws IOException {
    if (Files.exists(directory)) {
      try (DirectoryStream<Path> files =
          Files.newDirectoryStream(directory, "[0-9a-f]".repeat(16))) {
        for (Path file : files) {
          if (isRemoved.test(HexFormat.fromHexDigitsToLong(file.getFileName().toString()))) {
            Files.delete(file);
          }
        }
      }
    }
  }

  private Path getFile(BlockDescriptor descriptor) {
    return directory.resolve(HexFormat.of().toHexDigits(descriptor.lastPosition()));
  }
}

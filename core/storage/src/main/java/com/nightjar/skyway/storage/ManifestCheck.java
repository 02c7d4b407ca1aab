package com.nightjar.skyway.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Verifies the records of a RocksDB manifest before RocksDB reads them. RocksDB acts on a record's
 * length and type before it compares the checksum: a damaged length silently drops all later
 * records, and a damaged type can hang the open.
 *
 * <p>The file consists of 32 KiB blocks, which no record crosses. A record is a masked CRC32C of
 * its type and payload (4 bytes), the payload's length (2), the type (1) and the payload, all
 * little-endian. See db/log_format.h in RocksDB.
 */
final class ManifestCheck {
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int LENGTH_OFFSET = 4;
  private static final int TYPE_OFFSET = 6;
  private static final int HEADER_BYTES = 7;

  /** A manifest has only whole records, and first, middle and last fragments. */
  private static final int MAX_TYPE = 4;

  private static final int CHECKSUM_MASK_DELTA = 0xa282ead8;

  private ManifestCheck() {}

  /** Raises {@link CorruptDataException} for damage that no interrupted append explains. */
  static void requireIntactManifest(Path databaseDirectory) throws IOException {
    Path currentFile = databaseDirectory.resolve("CURRENT");
    if (Files.notExists(currentFile)) {
      return;
    }
    String name =
        new String(ReadCheck.readUncached(currentFile, 0, BLOCK_BYTES), StandardCharsets.ISO_8859_1)
            .strip();
    if (!name.matches("MANIFEST-[0-9]{1,20}") || Files.notExists(databaseDirectory.resolve(name))) {
      throw new CorruptDataException(currentFile, "it names no existing manifest");
    }
    Path file = databaseDirectory.resolve(name);
    long fileBytes = Files.size(file);
    for (long blockOffset = 0; blockOffset < fileBytes; blockOffset += BLOCK_BYTES) {
      ByteBuffer block =
          ByteBuffer.wrap(ReadCheck.readUncached(file, blockOffset, BLOCK_BYTES))
              .order(ByteOrder.LITTLE_ENDIAN);
      int offset = skipIntactRecords(block);
      boolean isLastBlock = blockOffset + BLOCK_BYTES >= fileBytes;
      if (offset + HEADER_BYTES <= block.limit() && !(isLastBlock && isTornTail(block, offset))) {
        throw new CorruptDataException(
            file, "the record at offset " + (blockOffset + offset) + " is damaged");
      }
    }
  }

  /** Returns the offset that follows the intact records at the start of {@code block}. */
  private static int skipIntactRecords(ByteBuffer block) {
    int offset = 0;
    while (offset + HEADER_BYTES <= block.limit()
        && getEndOffset(block, offset) <= block.limit()
        && block.getInt(offset)
            == maskChecksum(
                DurableFiles.computeChecksum(
                    block,
                    offset + TYPE_OFFSET,
                    getEndOffset(block, offset) - offset - TYPE_OFFSET))) {
      offset = getEndOffset(block, offset);
    }
    return offset;
  }

  /** Returns whether the rest of {@code block} is unwritten space, or the start of a record. */
  private static boolean isTornTail(ByteBuffer block, int offset) {
    int type = block.get(offset + TYPE_OFFSET);
    if (type < 1 || type > MAX_TYPE) {
      return IntStream.range(offset, block.limit()).allMatch(index -> block.get(index) == 0);
    }
    // If the checksum matches a shorter payload, the record is whole and its length is damaged.
    CRC32C checksum = new CRC32C();
    for (int index = offset + TYPE_OFFSET; index < block.limit(); index++) {
      checksum.update(block.get(index));
      if (maskChecksum((int) checksum.getValue()) == block.getInt(offset)) {
        return false;
      }
    }
    return getEndOffset(block, offset) > block.limit()
        && getEndOffset(block, offset) <= BLOCK_BYTES;
  }

  private static int getEndOffset(ByteBuffer block, int offset) {
    return offset + HEADER_BYTES + Short.toUnsignedInt(block.getShort(offset + LENGTH_OFFSET));
  }

  private static int maskChecksum(int checksum) {
    return Integer.rotateRight(checksum, 15) + CHECKSUM_MASK_DELTA;
  }
}

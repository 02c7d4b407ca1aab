package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.DecidedPlan;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * Searches a block file without its descriptors for the plans through {@code position} that {@code
 * store} has. The file is in position order, so one such plan shows that all earlier ones are
 * copied. Damage can only make the search end too early.
 */
record CopiedPlanSearch(Path dataFile, PlanStore store, long position) {
  /** It holds the largest plan, wherever that starts in the first half. */
  private static final int WINDOW_BYTES = 4 << 20;

  /** Bounds the search in a file of another history. */
  private static final int MAX_LOOKUP_COUNT = 1024;

  private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;
  private static final int NOT_FOUND = -1;

  /** Returns the offset of about the last such plan after {@code startOffset}, or else that. */
  long findLastOffset(long startOffset) throws IOException {
    try (FileChannel channel = FileChannel.open(dataFile);
        SparseFile file = new SparseFile(dataFile)) {
      long lowOffset = startOffset;
      long highOffset = channel.size();
      ByteBuffer window = ByteBuffer.allocate(Math.clamp(highOffset - lowOffset, 0, WINDOW_BYTES));
      while (highOffset - lowOffset > LogFrame.BLOCK_BYTES) {
        long middleOffset = (lowOffset + highOffset) / 2;
        long dataOffset = file.findDataOffset(middleOffset);
        int planOffset = dataOffset < 0 ? NOT_FOUND : findPlan(channel, dataOffset, window);
        if (planOffset == NOT_FOUND) {
          highOffset = middleOffset;
        } else {
          lowOffset = dataOffset + planOffset;
        }
      }
      return lowOffset;
    }
  }

  /** Returns the distance from {@code fileOffset} to the next copied plan. */
  private int findPlan(FileChannel channel, long fileOffset, ByteBuffer window) {
    try {
      var _ = DurableFiles.readFully(channel, window.clear(), fileOffset);
    } catch (IOException _) {
      // The bytes before a bad sector remain.
    }
    window.flip();
    int lookupCount = 0;
    for (int offset = 0;
        offset + HEADER_BYTES <= window.limit() && lookupCount < MAX_LOOKUP_COUNT;
        offset++) {
      int length = window.getInt(offset);
      long planPosition = window.getLong(offset + Integer.BYTES);
      if (length > Long.BYTES
          && length <= window.limit() - offset - Integer.BYTES
          && planPosition > 0
          && planPosition <= position) {
        lookupCount++;
        if (store.findPlanAtPosition(planPosition) instanceof DecidedPlan copy
            && startsWith(window.slice(offset + HEADER_BYTES, length - Long.BYTES), copy)) {
          return offset;
        }
      }
    }
    return NOT_FOUND;
  }

  /** The evidence, which follows the verdict, differs between replicas. */
  private static boolean startsWith(ByteBuffer bytes, DecidedPlan copy) {
    BinaryWriter writer = new BinaryWriter(256);
    copy.plan().writeTo(writer);
    copy.verdict().writeTo(writer);
    ByteBuffer expected = ByteBuffer.wrap(writer.toByteArray());
    return bytes.limit() >= expected.limit() && bytes.limit(expected.limit()).equals(expected);
  }
}

package com.nightjar.skyway.storage;

import java.util.ArrayList;
import java.util.List;

/**
 * The large arrays of a {@link PlanBatch}. They live for seconds, so the next batch reuses them:
 * the garbage collector would copy new ones during its pauses.
 */
final class BatchBuffers {
  private static final int MIN_PAGE_BYTES = 2 * PlanBatch.BLOCK_BYTES;

  /** An array of this size fills one 4 MiB region of the heap. */
  private static final int MAX_PAGE_BYTES = (4 << 20) - 32;

  final PlanRows rows = new PlanRows();

  final ReplacementTable replacements = new ReplacementTable();

  final RecordBuffer indexRecords = new RecordBuffer();

  private final List<byte[]> pages = new ArrayList<>(List.of(new byte[MIN_PAGE_BYTES]));
  private int pageIndex;
  private int pageOffset;

  /** Returns a copy of {@code block} in the pages. */
  PlanBlock copyBlock(PlanBlock block) {
    int byteCount = block.getByteCount();
    while (pageOffset + byteCount > pages.get(pageIndex).length) {
      pageOffset = 0;
      if (++pageIndex == pages.size()) {
        int pageBytes = (int) Math.min(4L * pages.getLast().length, MAX_PAGE_BYTES);
        pages.add(new byte[Math.max(pageBytes, byteCount)]);
      }
    }
    pageOffset += byteCount;
    return block.copyTo(pages.get(pageIndex), pageOffset - byteCount);
  }

  /** Forgets the contents, and drops the pages that they did not need. */
  void clearBuffers() {
    pages.subList(Math.min(pageIndex + 2, pages.size()), pages.size()).clear();
    pageIndex = 0;
    pageOffset = 0;
    rows.clearRows();
    indexRecords.clearBuffer();
    replacements.clearTable();
  }
}

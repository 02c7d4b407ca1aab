package com.nightjar.skyway.storage;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/**
 * Checks the segments of an open log on the disk. The node has their records in memory, so damage
 * needs no exit: the writer leaves that segment, which the next truncation then deletes.
 */
record LogScrubber(SegmentWriter writer, StateIdentity identity) {
  void scrubSegments(ScrubPacer pacer) throws IOException {
    for (LogReader.SegmentExtent extent : writer.listExtents()) {
      try {
        scrubSegment(extent, pacer);
      } catch (CorruptDataException | NoSuchFileException damage) {
        if (writer.retireSegment(extent.segment())) {
          LoggerFactory.getLogger(LogScrubber.class)
              .atWarn()
              .addKeyValue("reason", damage.toString())
              .log("replacing a damaged log segment");
        }
      }
    }
  }

  private void scrubSegment(LogReader.SegmentExtent extent, ScrubPacer pacer) throws IOException {
    Path file = extent.segment().file();
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer content = arena.allocate(Files.size(file)).asByteBuffer();
      for (int offset = 0; offset < content.capacity(); offset += ReadCheck.STEP_BYTES) {
        int byteCount = Math.min(ReadCheck.STEP_BYTES, content.capacity() - offset);
        content.put(offset, ReadCheck.readUncached(file, offset, byteCount));
        pacer.waitAfterRead(byteCount);
      }
      LogReader.verifySegment(extent, content, identity);
    }
  }
}

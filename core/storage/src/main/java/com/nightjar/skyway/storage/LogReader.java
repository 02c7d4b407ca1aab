package com.nightjar.skyway.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replays a log directory without changing it.
 *
 * <p>Only one frame is written at a time, so a crash can tear only the last. An invalid frame is
 * therefore the end of the log, unless an intact frame follows it, which proves corruption. So does
 * a sector of zeros after it, which no write produces.
 */
public final class LogReader {
  private static final int SECTOR_BYTES = 512;
  private static final ByteBuffer ZERO_SECTOR = ByteBuffer.allocate(SECTOR_BYTES);

  /** What follows the last intact frame of a segment. */
  enum Ending {
    UNWRITTEN,
    /** A torn write, or a durable frame that was damaged later. */
    INVALID_FRAME,
    /** Neither a frame of this segment, nor what the file had there before. */
    UNKNOWN_CONTENT,
    /** Unwritten space or erased frames, in a segment before version 3. */
    ZEROS
  }

  /**
   * The frames of a segment end at {@code endOffset}, and its records before {@code endSequence}.
   */
  record SegmentExtent(LogSegment segment, int endOffset, long endSequence, Ending ending) {
    boolean isEmpty() {
      return endOffset == LogFrame.BLOCK_BYTES;
    }
  }

  private final StateIdentity identity;
  private final LogReplayer replayer;
  private final List<SegmentExtent> extents = new ArrayList<>();
  private long nextSequence = 1;

  private LogReader(StateIdentity identity, LogReplayer replayer) {
    this.identity = identity;
    this.replayer = replayer;
  }

  /**
   * Replays all records. Returns null if the files prove that no durable record followed them, and
   * otherwise the reason for doubt, which a crash can leave too.
   */
  static @Nullable String replayAndCheckEnd(
      Path directory, StateIdentity identity, LogReplayer replayer) throws IOException {
    List<SegmentExtent> extents = readSegments(directory, identity, replayer);
    for (SegmentExtent extent : extents.reversed()) {
      String reason =
          switch (extent.ending()) {
            case ZEROS -> "it has zeros, which releases up to 0.3.0 also leave in unwritten space";
            case INVALID_FRAME -> "it has an invalid last frame";
            case UNKNOWN_CONTENT -> "it has unknown content, which may have replaced frames";
            // The writer keeps an empty segment prepared.
            case UNWRITTEN ->
                extent.equals(extents.getLast()) && !extent.isEmpty()
                    ? "the following segment is missing"
                    : null;
          };
      if (reason != null) {
        return "%s may lack records from offset %d: %s"
            .formatted(extent.segment().file(), extent.endOffset(), reason);
      }
      if (!extent.isEmpty()) {
        break;
      }
    }
    return null;
  }

  /** Replays all records. Raises {@link CorruptDataException}, possibly after some of them. */
  public static void replayLog(Path directory, StateIdentity identity, LogReplayer replayer)
      throws IOException {
    readSegments(directory, identity, replayer);
  }

  /** Replays all records, and returns the segments in order. Only the last ones may be empty. */
  static List<SegmentExtent> readSegments(
      Path directory, StateIdentity identity, LogReplayer replayer) throws IOException {
    LogReader reader = new LogReader(identity, replayer);
    for (Path file : LogSegment.listFiles(directory, LogSegment.SUFFIX)) {
      if (!LogSegment.isStrayFile(file)) {
        reader.readSegment(file);
      }
    }
    return reader.extents;
  }

  /**
   * Raises {@link CorruptDataException} unless {@code content} has the frames of {@code extent}.
   * Later frames may be incomplete.
   */
  static void verifySegment(SegmentExtent extent, ByteBuffer content, StateIdentity identity)
      throws IOException {
    LogSegment segment = LogSegment.decodeHeader(extent.segment().file(), content, identity);
    for (int offset = LogFrame.BLOCK_BYTES; offset < extent.endOffset(); ) {
      ByteBuffer frame = LogFrame.findFrame(content, offset, segment);
      if (frame == null) {
        throw new CorruptDataException(segment.file(), "invalid frame at offset " + offset);
      }
      offset += LogFrame.roundUpToBlock(frame.limit());
    }
    checkUnwrittenSpace(segment, content, extent.endOffset());
  }

  private void readSegment(Path file) throws IOException {
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
    LogSegment segment = LogSegment.decodeHeader(file, content, identity);
    if (!extents.isEmpty() && extents.getLast().segment().number() + 1 != segment.number()) {
      throw new CorruptDataException(file, "the preceding segment is missing");
    }
    int endOffset = LogFrame.BLOCK_BYTES;
    for (int offset = endOffset; offset < content.limit(); ) {
      ByteBuffer frame = LogFrame.findFrame(content, offset, segment);
      if (frame == null) {
        offset += LogFrame.BLOCK_BYTES;
        continue;
      }
      if (offset != endOffset) {
        throw new CorruptDataException(file, "invalid frame at offset " + endOffset);
      }
      checkContinuity(file, offset, LogFrame.getFirstSequence(frame));
      nextSequence = LogFrame.replayFrame(frame, replayer);
      offset += LogFrame.roundUpToBlock(frame.limit());
      endOffset = offset;
    }
    checkUnwrittenSpace(segment, content, endOffset);
    extents.add(
        new SegmentExtent(
            segment, endOffset, nextSequence, classifyEnding(segment, content, endOffset)));
  }

  private static Ending classifyEnding(LogSegment segment, ByteBuffer content, int endOffset) {
    if (LogFrame.hasHeader(content, endOffset, segment)) {
      return Ending.INVALID_FRAME;
    }
    if (isZeroSector(content, endOffset)) {
      return Ending.ZEROS;
    }
    return content.limit() - endOffset < LogFrame.BLOCK_BYTES
            || SegmentPool.hasFiller(content, endOffset)
            || LogFrame.hasRecordedPrefix(content, endOffset, segment)
            || LogFrame.hasOldFrame(content, endOffset, segment)
        ? Ending.UNWRITTEN
        : Ending.UNKNOWN_CONTENT;
  }

  private static void checkUnwrittenSpace(LogSegment segment, ByteBuffer content, int endOffset) {
    if (content.limit() < segment.filledBytes()) {
      throw new CorruptDataException(
          segment.file(),
          "it has %d bytes, expected at least %d"
              .formatted(content.limit(), segment.filledBytes()));
    }
    for (int offset = endOffset; offset < segment.filledBytes(); offset += SECTOR_BYTES) {
      if (isZeroSector(content, offset)) {
        throw new CorruptDataException(
            segment.file(), "zeros have replaced its content at offset " + offset);
      }
    }
  }

  private static boolean isZeroSector(ByteBuffer content, int offset) {
    return offset + SECTOR_BYTES <= content.limit()
        && content.slice(offset, SECTOR_BYTES).equals(ZERO_SECTOR);
  }

  private void checkContinuity(Path file, int offset, long firstSequence) {
    boolean isFirstFrame = extents.isEmpty() && offset == LogFrame.BLOCK_BYTES;
    if (!isFirstFrame && firstSequence != nextSequence) {
      throw new CorruptDataException(
          file,
          "the frame at offset %d starts at sequence %d, expected %d"
              .formatted(offset, firstSequence, nextSequence));
    }
  }
}

package com.nightjar.skyway.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/**
 * Writes frames to successive segments. After construction, only the log thread uses it, except
 * where a method says otherwise.
 */
final class SegmentWriter implements Closeable {
  private final int segmentBytes;
  private final SegmentPool pool;
  private final Deque<LogReader.SegmentExtent> fullSegments = new ConcurrentLinkedDeque<>();
  private final Set<LogSegment> damagedSegments = ConcurrentHashMap.newKeySet();
  private LogSegment segment;
  private FileChannel channel;
  private volatile Future<LogSegment> nextSegment;
  private volatile LogReader.SegmentExtent currentExtent;
  private int endOffset = LogFrame.BLOCK_BYTES;
  private long nextSequence = 1;

  /** Replays the log in {@code directory}, and continues after its last intact frame. */
  SegmentWriter(
      Path directory,
      StateIdentity identity,
      int segmentBytes,
      LogReplayer replayer,
      Consumer<IOException> failureHandler)
      throws IOException {
    DurableFiles.createDirectory(directory);
    fullSegments.addAll(LogReader.readSegments(directory, identity, replayer));
    this.segmentBytes = segmentBytes;
    this.pool = new SegmentPool(directory, identity, segmentBytes, failureHandler);
    try {
      // An empty segment may hold a torn frame; recycling gives it a new salt.
      while (!fullSegments.isEmpty() && fullSegments.getLast().isEmpty()) {
        pool.releaseSegment(fullSegments.removeLast().segment(), /* isDamaged= */ false);
      }
      if (fullSegments.isEmpty()) {
        segment = BackgroundWorker.awaitResult(pool.prepareSegment(1));
      } else {
        LogReader.SegmentExtent last = fullSegments.removeLast();
        segment = last.segment();
        endOffset = last.endOffset();
        nextSequence = last.endSequence();
      }
      channel = LogSegment.openForWriting(segment.file(), StandardOpenOption.DSYNC);
      // A killed process may have left a replayed frame or a rename in a volatile cache.
      channel.force(false);
      DurableFiles.syncPath(directory);
      nextSegment = pool.prepareSegment(segment.number() + 1);
      currentExtent = createExtent();
    } catch (IOException exception) {
      pool.close();
      throw exception;
    }
  }

  long getNextSequence() {
    return nextSequence;
  }

  /** Writes {@code frame} durably. A frame larger than a segment extends the file. */
  void writeFrame(LogFrame frame) throws IOException {
    if (!damagedSegments.isEmpty()
        && nextSegment.state() == Future.State.SUCCESS
        && damagedSegments.remove(nextSegment.resultNow())) {
      nextSegment = pool.prepareSegment(segment.number() + 1);
    }

    boolean isRetired = damagedSegments.contains(segment);
    if (endOffset > LogFrame.BLOCK_BYTES
        && (isRetired || endOffset + frame.getPaddedBytes() > segmentBytes)) {
      startNextSegment();
    }
    ByteBuffer content = frame.encodeFrame(segment, nextSequence, endOffset);
    segment.prefixes().recordContent(content, endOffset);
    DurableFiles.writeFully(channel, content, endOffset);
    endOffset += frame.getPaddedBytes();
    nextSequence += frame.getRecordCount();
    currentExtent = createExtent();
  }

  /**
   * Returns the segments with their durable frames, and the prepared one. Any thread may call it.
   */
  List<LogReader.SegmentExtent> listExtents() {
    List<LogReader.SegmentExtent> extents = new ArrayList<>(List.of(currentExtent));
    Future<LogSegment> prepared = nextSegment;
    if (prepared.state() == Future.State.SUCCESS) {
      extents.add(
          new LogReader.SegmentExtent(
              prepared.resultNow(), LogFrame.BLOCK_BYTES, 0, LogReader.Ending.UNWRITTEN));
    }
    extents.addAll(fullSegments);
    return extents;
  }

  /**
   * Ends the writes to {@code damaged}, and prevents its reuse. Returns false if it has left the
   * log or is already retired. Any thread may call it.
   */
  boolean retireSegment(LogSegment damaged) {
    List<LogSegment> segments =
        listExtents().stream().map(LogReader.SegmentExtent::segment).toList();
    damagedSegments.retainAll(segments);
    return segments.contains(damaged) && damagedSegments.add(damaged);
  }

  /** Releases the full segments whose records are all below {@code sequence}. */
  void truncateBefore(long sequence) {
    while (!fullSegments.isEmpty() && fullSegments.getFirst().endSequence() <= sequence) {
      LogSegment released = fullSegments.removeFirst().segment();
      pool.releaseSegment(released, damagedSegments.remove(released));
    }
  }

  @Override
  public void close() throws IOException {
    pool.close();
    channel.close();
  }

  private LogReader.SegmentExtent createExtent() {
    return new LogReader.SegmentExtent(
        segment, endOffset, nextSequence, LogReader.Ending.UNWRITTEN);
  }

  private void startNextSegment() throws IOException {
    fullSegments.add(createExtent());
    channel.close();
    segment = BackgroundWorker.awaitResult(nextSegment);
    channel = LogSegment.openForWriting(segment.file(), StandardOpenOption.DSYNC);
    endOffset = LogFrame.BLOCK_BYTES;
    nextSegment = pool.prepareSegment(segment.number() + 1);
  }
}

package com.nightjar.skyway.storage;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * A log of opaque records with consecutive sequence numbers from 1. One thread appends to a buffer;
 * the log thread writes all buffered records as one frame. A crash keeps a prefix of the records
 * that includes every one reported to {@link LogListener#onSynced}.
 */
public final class WriteAheadLog implements Closeable {
  /** At this many buffered bytes, {@link #appendRecord} waits for the disk. */
  public static final int MAX_BUFFERED_BYTES = 64 << 20;

  static final int SEGMENT_BYTES = 16 << 20;

  /** At this many buffered bytes, a write starts without {@link #requestSync}. */
  private static final int AUTOMATIC_SYNC_BYTES = 1 << 20;

  private final LogListener listener;
  private final SegmentWriter writer;
  private final LogScrubber scrubber;
  private final Thread logThread;
  private volatile long truncationSequence;
  private volatile boolean isWriting;
  private volatile LogStatistics statistics = new LogStatistics(0, 0, 0);

  // The lock guards the fields below it, and is never held during I/O.
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition workAvailable = lock.newCondition();
  private final Condition spaceAvailable = lock.newCondition();
  private LogFrame openFrame = new LogFrame();
  private long nextSequence;
  private boolean isSyncRequested;
  private boolean isClosed;
  private @Nullable IOException failure;

  WriteAheadLog(
      Path directory,
      StateIdentity identity,
      int segmentBytes,
      LogReplayer replayer,
      LogListener listener)
      throws IOException {
    this.listener = listener;
    this.writer =
        new SegmentWriter(directory, identity, segmentBytes, replayer, this::recordFailure);
    this.scrubber = new LogScrubber(writer, identity);
    this.nextSequence = writer.getNextSequence();
    this.logThread = Thread.ofPlatform().name("log").daemon().start(this::runLogThread);
  }

  /**
   * Opens or creates a log, and replays its records, all of which are durable on return. Raises
   * {@link CorruptDataException}, possibly after replaying some records.
   */
  public static WriteAheadLog open(
      Path directory, StateIdentity identity, LogReplayer replayer, LogListener listener)
      throws IOException {
    return new WriteAheadLog(directory, identity, SEGMENT_BYTES, replayer, listener);
  }

  /**
   * Copies the remaining bytes of {@code record} and returns its sequence number. After a failure
   * the record is dropped, and never reported durable.
   */
  public long appendRecord(ByteBuffer record) {
    if (record.remaining() > MAX_BUFFERED_BYTES) {
      throw new IllegalArgumentException(
          "record has %d bytes, limit is %d".formatted(record.remaining(), MAX_BUFFERED_BYTES));
    }
    lock.lock();
    try {
      if (isClosed) {
        throw new IllegalStateException("the log is closed");
      }
      while (failure == null && openFrame.getRecordBytes() >= MAX_BUFFERED_BYTES) {
        spaceAvailable.awaitUninterruptibly();
      }
      if (failure == null) {
        openFrame.addRecord(record);
        if (openFrame.getRecordBytes() >= AUTOMATIC_SYNC_BYTES) {
          requestSync();
        }
      }
      return nextSequence++;
    } finally {
      lock.unlock();
    }
  }

  /**
   * Starts writing the buffered records, if any, as soon as the current write has completed.
   * Returns the sequence number of the last record.
   */
  public long requestSync() {
    lock.lock();
    try {
      if (openFrame.getRecordCount() > 0) {
        isSyncRequested = true;
        workAvailable.signal();
      }
      return nextSequence - 1;
    } finally {
      lock.unlock();
    }
  }

  /**
   * Allows the log to drop, after its next write, a prefix of the records below {@code sequence}.
   */
  public void truncateBefore(long sequence) {
    truncationSequence = sequence;
  }

  /** Returns the size of the records whose write has not started. */
  public int getBufferedByteCount() {
    lock.lock();
    try {
      return openFrame.getRecordBytes();
    } finally {
      lock.unlock();
    }
  }

  /** Returns whether the log thread waits for the disk. Any thread may call it. */
  public boolean isWriting() {
    return isWriting;
  }

  /** Returns the totals. Any thread may call it. */
  public LogStatistics getStatistics() {
    return statistics;
  }

  /** See {@link LogScrubber}. One other thread may call it. */
  public void scrubSegments(ScrubPacer pacer) throws IOException {
    scrubber.scrubSegments(pacer);
  }

  /** Writes the buffered records and stops the log's threads. */
  @Override
  public void close() throws IOException {
    lock.lock();
    try {
      requestSync();
      isClosed = true;
      workAvailable.signal();
    } finally {
      lock.unlock();
    }
    try {
      logThread.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while closing the log");
    }
    writer.close();
  }

  private void runLogThread() {
    try {
      for (LogFrame frame = exchangeFrame(new LogFrame());
          frame != null;
          frame = exchangeFrame(frame)) {
        long startNanos = System.nanoTime();
        isWriting = true;
        writer.writeFrame(frame);
        isWriting = false;
        LogStatistics previous = statistics;
        statistics =
            new LogStatistics(
                previous.syncCount() + 1,
                previous.writtenByteCount() + frame.getPaddedBytes(),
                previous.syncNanos() + System.nanoTime() - startNanos);
        listener.onSynced(writer.getNextSequence() - 1);
        writer.truncateBefore(truncationSequence);
        frame.clear();
      }
    } catch (Throwable cause) {
      IOException exception = BackgroundWorker.convertFailure(cause);
      recordFailure(exception);
      listener.onFailure(exception);
    }
  }

  /** Waits for a sync request and returns the frame to write, or null once the log is closed. */
  private @Nullable LogFrame exchangeFrame(LogFrame emptyFrame) throws IOException {
    lock.lock();
    try {
      while (!isSyncRequested && !isClosed && failure == null) {
        workAvailable.awaitUninterruptibly();
      }
      if (failure != null) {
        throw failure;
      }
      if (!isSyncRequested) {
        return null;
      }
      LogFrame frame = openFrame;
      openFrame = emptyFrame;
      isSyncRequested = false;
      spaceAvailable.signalAll();
      return frame;
    } finally {
      lock.unlock();
    }
  }

  private void recordFailure(IOException exception) {
    lock.lock();
    try {
      failure = exception;
      workAvailable.signal();
      spaceAvailable.signalAll();
    } finally {
      lock.unlock();
    }
  }
}

package com.nightjar.skyway.replication;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * This member's copy of one stream: its log, promise, commit index and watermark.
 *
 * <p>The log changes by one rule, whoever sends the entries: it moves toward a log whose tail has
 * the same or a higher ballot, and is truncated only where the two conflict.
 */
final class StreamReplica {
  private record EntryId(long index, long ballot) {}

  final int stream;
  final StreamLog log;

  private final ListenerQueue events;
  private final ReorderBuffer reorderBuffer = new ReorderBuffer();

  /** Entries that were seen and then truncated. Another log may still hold and commit them. */
  private final Map<EntryId, LogEntry> truncatedEntries = new LinkedHashMap<>();

  private long promisedBallot;
  private long commitIndex;
  private long committedBallot;
  private long committedMaxPosition;
  private long committedHorizon;
  private long watermark;
  private long uncommittedBytes;
  private FenceState fences = FenceState.NONE;

  private StreamReport durableReport = StreamReport.EMPTY;
  private long loggedIndex;
  private boolean hasUnloggedReset;

  StreamReplica(int stream, ListenerQueue events, ChunkPool pool) {
    log = new StreamLog(pool);
    this.stream = stream;
    this.events = events;
  }

  long getPromisedBallot() {
    return promisedBallot;
  }

  /** Returns the leader or candidate of the promised ballot, and the owner before any ballot. */
  int getLeader() {
    return promisedBallot == 0 ? stream : Ballots.getLeader(promisedBallot);
  }

  long getCommitIndex() {
    return commitIndex;
  }

  long getCommittedBallot() {
    return committedBallot;
  }

  /** Returns the highest known committed horizon or seal of the committed ballot, or 0. */
  long getCommittedHorizon() {
    return committedHorizon;
  }

  long getWatermark() {
    return watermark;
  }

  FenceState getFences() {
    return fences;
  }

  void setFences(FenceState state) {
    fences = state.isEmpty() ? FenceState.NONE : state;
  }

  /** Returns whether the promised ballot commits nothing more, so that only an election helps. */
  boolean isLimited() {
    return promisedBallot != 0 && fences.limit().ballot() == promisedBallot;
  }

  /** Returns whether received segments wait for earlier entries. */
  boolean hasGap() {
    return !reorderBuffer.isEmpty();
  }

  long getUncommittedBytes() {
    return uncommittedBytes;
  }

  /** Returns the highest position of any entry or horizon that the log holds or has held. */
  long findMaxPosition() {
    // Until the replay is finished, the base can be ahead of commitIndex.
    long maxPosition = Math.max(committedMaxPosition, log.getBase().maxPosition());
    for (long index = Math.max(commitIndex, log.getBase().index()) + 1;
        index <= log.getLastIndex();
        index++) {
      maxPosition = Math.max(maxPosition, log.getEntry(index).position);
    }
    return maxPosition;
  }

  /** Returns the promise and tail that are on disk. Only these may count in a quorum. */
  StreamReport getDurableReport() {
    return durableReport;
  }

  void setDurableReport(StreamReport report) {
    durableReport = report;
  }

  /** Returns the durable report with the latest commit index that applies to its tail. */
  StreamReport createReport() {
    LogTail tail = durableReport.tail();
    long reportedIndex = Math.min(commitIndex, tail.index());
    if (reportedIndex > durableReport.commitIndex()
        && log.containsEntry(tail.index(), tail.ballot())) {
      durableReport =
          new StreamReport(
              durableReport.promisedBallot(), tail, reportedIndex, durableReport.fences());
    }
    return durableReport;
  }

  /** Returns the index through which the write-ahead log has been given the current log. */
  long getLoggedIndex() {
    return loggedIndex;
  }

  boolean hasUnloggedReset() {
    return hasUnloggedReset;
  }

  void markLoggedThrough(long index) {
    loggedIndex = index;
    hasUnloggedReset = false;
  }

  void raisePromise(long ballot) {
    promisedBallot = Math.max(promisedBallot, ballot);
  }

  void raiseWatermark(long position) {
    if (position > watermark) {
      watermark = position;
      events.addWatermark(stream, position);
    }
  }

  /** Reports the replayed log to the listener. */
  void finishReplay(long replayedCommitIndex, boolean isReset) {
    adoptBase();
    hasUnloggedReset = isReset;
    events.requireStoredPosition(log.getBase().maxPayloadPosition());
    for (long index = commitIndex + 1; index <= log.getLastIndex(); index++) {
      LogEntry entry = log.getEntry(index);
      uncommittedBytes += entry.getByteCount();
      if (entry.kind == EntryKind.PAYLOAD) {
        events.addSeen(stream, entry);
      }
      commitThrough(Math.min(index, replayedCommitIndex));
    }
  }

  /** Appends an entry without reporting it to the listener. */
  void appendEntry(LogEntry entry) {
    log.appendEntry(entry);
    uncommittedBytes += entry.getByteCount();
  }

  /** Returns the entries after {@code previousIndex}, with the watermark if it holds for them. */
  Segment createSegment(long previousIndex, int maxBytes) {
    List<LogEntry> entries = log.copyEntriesAfter(previousIndex, maxBytes);
    // The watermark may rest on a truncated entry, which the recipient would never see.
    boolean isComplete =
        previousIndex + entries.size() == log.getLastIndex() && truncatedEntries.isEmpty();
    return new Segment(
        stream,
        log.getLastBallot(),
        commitIndex,
        previousIndex,
        log.getBallot(previousIndex),
        isComplete ? watermark : 0,
        entries);
  }

  void acceptSegment(Segment segment) {
    raisePromise(segment.sourceBallot());
    if (segment.previousIndex() > log.getLastIndex()) {
      reorderBuffer.addSegment(segment);
      return;
    }
    for (Segment next = segment;
        next != null;
        next = reorderBuffer.pollSegment(log.getLastIndex())) {
      mergeSegment(next);
    }
  }

  /** Replaces a log that lacks {@code base}. The plan store must cover the base's payloads. */
  void installBase(LogBase base) {
    raisePromise(base.ballot());
    truncateAfter(commitIndex);
    log.resetLog(base);
    adoptBase();
    hasUnloggedReset = true;
    discardContradictedEntries();
  }

  void commitThrough(long index) {
    if (index <= commitIndex) {
      return;
    }
    while (commitIndex < index) {
      commitEntry(log.getEntry(++commitIndex));
    }
    log.releaseObjectsThrough(commitIndex);
    discardContradictedEntries();
  }

  private void commitEntry(LogEntry entry) {
    if (entry.isSuppressed) {
      throw new IllegalStateException(
          "stream " + stream + " committed position " + entry.position + " after it was closed");
    }
    uncommittedBytes -= entry.getByteCount();
    if (entry.ballot != committedBallot) {
      // This ballot and all later ones stamp above everything that this ballot inherited.
      committedBallot = entry.ballot;
      committedHorizon = 0;
      raiseWatermark(committedMaxPosition);
    }
    committedMaxPosition = Math.max(committedMaxPosition, entry.position);
    if (entry.kind == EntryKind.PAYLOAD) {
      events.addCommitted(stream, entry);
    } else {
      committedHorizon = Math.max(committedHorizon, entry.position);
      raiseWatermark(entry.getWatermark());
    }
  }

  private void adoptBase() {
    LogBase base = log.getBase();
    commitIndex = base.index();
    committedBallot = base.ballot();
    committedHorizon = 0;
    committedMaxPosition = Math.max(committedMaxPosition, base.maxPosition());
    loggedIndex = log.getLastIndex();
  }

  private void mergeSegment(Segment segment) {
    if (segment.sourceBallot() < log.getLastBallot()) {
      return;
    }
    long baseIndex = log.getBase().index();
    long index = segment.previousIndex();
    if (index >= baseIndex && log.getBallot(index) != segment.previousBallot()) {
      checkCommittedConflict(segment, index);
      return;
    }
    for (LogEntry entry : segment.entries()) {
      index++;
      if (index <= log.getLastIndex()) {
        if (index < baseIndex || log.getBallot(index) == entry.ballot) {
          continue;
        }
        if (index <= commitIndex) {
          checkCommittedConflict(segment, index);
          return;
        }
        truncateAfter(index - 1);
      }
      appendReceivedEntry(index, entry);
    }
    commitThrough(Math.min(index, segment.commitIndex()));
    raiseWatermark(segment.watermark());
  }

  private void appendReceivedEntry(long index, LogEntry entry) {
    LogEntry seenEntry =
        truncatedEntries.isEmpty()
            ? null
            : truncatedEntries.remove(new EntryId(index, entry.ballot));
    appendEntry(seenEntry == null ? entry : seenEntry);
    if (seenEntry == null && entry.kind == EntryKind.PAYLOAD) {
      // An owner that resumes may append below the position at which a fence closed its stream.
      entry.isSuppressed = entry.position <= watermark;
      if (!entry.isSuppressed) {
        events.addSeen(stream, entry);
      }
    }
  }

  void truncateAfter(long lastKeptIndex) {
    if (lastKeptIndex < commitIndex) {
      throw new IllegalStateException(
          "lastKeptIndex is "
              + lastKeptIndex
              + ", below commit index "
              + commitIndex
              + " of stream "
              + stream);
    }
    for (long index = lastKeptIndex + 1; index <= log.getLastIndex(); index++) {
      LogEntry entry = log.getEntry(index);
      uncommittedBytes -= entry.getByteCount();
      if (entry.kind == EntryKind.PAYLOAD) {
        truncatedEntries.put(new EntryId(index, entry.ballot), entry);
      }
    }
    log.truncateAfter(lastKeptIndex);
    loggedIndex = Math.min(loggedIndex, lastKeptIndex);
  }

  /** Discards the truncated entries whose index is taken or whose ballot has been overtaken. */
  private void discardContradictedEntries() {
    if (truncatedEntries.isEmpty()) {
      return;
    }
    Iterator<Map.Entry<EntryId, LogEntry>> iterator = truncatedEntries.entrySet().iterator();
    while (iterator.hasNext()) {
      Map.Entry<EntryId, LogEntry> truncated = iterator.next();
      EntryId id = truncated.getKey();
      if (id.index() <= commitIndex || id.ballot() < committedBallot) {
        events.addDiscarded(stream, truncated.getValue());
        iterator.remove();
      }
    }
  }

  private void checkCommittedConflict(Segment segment, long index) {
    if (index <= commitIndex && index <= segment.commitIndex()) {
      throw new IllegalStateException(
          "stream "
              + stream
              + " has different committed entries at index "
              + index
              + " here and on a peer; stop all nodes and run `skyway salvage`. Erase no node's"
              + " data, which may be the last copy of acknowledged plans");
    }
  }
}

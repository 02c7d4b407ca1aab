package com.nightjar.skyway.replication;

/** How far one stream has been pushed to one peer, by its leader or by a relay. */
final class PushCursor {
  /** A peer that starts further behind fetches the rest on the bulk connection. */
  private static final long MAX_BACKLOG_ENTRIES = 2_048;

  /** A horizon or a seal is sent whatever the limit, so that a full link stops no idle stream. */
  private static final int MAX_EXEMPT_BYTES = 2 * LogEntry.OVERHEAD_BYTES;

  private boolean isActive;
  private long sentIndex;
  private long sentBallot;
  private long sentWatermark;

  void stopPushing() {
    isActive = false;
  }

  /** Returns whether the peer needs a segment before the next heartbeat. */
  boolean hasUpdate(StreamReplica stream, boolean isRelay) {
    return !isActive
        || sentIndex != stream.log.getLastIndex()
        || (isRelay && sentWatermark != stream.getWatermark());
  }

  long getUnsentBytes(StreamLog log) {
    return isActive && sentIndex >= log.getBase().index() && sentIndex <= log.getLastIndex()
        ? log.getPackedEntries().getByteCountAfter(sentIndex)
        : 0;
  }

  Segment createNextSegment(StreamReplica stream, PeerLink link, int maxBytes, long nowMicros) {
    StreamReport peerReport = link.getStreamReport(stream.stream);
    StreamLog log = stream.log;
    if (!isActive || !log.containsEntry(sentIndex, sentBallot)) {
      long commonIndex = log.findCommonIndex(peerReport.tail());
      sentIndex = commonIndex >= 0 ? commonIndex : stream.getCommitIndex();
      if (log.getLastIndex() - sentIndex > MAX_BACKLOG_ENTRIES) {
        sentIndex = log.getLastIndex();
      }
      isActive = true;
    }
    if (peerReport.tail().index() > sentIndex) {
      sentIndex = Math.max(sentIndex, log.findCommonIndex(peerReport.tail()));
    }
    Segment segment =
        stream.createSegment(
            sentIndex, getUnsentBytes(log) <= MAX_EXEMPT_BYTES ? MAX_EXEMPT_BYTES : maxBytes);
    int readyBytes = link.payloadSender.countBytesBeforeTransfer(segment, nowMicros);
    if (readyBytes >= 0) {
      segment = stream.createSegment(sentIndex, readyBytes);
    }
    sentIndex = segment.getLastIndex();
    sentBallot = log.getBallot(sentIndex);
    sentWatermark = stream.getWatermark();
    return segment;
  }
}

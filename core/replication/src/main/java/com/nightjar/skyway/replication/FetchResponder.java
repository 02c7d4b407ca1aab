package com.nightjar.skyway.replication;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Answers fetch requests. A peer that rejoins asks for every stream at once, and with a bare
 * majority any stall of this member delays every commit. So a large response goes out in chunks,
 * one in each flush that is on schedule. See journal/failure-latency.md.
 */
final class FetchResponder {
  /** A response of one chunk is sent at once, because a commit may need it. */
  static final int CHUNK_BYTES = 256 << 10;

  /** One response is in flight for each stream, so this must exceed a round trip of new entries. */
  private static final int MAX_CHUNK_COUNT = 8;

  /** A larger response would delay the watermarks on the live connection. */
  private static final int MAX_LIVE_RESPONSE_BYTES = 32 << 10;

  /** A member whose flushes are late still sends a chunk in one of this many. */
  private static final int MAX_SKIPPED_FLUSH_COUNT = 4;

  private record Key(int peer, int stream) {}

  /** The rest of a response. The request includes the chunks that were sent. */
  private record Response(FetchRequest request, int remainingChunkCount) {}

  private final ReplicationEnvironment environment;
  private final MemberState member;
  private final PeerGroup peers;
  private final List<StreamReplica> streams;
  private final FrameFactory frames;
  private final FrameCodec codec;
  private final SequencedMap<Key, Response> responses = new LinkedHashMap<>();
  private long flushedAtMicros;
  private int skippedFlushCount;

  FetchResponder(
      ReplicationEnvironment environment,
      MemberState member,
      PeerGroup peers,
      List<StreamReplica> streams,
      FrameFactory frames) {
    this.environment = environment;
    this.member = member;
    this.peers = peers;
    this.streams = streams;
    this.frames = frames;
    this.codec = new FrameCodec(member.memberCount);
  }

  /** Answers or queues a request. It supersedes the peer's earlier one for the same stream. */
  void addRequest(int peer, FetchRequest request) {
    Key key = new Key(peer, request.stream());
    LinkBacklog backlog = peers.getLink(peer).backlog;
    backlog.recordFetch();
    if (backlog.isNarrow(CHUNK_BYTES)) {
      // The bulk connection may share the bottleneck. The peer repeats an unanswered request.
      responses.remove(key);
      int maxBytes = Math.min(backlog.getFetchBytes(), CHUNK_BYTES);
      if (maxBytes > 0) {
        sendLiveFrame(
            peer, codec.encodeFrame(createChunk(peer, new Response(request, 1), maxBytes)));
      }
      return;
    }
    StreamLog log = streams.get(request.stream()).log;
    long previousIndex = Math.max(findCommonIndex(log, request), log.getBase().index());
    if (log.getPackedEntries().getByteCountAfter(previousIndex) > CHUNK_BYTES) {
      responses.put(key, new Response(request, MAX_CHUNK_COUNT));
      return;
    }
    responses.remove(key);
    ByteBuffer encoded =
        codec.encodeFrame(createChunk(peer, new Response(request, 1), CHUNK_BYTES));
    if (encoded.remaining() > MAX_LIVE_RESPONSE_BYTES) {
      environment.sendBulkFrame(peer, encoded);
    } else {
      sendLiveFrame(peer, encoded);
    }
  }

  private void sendLiveFrame(int peer, ByteBuffer encoded) {
    peers.getLink(peer).backlog.recordMessage(encoded.remaining());
    environment.sendFrame(peer, encoded);
  }

  /** Called at each flush. */
  void sendNextChunk(long nowMicros) {
    boolean isFlushLate =
        nowMicros - flushedAtMicros > member.flushIntervalMicros + member.pollIntervalMicros;
    flushedAtMicros = nowMicros;
    if (responses.isEmpty() || (isFlushLate && ++skippedFlushCount < MAX_SKIPPED_FLUSH_COUNT)) {
      return;
    }
    skippedFlushCount = 0;
    Key key = responses.firstEntry().getKey();
    Response response = responses.pollFirstEntry().getValue();
    Frame chunk = createChunk(key.peer(), response, CHUNK_BYTES);
    environment.sendBulkFrame(key.peer(), codec.encodeFrame(chunk));
    if (!chunk.isFetchResponse()) {
      Segment segment = chunk.segments().getFirst();
      LogTail sentTail = new LogTail(segment.entries().getLast().ballot, segment.getLastIndex());
      FetchRequest rest =
          new FetchRequest(key.stream(), response.request().commitIndex(), List.of(sentTail));
      responses.putFirst(key, new Response(rest, response.remainingChunkCount() - 1));
    }
  }

  /**
   * Returns the entries after the part that both logs share, or after an offered base. Only the
   * last chunk is marked as a response, so that the peer then sends its next request.
   */
  private Frame createChunk(int peer, Response response, int maxBytes) {
    StreamReplica stream = streams.get(response.request().stream());
    long storedPosition = peers.getLink(peer).getReport().releasedPosition();
    long commonIndex = findCommonIndex(stream.log, response.request());
    long previousIndex = findStoredIndex(stream, commonIndex, storedPosition);
    if (commonIndex < previousIndex
        && stream.log.createBase(previousIndex).maxPayloadPosition() > storedPosition) {
      // That base would also replace earlier payloads, which the peer's store does not cover.
      previousIndex = Math.max(commonIndex, stream.log.getBase().index());
    }
    List<BaseOffer> offers =
        commonIndex < previousIndex
            ? List.of(new BaseOffer(stream.stream, stream.log.createBase(previousIndex)))
            : List.of();
    // The base moves on within a round trip, so the entries after it must come with the offer,
    // unless the peer needs a snapshot before it can install that base.
    boolean needsSnapshot =
        !offers.isEmpty() && stream.log.getBase().maxPayloadPosition() > storedPosition;
    Segment segment = stream.createSegment(previousIndex, needsSnapshot ? 0 : maxBytes);
    boolean isLast =
        needsSnapshot
            || response.remainingChunkCount() == 1
            || segment.getLastIndex() == stream.log.getLastIndex();
    return frames.createFrame(
        peers.getLink(peer),
        frames.createSharedFields(),
        /* gapMicros= */ Long.MAX_VALUE,
        isLast,
        List.of(segment),
        List.of(),
        offers);
  }

  /**
   * Returns the last index that a peer need not fetch: it has the entry, or this log has dropped
   * it, or it is committed and the peer's store covers it.
   */
  private static long findStoredIndex(StreamReplica stream, long commonIndex, long storedPosition) {
    long index = Math.max(commonIndex, stream.log.getBase().index());
    while (index < stream.getCommitIndex()
        && stream.log.getPackedEntries().getPosition(index + 1) <= storedPosition) {
      index++;
    }
    return index;
  }

  private static long findCommonIndex(StreamLog log, FetchRequest request) {
    long commonIndex = Math.min(request.commitIndex(), log.getLastIndex());
    for (LogTail tail : request.tails()) {
      commonIndex = Math.max(commonIndex, log.findCommonIndex(tail));
    }
    return commonIndex;
  }
}

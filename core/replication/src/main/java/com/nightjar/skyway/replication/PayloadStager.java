package com.nightjar.skyway.replication;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a large payload to the peers <i>before</i> it gets a position. In the log it would hold
 * back the stream's watermarks, and so every verdict, until the slowest link had passed it. See
 * journal/large-payloads.md.
 */
final class PayloadStager {
  @SuppressWarnings("ArrayRecordComponent") // Only the key is compared.
  private record StagedPayload(Object key, boolean isUrgent, byte[] bytes) {}

  private final MemberState member;
  private final MemberClock clock;
  private final PeerGroup peers;
  private @Nullable StagedPayload staged;
  private long polledAtMicros;

  PayloadStager(MemberState member, MemberClock clock, PeerGroup peers) {
    this.member = member;
    this.clock = clock;
    this.peers = peers;
  }

  /** See {@link Replicator#stagePayload}. */
  boolean stagePayload(Object key, int byteCount, boolean isUrgent, Supplier<byte[]> encoder) {
    long now = clock.getNowMicros();
    List<PeerLink> links =
        peers.getLinks().stream().filter(link -> link.isReachableVoter(now)).toList();
    if (staged == null || !staged.key().equals(key)) {
      if (links.stream().allMatch(link -> fitsWindow(link, byteCount, now))) {
        links.forEach(link -> link.payloadSender.window.recordBytes(byteCount, now));
        return true;
      }
      if (staged != null
          && (staged.isUrgent() || !isUrgent)
          && now - polledAtMicros < PayloadSender.EXPIRY_MICROS) {
        return false;
      }
      staged = new StagedPayload(key, isUrgent, encoder.get());
    }
    polledAtMicros = now;
    int readyCount = 1;
    boolean isAwaitingLink = false;
    for (PeerLink link : links) {
      boolean isReady = link.payloadSender.offerPayload(staged.bytes(), now);
      readyCount += isReady ? 1 : 0;
      isAwaitingLink |= !isReady && !link.payloadSender.isSlow(now);
    }
    boolean isStaged = readyCount >= member.majority && !isAwaitingLink;
    staged = isStaged ? null : staged;
    return isStaged;
  }

  private static boolean fitsWindow(PeerLink link, int byteCount, long nowMicros) {
    return byteCount <= link.payloadSender.window.refreshFreeBytes(nowMicros);
  }
}

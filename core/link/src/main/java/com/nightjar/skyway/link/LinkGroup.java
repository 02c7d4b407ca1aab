package com.nightjar.skyway.link;

import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;

/**
 * What the links of one thread share: buffers, and the evidence of loss. The first loss on a link
 * without repair packets costs a round trip, so a loss on one link starts a few on all.
 */
public final class LinkGroup {
  private static final long LOSS_MEMORY_MICROS = 15_000_000;

  final SymbolPool pool = new SymbolPool();
  final LinearCombination combination = new LinearCombination();
  final ByteBuffer packet = ByteBuffer.allocate(Link.MAX_PACKET_BYTES);
  final ByteBuffer delta = ByteBuffer.allocate(PrefixDelta.MAX_DELTA_BYTES);

  final BooleanSupplier isSocketOverflowing;

  private long lossExpiryMicros = Long.MIN_VALUE;

  /** Creates a group whose carrier has no receive buffer that can overflow. */
  public LinkGroup() {
    this(() -> false);
  }

  /**
   * {@code isSocketOverflowing} tells whether the current packet's socket has just dropped some.
   */
  public LinkGroup(BooleanSupplier isSocketOverflowing) {
    this.isSocketOverflowing = isSocketOverflowing;
  }

  void recordLoss(long nowMicros) {
    lossExpiryMicros = nowMicros + LOSS_MEMORY_MICROS;
  }

  boolean hasRecentLoss(long nowMicros) {
    return nowMicros < lossExpiryMicros;
  }
}

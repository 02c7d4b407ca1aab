package com.nightjar.skyway.link;

/**
 * What the users of a {@link Link} need to keep its queue short.
 *
 * @param isCongested whether the outbound direction has just been given more than it carries
 * @param bytesPerMicro the outbound capacity, including headers. It is infinite unless a recent
 *     congestion has shown it
 * @param backlogMicros how long a new message would wait in this end and in the path, or 0 without
 *     congestion
 * @param isInboundDelayed whether the peer's messages wait for its own congestion control, or for a
 *     retransmission while its later packets arrive
 */
public record LinkState(
    boolean isCongested, double bytesPerMicro, long backlogMicros, boolean isInboundDelayed) {
  public static final LinkState UNCONGESTED =
      new LinkState(false, Double.POSITIVE_INFINITY, 0, false);
}

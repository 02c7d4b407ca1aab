package com.nightjar.skyway.replication;

/**
 * The sender's clocks when it sent a frame.
 *
 * @param steeredMicros its {@link PositionClock}, up to the cap
 * @param uncappedMicros its {@link PositionClock}
 * @param floorMicros its {@link QuorumFloor}
 * @param serviceMicros its {@link ServiceClock}
 * @param echoedMicros the recipient's monotonic time in the latest frame that the sender received
 *     from it, or 0
 * @param echoDelayMicros how long ago the sender received that frame
 */
record ClockSample(
    long monotonicMicros,
    long wallMicros,
    long steeredMicros,
    long uncappedMicros,
    long floorMicros,
    long serviceMicros,
    long echoedMicros,
    long echoDelayMicros) {}

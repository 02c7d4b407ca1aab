package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.engine.Engine;
import com.nightjar.skyway.model.Positions;

/**
 * Decides when a partition asks other regions for the predecessor's history, in place of a gateway.
 */
final class CopyFallback {
  private static final long GATEWAY_TIMEOUT_MICROS = 300_000;

  /** Once the start position is known, verdicts wait for the copy. */
  private static final long MAX_HANDOVER_LAG_MICROS = 150_000;

  private final Engine engine;
  private final PartitionHealth health;
  private final GenerationGate gate;
  private long lastPageMicros;

  CopyFallback(Engine engine, PartitionHealth health, GenerationGate gate) {
    this.engine = engine;
    this.health = health;
    this.gate = gate;
    lastPageMicros = health.getMonotonicMicros();
  }

  void recordGatewayPage() {
    lastPageMicros = health.getMonotonicMicros();
  }

  boolean isNeeded(long nowMicros) {
    return gate.isCopying()
        && !gate.getRange().isAbandoned()
        && (nowMicros - lastPageMicros > GATEWAY_TIMEOUT_MICROS
            || delaysHandover(
                Positions.getMicros(health.getLowestWatermark() - engine.getAppendPosition())));
  }

  /** Returns whether a source that is {@code lagMicros} late delays the first verdicts. */
  boolean delaysHandover(long lagMicros) {
    return lagMicros > MAX_HANDOVER_LAG_MICROS
        && gate.getRange().hasKnownStart()
        && gate.isCopying();
  }
}

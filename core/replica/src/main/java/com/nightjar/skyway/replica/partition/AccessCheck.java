package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.engine.EngineReader;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.replica.message.PartitionRequest;

/**
 * Keeps a plan from being proposed after its operator's suspension or its token's revocation. The
 * node that authorized the request may lag, or be cut off from its own shard.
 */
final class AccessCheck {
  /** An older addition of keys waits for an unavailable shard, and must not stop the others. */
  private static final long MAX_PENDING_ADDITION_AGE_MICROS = 2_000_000;

  /**
   * A suspension or revocation may take as long as the slowest disks that still decide plans. Those
   * may be another shard's, whose latency is unknown here.
   */
  private static final long MAX_PENDING_REVOCATION_AGE_MICROS = 22_000_000;

  private final EngineReader engine;
  private final PartitionHealth health;

  AccessCheck(EngineReader engine, PartitionHealth health) {
    this.engine = engine;
    this.health = health;
  }

  /**
   * Returns false while a change that concerns {@code submit} may be unknown or is being decided.
   * Raises {@link RequestException} once its authorization is out of date.
   */
  boolean mayPropose(PartitionRequest.Submit submit) {
    if (submit.authorizedVersion() == Submission.ANY_VERSION) {
      return true;
    }
    if (isOutdated(submit)) {
      throw Submission.createOutdatedError(submit.authorizedVersion());
    }
    return engine.getIndexedPosition() >= submit.after()
        && !hasPendingChange(submit, MAX_PENDING_ADDITION_AGE_MICROS, /* includesAdditions= */ true)
        && !hasPendingChange(
            submit, MAX_PENDING_REVOCATION_AGE_MICROS, /* includesAdditions= */ false);
  }

  boolean isOutdated(PartitionRequest.Submit submit) {
    Configuration configuration = engine.getConfiguration();
    return submit.authorizedVersion() < configuration.getVersion()
        && configuration.mayWithdrawAccess(decodeOperator(submit), submit.authorizedVersion());
  }

  private boolean hasPendingChange(
      PartitionRequest.Submit submit, long maxAgeMicros, boolean includesAdditions) {
    return engine.hasPendingChange(
        Positions.createPosition(health.getClockMicros() - maxAgeMicros, 0),
        edit ->
            edit.mayWithdrawAccess(decodeOperator(submit))
                && (includesAdditions || !edit.onlyAddsTrust(engine.getConfiguration())));
  }

  private static String decodeOperator(PartitionRequest.Submit submit) {
    return PlanCodec.decodeOperator(submit.plan().content());
  }
}

package com.nightjar.skyway.replica.sequencer;

import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replica.message.EntryPayload;
import com.nightjar.skyway.replica.message.Proposal;
import com.nightjar.skyway.replica.status.PartitionProgress;
import com.nightjar.skyway.replica.status.StatusRegistry;
import com.nightjar.skyway.replication.Replicator;

/** Gives attempts their positions, and appends entries to this node's stream. */
final class Stamper {
  private final Replicator replicator;
  private final StatusRegistry registry;
  private final PositionAllocator allocator;
  private final BinaryWriter payloadWriter = new BinaryWriter(1024);
  private boolean isBacklogFull;

  Stamper(int nodeIndex, Replicator replicator, StatusRegistry registry) {
    this.replicator = replicator;
    this.registry = registry;
    allocator = new PositionAllocator(nodeIndex);
  }

  /** Stops or resumes appending. See {@link PartitionProgress#isBacklogFull}. */
  void setBacklogFull(boolean isFull) {
    isBacklogFull = isFull;
  }

  boolean canAppend() {
    return !isBacklogFull && replicator.canAppend();
  }

  /** Returns the proposal with the present {@link EncodedPlan#clockOffsetMicros}. */
  Proposal addClockOffset(Proposal proposal) {
    long offsetMicros = replicator.getClockGapMicros();
    return proposal.withClockOffset(
        Math.abs(offsetMicros) < EncodedPlan.MIN_CLOCK_OFFSET_MICROS ? 0 : offsetMicros);
  }

  /**
   * Appends an attempt above {@code bound} and returns its position, or the origin if the plan
   * would have expired there.
   */
  long stampProposal(Proposal proposal, long bound) {
    long after = Math.max(Math.max(bound, proposal.after()), getAppendBound());
    long position =
        allocator.allocatePosition(
            after,
            replicator.getClockMicros(),
            registry.getReport().replication().recovery().getIncarnationResidue());
    // A capped clock is further behind the service time than its lag.
    long lagMicros =
        Math.max(
            registry.getReport().replication().clockLagMicros(), replicator.getClockGapMicros());
    if (position > proposal.until()
        || Positions.getMicros(position) + lagMicros > proposal.expiryMicros()) {
      return Positions.ORIGIN;
    }
    appendEntry(position, proposal.payload());
    return position;
  }

  /** Returns the position above which the stream can append. */
  long getAppendBound() {
    return replicator.getLowestAppendPosition() - 1;
  }

  void appendEntry(long position, EntryPayload payload) {
    replicator.appendEntry(position, encodePayload(payload));
  }

  /** See {@link Replicator#stagePayload}. */
  boolean stageProposal(Proposal proposal, boolean isUrgent) {
    EncodedPlan plan = proposal.payload().plan();
    return replicator.stagePayload(
        plan.id(),
        plan.content().length,
        isUrgent,
        () -> encodePayload(addClockOffset(proposal).payload()));
  }

  private byte[] encodePayload(EntryPayload payload) {
    payloadWriter.clear();
    payload.writeTo(payloadWriter);
    return payloadWriter.toByteArray();
  }
}

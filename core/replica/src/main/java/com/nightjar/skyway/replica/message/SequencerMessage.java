package com.nightjar.skyway.replica.message;

import com.nightjar.skyway.replication.OperatorStatement;

/** What the other threads of a node send to its sequencer. */
public sealed interface SequencerMessage {
  /**
   * Asks for an attempt. The plan's home partition gets {@link WorkerMessage.ProposalRefused} if
   * none is made.
   *
   * @param isStagedFirst whether the plan is large and urgent, and so precedes other large ones
   */
  record Propose(Proposal proposal, boolean isStagedFirst) implements SequencerMessage {}

  /** Asks a peer to take over the node's stream, before a shutdown. */
  record StartHandover() implements SequencerMessage {}

  /** The other shards have answered whether this node's group has run before. */
  record UnblockFirstStart(boolean hasGroupRun) implements SequencerMessage {}

  /** The node has voted in this group with no other log. */
  record MarkUnused() implements SequencerMessage {}

  record SubmitStatement(OperatorStatement statement) implements SequencerMessage {}

  /** The position clock of the next generation has reached this time. */
  record SuccessorClock(long positionMicros) implements SequencerMessage {}

  /** No process listens at the address of {@code node}. */
  record ConnectionRefused(int node) implements SequencerMessage {}

  /** A worker's encoded batch, which is to share the sequencer's next packet to {@code node}. */
  @SuppressWarnings("ArrayRecordComponent") // Nobody modifies or compares the array.
  record RelayBatch(int node, byte[] batch) implements SequencerMessage {}
}

package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.engine.Attempt;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.replica.message.AttemptKey;
import com.nightjar.skyway.replica.message.ConditionalVote;
import com.nightjar.skyway.replica.message.EntryPayload;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a partition knows of an attempt that crosses partitions. It lives from the first sight of
 * the entry or of a vote until it is applied or dropped.
 */
final class SharedAttempt {
  /** Another partition's vote on {@code attempt} for either outcome of {@code blocker}. */
  record Dependency(SharedAttempt attempt, SharedAttempt blocker, ConditionalVote vote) {}

  /** One region's replica of a partition. */
  record Address(int node, int partition) {}

  private static final int[] UNKNOWN = {};

  final AttemptKey key;
  final int stream;
  final BitSet votedPartitions = new BitSet();
  final BitSet committedShards = new BitSet();
  final List<Address> subscribers = new ArrayList<>(0);

  /** The conditional votes on this attempt, and those that it blocks. */
  final List<Dependency> dependencies = new ArrayList<>(0);

  int[] partitions = UNKNOWN;

  /** See {@link EntryPayload#partNodes}. */
  int[] partNodes = UNKNOWN;

  @Nullable Attempt attempt;
  @Nullable Verdict ownVote;
  Verdict combinedVotes = Verdict.ADMITTED;

  /** That of all votes so far. It certifies the plan only if every partition has voted. */
  Evidence combinedEvidence = Evidence.EMPTY;

  boolean isInadmissible;
  boolean isConfirmed;
  boolean isFinal;

  /** Null if {@link #isFinal} means that the attempt is dropped. */
  @Nullable Verdict finalVerdict;

  /** Whether the tally no longer holds it. */
  boolean isRemoved;

  boolean isChanged;

  /** Whether the other partitions have been sent {@link #ownVote}. */
  boolean isVotePushed;

  /**
   * Whether a subscriber is another region's replica of this partition, which needs the outcome.
   */
  boolean hasReplicaSubscriber;

  /** Whether such a replica was asked in place of another shard. */
  boolean hasRequestedOutcome;

  /** When the sequencer posted the entry, or later if its position was ahead of the watermarks. */
  long waitStartMicros;

  long nextRequestMicros;

  SharedAttempt(AttemptKey key, int stream) {
    this.key = key;
    this.stream = stream;
  }

  boolean isDeferred() {
    return attempt != null && attempt.isDeferred();
  }
}

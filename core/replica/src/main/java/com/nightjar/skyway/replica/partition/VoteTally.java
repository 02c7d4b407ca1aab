package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.engine.Attempt;
import com.nightjar.skyway.engine.Engine;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.replica.message.AttemptKey;
import com.nightjar.skyway.replica.message.ConditionalVote;
import com.nightjar.skyway.replica.message.Vote;
import com.nightjar.skyway.replica.status.Counter;
import com.nightjar.skyway.replica.status.Counters;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Combines the partitions' votes on shared attempts, and gives the engine their verdicts. It sends
 * nothing.
 */
final class VoteTally {
  private final ShardMap shardMap;
  private final int partition;
  private final Engine engine;
  private final Counters counters;
  private final Consumer<Attempt> onAllCommitted;
  private final SharedAttemptTable attempts = new SharedAttemptTable();
  private final TreeMap<AttemptKey, SharedAttempt> deferredAttempts = new TreeMap<>();
  private final List<SharedAttempt> changedAttempts = new ArrayList<>();

  /** Attempts with a new own or derived vote, whose votes may now be complete. */
  private final ArrayDeque<SharedAttempt> votedAttempts = new ArrayDeque<>();

  VoteTally(
      ShardMap shardMap,
      int partition,
      Engine engine,
      Counters counters,
      Consumer<Attempt> onAllCommitted) {
    this.shardMap = shardMap;
    this.partition = partition;
    this.engine = engine;
    this.counters = counters;
    this.onAllCommitted = onAllCommitted;
  }

  @Nullable SharedAttempt findAttempt(AttemptKey key) {
    SharedAttempt shared = attempts.findAttempt(key);
    return shared != null ? shared : deferredAttempts.get(key);
  }

  @Nullable SharedAttempt findAttempt(Attempt attempt) {
    return attempt.getAttachment() instanceof SharedAttempt shared && !shared.isRemoved
        ? shared
        : null;
  }

  /** See {@link SharedAttemptTable#visitAttempts}. It omits the deferred attempts. */
  void visitAttempts(Predicate<SharedAttempt> visitor) {
    attempts.visitAttempts(visitor);
  }

  /** Registers an attempt whose entry is expected in {@code stream}. */
  SharedAttempt registerAttempt(AttemptKey key, int stream) {
    return attempts.getOrCreateAttempt(key, stream);
  }

  /** Registers this shard's entry. The caller then calls {@link #updateEngine}. */
  SharedAttempt addEntry(Attempt attempt, int stream, int[] partitions, int[] partNodes) {
    SharedAttempt shared = registerAttempt(createKey(attempt), stream);
    shared.attempt = attempt;
    attempt.setAttachment(shared);
    shared.partitions = partitions;
    shared.partNodes = partNodes;
    return shared;
  }

  void handleCommit(Attempt attempt) {
    SharedAttempt shared = findAttempt(attempt);
    if (shared != null && !shared.isFinal) {
      addCommit(shared, partition);
      markChanged(shared);
    }
  }

  void handleVote(Attempt attempt, Verdict vote, Evidence evidence) {
    SharedAttempt shared = findAttempt(attempt);
    if (shared != null) {
      shared.ownVote = vote;
      addVote(shared, partition, vote, evidence);
      markChanged(shared);
      votedAttempts.add(shared);
    }
  }

  void markInadmissible(Attempt attempt) {
    SharedAttempt shared = findAttempt(attempt);
    if (shared != null) {
      shared.isInadmissible = true;
      markChanged(shared);
    }
  }

  /** Records the engine's outcome of any attempt: its decision, or null if it is dropped. */
  void handleOutcome(Attempt attempt, @Nullable DecidedPlan plan) {
    SharedAttempt shared = findAttempt(attempt);
    if (shared != null) {
      if (plan != null) {
        shared.combinedEvidence = plan.evidence();
      }
      finishAttempt(shared, plan == null ? null : plan.verdict());
    }
  }

  void receiveVote(SharedAttempt shared, Vote vote) {
    if (vote.isFinal()) {
      shared.combinedEvidence = shared.combinedEvidence.combineEvidence(vote.evidence());
      finishAttempt(shared, vote.verdict());
    } else if (!shared.isFinal) {
      shared.isInadmissible |= vote.isInadmissible();
      if (vote.verdict() != null) {
        addVote(shared, vote.senderPartition(), vote.verdict(), vote.evidence());
      }
      if (vote.isCommitted()) {
        addCommit(shared, vote.senderPartition());
      }
    }
    updateEngine(shared);
  }

  void receiveConditionalVote(ConditionalVote vote) {
    SharedAttempt shared = findAttempt(vote.key());
    SharedAttempt blocker = findAttempt(vote.blocker());
    if (shared != null && blocker != null) {
      SharedAttempt.Dependency dependency = new SharedAttempt.Dependency(shared, blocker, vote);
      shared.dependencies.add(dependency);
      blocker.dependencies.add(dependency);
      deriveVotes(shared);
    }
  }

  /**
   * Resolves attempts whose last vote was the engine's or derived, and returns whether there was
   * any.
   */
  boolean resolveVotedAttempts() {
    boolean isAnyResolved = false;
    while (!votedAttempts.isEmpty()) {
      SharedAttempt shared = votedAttempts.removeFirst();
      updateEngine(shared);
      isAnyResolved |= shared.isFinal || shared.isInadmissible;
    }
    return isAnyResolved;
  }

  /** Visits the attempts whose state the other partitions have yet to get. */
  void drainChangedAttempts(Consumer<SharedAttempt> visitor) {
    for (SharedAttempt shared : changedAttempts) {
      shared.isChanged = false;
      visitor.accept(shared);
    }
    changedAttempts.clear();
  }

  /** Returns the lowest deferred attempt above {@code key}, or the lowest of all if it is null. */
  @Nullable SharedAttempt findNextDeferredAttempt(@Nullable AttemptKey key) {
    Map.Entry<AttemptKey, SharedAttempt> entry =
        key == null ? deferredAttempts.firstEntry() : deferredAttempts.higherEntry(key);
    return entry == null ? null : entry.getValue();
  }

  /** Keeps a shared attempt until {@link #removeDeferredAttempt}. */
  void deferAttempt(Attempt attempt) {
    SharedAttempt shared = attempts.removeAttempt(createKey(attempt));
    if (shared != null) {
      deferredAttempts.put(shared.key, shared);
    }
  }

  void removeDeferredAttempt(Attempt attempt) {
    SharedAttempt shared = deferredAttempts.remove(createKey(attempt));
    if (shared != null) {
      markRemoved(shared);
    }
  }

  void removeAppliedAttempts(long appendPosition) {
    attempts.removeThrough(appendPosition, VoteTally::markRemoved);
  }

  /** Records the final outcome: a verdict, or null if the attempt is dropped. */
  void finishAttempt(SharedAttempt shared, @Nullable Verdict verdict) {
    if (!shared.isFinal) {
      shared.isFinal = true;
      shared.finalVerdict = verdict;
      deriveVotes(shared);
      // Once this partition's vote is sent, the others need nothing more to reach the same verdict.
      if (shared.ownVote == null || verdict == null || shared.hasReplicaSubscriber) {
        markChanged(shared);
      }
    }
  }

  void updateEngine(SharedAttempt shared) {
    Attempt attempt = shared.attempt;
    if (attempt == null) {
      return;
    }
    if (shared.votedPartitions.cardinality() == shared.partitions.length) {
      finishAttempt(shared, shared.combinedVotes);
    }
    if (!shared.isFinal) {
      if (shared.isInadmissible) {
        engine.markInadmissible(attempt);
      }
    } else if (shared.finalVerdict == null) {
      engine.voidAttempt(attempt);
    } else {
      engine.resolveAttempt(attempt, shared.finalVerdict, shared.combinedEvidence);
    }
  }

  /** Counts the conditional votes whose blocker is final and whose sender's entry is committed. */
  private void deriveVotes(SharedAttempt changed) {
    for (SharedAttempt.Dependency dependency : changed.dependencies) {
      SharedAttempt shared = dependency.attempt();
      ConditionalVote vote = dependency.vote();
      if (dependency.blocker().isFinal
          && !shared.isFinal
          && shared.committedShards.get(shardMap.getPartitionShard(vote.senderPartition()))
          && !shared.votedPartitions.get(vote.senderPartition())) {
        Verdict outcome = dependency.blocker().finalVerdict;
        boolean isAdmitted = outcome != null && outcome.status() == Status.ADMITTED;
        addVote(
            shared,
            vote.senderPartition(),
            isAdmitted ? vote.voteIfAdmitted() : vote.voteOtherwise(),
            new Evidence(Evidence.Path.RESIDUE, Positions.ORIGIN, 0));
        votedAttempts.add(shared);
        counters.incrementCounter(Counter.DERIVED_VOTES);
      }
    }
  }

  private static void addVote(SharedAttempt shared, int voter, Verdict vote, Evidence evidence) {
    shared.combinedEvidence = shared.combinedEvidence.combineEvidence(evidence);
    shared.votedPartitions.set(voter);
    shared.combinedVotes = shared.combinedVotes.combineVotes(vote);
    shared.isInadmissible |= vote.status() != Status.ADMITTED;
  }

  /**
   * Records the commit of the entry that {@code reporter} shares with the other partitions of its
   * shard.
   */
  private void addCommit(SharedAttempt shared, int reporter) {
    shared.committedShards.set(shardMap.getPartitionShard(reporter));
    if (shared.attempt != null
        && !shared.isConfirmed
        && shared.committedShards.cardinality() >= shared.partNodes.length) {
      shared.isConfirmed = true;
      onAllCommitted.accept(shared.attempt);
    }
    deriveVotes(shared);
  }

  private void markChanged(SharedAttempt shared) {
    if (!shared.isChanged) {
      shared.isChanged = true;
      changedAttempts.add(shared);
    }
  }

  private static void markRemoved(SharedAttempt shared) {
    shared.isRemoved = true;
    // A chain would otherwise stay reachable from its last link.
    shared.dependencies.clear();
  }

  private static AttemptKey createKey(Attempt attempt) {
    return new AttemptKey(attempt.getPosition(), attempt.getPlan().id());
  }
}

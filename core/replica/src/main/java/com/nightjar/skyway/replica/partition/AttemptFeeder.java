package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.engine.Attempt;
import com.nightjar.skyway.engine.Engine;
import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.replica.message.EntryPayload;
import com.nightjar.skyway.replica.message.StreamEvent;
import com.nightjar.skyway.storage.DeferredAttempt;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** Turns the entries of the streams into attempts of the engine. */
final class AttemptFeeder {
  private final int nodeIndex;
  private final ShardMap shardMap;
  private final Engine engine;
  private final UnappliedBacklog backlog;
  private final VoteTally tally;
  private final VoteTransport votes;
  private final PendingSubmissions submissions;
  private final GenerationGate gate;

  private final OpenEntries openEntries = new OpenEntries();

  /** The commits of the present batch of events. */
  private final List<Attempt> newCommits = new ArrayList<>();

  @SuppressWarnings("UnusedVariable") // The stores keep the compiler from removing the prefetches.
  private long prefetchSum;

  /** The committed entries that may be above the generation's end, and would then be void. */
  private final PriorityQueue<Attempt> withheldCommits =
      new PriorityQueue<>(Comparator.comparingLong(Attempt::getPosition));

  /** The committed attempts that this node stamped, from the first that has no verdict. */
  private final ArrayDeque<Attempt> awaitedAttempts = new ArrayDeque<>();

  AttemptFeeder(
      int nodeIndex,
      ShardMap shardMap,
      Engine engine,
      UnappliedBacklog backlog,
      VoteTally tally,
      VoteTransport votes,
      PendingSubmissions submissions,
      GenerationGate gate) {
    this.nodeIndex = nodeIndex;
    this.shardMap = shardMap;
    this.engine = engine;
    this.backlog = backlog;
    this.tally = tally;
    this.votes = votes;
    this.submissions = submissions;
    this.gate = gate;
  }

  /** Lets the cache misses of a batch's entries overlap. */
  void prefetchPlans(List<StreamEvent> events) {
    List<EncodedPlan> plans = new ArrayList<>(events.size());
    for (StreamEvent event : events) {
      if (event instanceof StreamEvent.EntrySeen entry) {
        plans.add(entry.payload().plan());
      }
    }
    engine.prefetchPlans(plans);
  }

  /** Adds an attempt, unless the store already covers the entry's position. */
  void addEntry(StreamEvent.EntrySeen entry) {
    if (entry.position() > engine.getAppendPosition()) {
      openEntries.addEntry(entry.entryId(), addAttempt(entry.position(), entry.payload()));
    }
  }

  /** Records a commit, which {@link #releaseCommits} passes on. */
  void commitEntry(long entryId) {
    Attempt attempt = openEntries.removeEntry(entryId);
    if (attempt != null) {
      newCommits.add(attempt);
    }
  }

  /** Passes on the commits that the gate now allows, and returns whether there was any. */
  boolean releaseCommits() {
    if (newCommits.isEmpty() && withheldCommits.isEmpty()) {
      return false;
    }
    long maxPosition = gate.getMaxCommitPosition();
    int commitCount = newCommits.size() + withheldCommits.size();
    // The attempts have left the cache since their entries, and a short loop overlaps the misses.
    long sum = 0;
    for (int index = 0; index < newCommits.size(); index++) {
      sum += newCommits.get(index).getPlan().id().hashLow();
    }
    prefetchSum = sum;
    for (int index = 0; index < newCommits.size(); index++) {
      Attempt attempt = newCommits.get(index);
      if (attempt.getPosition() <= maxPosition) {
        commitAttempt(attempt);
      } else {
        withheldCommits.add(attempt);
      }
    }
    newCommits.clear();
    while (!withheldCommits.isEmpty() && withheldCommits.element().getPosition() <= maxPosition) {
      commitAttempt(withheldCommits.remove());
    }
    return withheldCommits.size() < commitCount;
  }

  /** Returns whether a client of this node may wait for the verdict of a committed attempt. */
  boolean hasAwaitedAttempt() {
    while (awaitedAttempts.peek() instanceof Attempt first
        && (!first.isUndecided() || first.isDeferred())) {
      awaitedAttempts.remove();
    }
    return !awaitedAttempts.isEmpty();
  }

  /** Adds and commits an attempt from this node's store or a peer's, unless the engine has it. */
  Attempt addDeferredAttempt(DeferredAttempt deferred) {
    Attempt attempt = engine.findUnappliedAttempt(deferred.position(), deferred.id());
    if (attempt == null) {
      attempt =
          addAttempt(
              deferred.position(), EntryPayload.readFrom(new BinaryReader(deferred.payload())));
    }
    commitAttempt(attempt);
    return attempt;
  }

  private void commitAttempt(Attempt attempt) {
    engine.commitAttempt(attempt);
    if (Positions.getNodeIndex(attempt.getPosition()) == nodeIndex) {
      awaitedAttempts.add(attempt);
    }
    if (attempt.isShared()) {
      tally.handleCommit(attempt);
    } else {
      submissions.handleCommit(attempt);
    }
  }

  void discardEntry(long entryId) {
    Attempt attempt = openEntries.removeEntry(entryId);
    // The log also discards the committed entries that a snapshot has deferred.
    if (attempt != null && !attempt.isDeferred()) {
      engine.voidAttempt(attempt);
    }
  }

  private Attempt addAttempt(long position, EntryPayload payload) {
    boolean isShared =
        payload.zones().length > 0
            && shardMap.findOnlyPartition(payload.zones()) == ShardMap.NO_PARTITION;
    gate.addAttempt(position, payload.plan());
    backlog.addEntry(position, payload.plan().content().length);
    Attempt attempt = engine.addAttempt(position, payload.plan(), payload.zones(), isShared);
    if (isShared) {
      votes.addAttempt(attempt, shardMap.listPartitions(payload.zones()), payload.partNodes());
    }
    return attempt;
  }
}

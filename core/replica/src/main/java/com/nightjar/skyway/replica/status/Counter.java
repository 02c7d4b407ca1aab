package com.nightjar.skyway.replica.status;

import com.nightjar.skyway.replica.NodeStatus;

/** The monotonic counters of {@link NodeStatus#counters}. */
public enum Counter {
  SUBMITTED_PLANS,
  REFUSED_PLANS,
  /** The refused plans for which a shard had no memory. */
  MEMORY_REFUSALS,
  /** The refused plans whose operator had used up its quota of memory or airspace. */
  QUOTA_REFUSALS,
  /** The refused plans for which a shard had no disk space. */
  DISK_REFUSALS,
  /** The refused plans that touched an overloaded shard. */
  CROSSING_REFUSALS,
  UNKNOWN_OUTCOMES,
  FORWARDED_PLANS,
  /** The plans that another region filed, because their partitions here were behind. */
  HANDED_OFF_PLANS,
  REJECTED_PARTS,
  /** Votes of other partitions that were derived from their conditional votes. */
  DERIVED_VOTES,
  /** Requests for the votes of other partitions that were late or not pushed. */
  VOTE_REQUESTS,
  RETRIED_PROPOSALS,
  DROPPED_ATTEMPTS,
  /** The attempts that were stored without a verdict, so that higher plans could be applied. */
  DEFERRED_ATTEMPTS,
  SNAPSHOT_PLANS,
  MATCHED_DIGESTS,
  IGNORED_VOTES,
  MALFORMED_MESSAGES,
  /** The plans submitted here whose waits the next three counters add up. */
  TIMED_PLANS,
  DURABILITY_WAIT_MICROS,
  WATERMARK_WAIT_MICROS,
  RESIDUE_WAIT_MICROS
}

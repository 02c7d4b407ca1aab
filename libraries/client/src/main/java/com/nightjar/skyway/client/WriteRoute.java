package com.nightjar.skyway.client;

import com.nightjar.skyway.model.PlanId;
import java.util.Set;

/**
 * The shards that a write needs. Writes that need the same shards fail together, so they share a
 * queue and a retry budget.
 *
 * @param id the plan whose home shard takes the request
 * @param otherShards the further shards, with {@link Destination#NO_SHARD} for those of the plans
 *     that the write replaces, which only the cluster knows
 */
record WriteRoute(PlanId id, Set<Integer> otherShards) {}

package com.nightjar.skyway.replica;

import com.nightjar.skyway.engine.Engine;
import com.nightjar.skyway.storage.PlanStore;

/** The state and services that the executor's components share. */
record ExecutorContext(
    ReplicaConfig config,
    ExecutorEnvironment environment,
    Engine engine,
    PlanStore store,
    NodeCondition condition,
    ShardDirectory directory,
    MessageBatcher batcher,
    Counters counters) {}

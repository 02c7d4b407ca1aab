package com.nightjar.skyway.replication;

import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a subclass's tests under the rules of a rolling upgrade, and of a finalized cluster. */
@ParameterizedClass(name = "cluster version {0}")
@ValueSource(ints = {5, 6})
abstract class ClusterVersionsTest {
  @Parameter int clusterVersion;

  SimulatedGroup createGroup(int memberCount, long seed) {
    SimulatedGroup group = new SimulatedGroup(memberCount, seed);
    group.isVersion6Active = clusterVersion >= 6;
    return group;
  }

  SimulatedGroup startGroup(int memberCount) {
    return createGroup(memberCount, 1).startWithLoad();
  }
}

package com.nightjar.skyway.replication;

/** Creates replicators. */
public final class Replicators {
  private Replicators() {}

  /** Creates the state machine of one member. */
  @SuppressWarnings("DoNotCallSuggester")
  public static <H> Replicator createReplicator(
      ReplicationConfig config, ReplicationEnvironment environment, ReplicationListener<H> listener) {
    throw new UnsupportedOperationException("replication is not implemented yet");
  }
}

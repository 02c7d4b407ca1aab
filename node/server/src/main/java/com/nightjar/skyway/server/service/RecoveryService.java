package com.nightjar.skyway.server.service;

import com.nightjar.skyway.api.RecoveryAnswer;
import com.nightjar.skyway.api.RecoveryStatement;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.replica.TimeAgreement;
import com.nightjar.skyway.replication.OperatorStatement;
import com.nightjar.skyway.replication.RecoveryStatus;
import com.nightjar.skyway.replication.ReplicationStatus;
import com.nightjar.skyway.server.security.Caller;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.concurrent.TimeUnit;

/** Reports on this node's recovery and takes an operator's statements, also while it waits. */
public final class RecoveryService {
  private final ReplicaService replica;

  public RecoveryService(ReplicaService replica) {
    this.replica = replica;
  }

  public RecoveryAnswer getRecovery() {
    ReplicationStatus status = replica.getStatus().replication();
    RecoveryStatus recovery = status.recovery();
    return new RecoveryAnswer(
        HexFormat.of().toHexDigits(recovery.incarnation()),
        status.isVoting(),
        recovery.isWitness(),
        recovery.hasRun(),
        recovery.suspendedMembers(),
        Instant.EPOCH.plus(status.serviceMicros(), ChronoUnit.MICROS),
        replica.getTimeAgreement() == TimeAgreement.DISPUTED ? true : null,
        TimeUnit.MICROSECONDS.toSeconds(status.clockLagMicros()),
        status.recoveryDetail());
  }

  /** Passes the statement on, and returns the state before its effect. */
  public RecoveryAnswer submitStatement(Caller caller, RecoveryStatement request) {
    caller.authorizeAdministration();
    if (request instanceof RecoveryStatement.NewCluster
        && replica.getGenerationStatus().startPosition() != Positions.ORIGIN) {
      throw RequestException.createInvalid(
          "the node refuses the statement: its layout has changed, so the cluster has run before");
    }
    submitStatement(request);
    return getRecovery();
  }

  /** Passes on the statement of an authorized caller. */
  public void submitStatement(RecoveryStatement request) {
    OperatorStatement statement =
        switch (request) {
          case RecoveryStatement.CurrentDisk(String incarnation) ->
              new OperatorStatement.CurrentDisk(parseIncarnation(incarnation));
          case RecoveryStatement.NewCluster(String incarnation) ->
              new OperatorStatement.NewGroup(parseIncarnation(incarnation));
          case RecoveryStatement.CurrentTime(Instant time) ->
              new OperatorStatement.CurrentTime(
                  TimeUnit.MILLISECONDS.toMicros(time.toEpochMilli()));
        };
    // The replicator repeats this check against its latest state.
    String contradiction = statement.findContradiction(replica.getStatus().replication());
    if (!contradiction.isEmpty()) {
      throw RequestException.createInvalid("the node refuses the statement: %s", contradiction);
    }
    replica.submitStatement(statement);
  }

  private static long parseIncarnation(String text) {
    if (!text.matches("[0-9a-f]{16}")) {
      throw RequestException.createInvalid(
          "the incarnation is \"%.64s\", expected the 16 digits of GET /v1/recovery", text);
    }
    return HexFormat.fromHexDigitsToLong(text);
  }
}

package com.nightjar.skyway.server.admin;

import com.nightjar.skyway.api.RecoveryAnswer;
import com.nightjar.skyway.api.RecoveryStatement;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.replication.OperatorStatement;
import com.nightjar.skyway.replication.RecoveryStatus;
import com.nightjar.skyway.replication.ReplicationStatus;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.concurrent.TimeUnit;

/** Reports on one replica's recovery and takes an operator's statements, also while it waits. */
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
        recovery.hasAllVotes(),
        recovery.isAwaitingOnlyProcess() ? true : null,
        recovery.hasRun(),
        recovery.suspendedMembers(),
        Instant.EPOCH.plus(replica.getServiceMicros(), ChronoUnit.MICROS),
        replica.getTimeAgreement().isDisputed() ? true : null,
        TimeUnit.MICROSECONDS.toSeconds(status.clockLagMicros()),
        status.recoveryDetail(),
        null);
  }

  /** Passes on the statement of an authorized caller. */
  public void submitStatement(RecoveryStatement request) {
    replica.submitStatement(checkStatement(request));
  }

  /** Raises {@link RequestException} if the replica's state contradicts {@code request}. */
  public OperatorStatement checkStatement(RecoveryStatement request) {
    OperatorStatement statement =
        switch (request) {
          case RecoveryStatement.CurrentDisk(String incarnation) ->
              new OperatorStatement.CurrentDisk(parseIncarnation(incarnation));
          case RecoveryStatement.OnlyProcess(String incarnation) ->
              new OperatorStatement.OnlyProcess(parseIncarnation(incarnation));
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
    return statement;
  }

  private static long parseIncarnation(String text) {
    if (!text.matches("[0-9a-f]{16}")) {
      throw RequestException.createInvalid(
          "the incarnation is \"%.64s\", expected the 16 digits of GET /v1/recovery", text);
    }
    return HexFormat.fromHexDigitsToLong(text);
  }
}

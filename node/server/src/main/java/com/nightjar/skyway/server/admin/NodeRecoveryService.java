package com.nightjar.skyway.server.admin;

import com.nightjar.skyway.api.RecoveryAnswer;
import com.nightjar.skyway.api.RecoveryStatement;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.server.configuration.LayoutService;
import com.nightjar.skyway.server.security.Caller;

/** Serves {@code /v1/recovery} for all replicas of a node, of which a layout change makes two. */
public final class NodeRecoveryService {
  private final ReplicaService servingReplica;
  private final LayoutService layouts;

  public NodeRecoveryService(ReplicaService servingReplica, LayoutService layouts) {
    this.servingReplica = servingReplica;
    this.layouts = layouts;
  }

  public RecoveryAnswer getRecovery() {
    return new RecoveryService(servingReplica)
        .getRecovery()
        .withLayouts(
            layouts.getLayouts().listLayouts().stream().map(this::describeLayout).toList());
  }

  /** Passes the statement on, and returns the state before its effect. */
  public RecoveryAnswer submitStatement(Caller caller, RecoveryStatement request) {
    caller.authorizeAdministration();
    if (request instanceof RecoveryStatement.NewCluster
        && servingReplica.getGenerationStatus().startPosition() != Positions.ORIGIN) {
      throw RequestException.createInvalid(
          "the node refuses the statement: its layout has changed, so the cluster has run before");
    }
    layouts.getReplicasByLayout().values().stream()
        .map(RecoveryService::new)
        .filter(service -> namesIncarnation(request, service.getRecovery().incarnation()))
        .findFirst()
        .orElseGet(() -> new RecoveryService(servingReplica))
        .submitStatement(request);
    return getRecovery();
  }

  private static boolean namesIncarnation(RecoveryStatement request, String incarnation) {
    return request.equals(new RecoveryStatement.CurrentDisk(incarnation))
        || request.equals(new RecoveryStatement.OnlyProcess(incarnation));
  }

  private RecoveryAnswer.LayoutRecovery describeLayout(Layout layout) {
    ReplicaService replica = layouts.getReplicasByLayout().get(layout.id());
    return new RecoveryAnswer.LayoutRecovery(
        layout.id(),
        layout.generation(),
        layout.topology(),
        replica == null ? null : new RecoveryService(replica).getRecovery());
  }
}

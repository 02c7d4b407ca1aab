package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.api.LayoutProgress;
import com.nightjar.skyway.api.LayoutStep;
import com.nightjar.skyway.api.RecoveryStatement;
import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.membership.ProvisionalSuspensions;
import com.nightjar.skyway.membership.VersionReport;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.LayoutEdit;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.VersionEdit;
import com.nightjar.skyway.replica.GenerationStatus;
import com.nightjar.skyway.replica.NodeStatus;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.server.admin.RecoveryService;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.server.configuration.LayoutService;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Checks and runs what {@code skyway layout} asks of one node. */
final class LayoutSteps implements LayoutService {
  private final LayoutManager manager;
  private final Generations generations;

  LayoutSteps(LayoutManager manager) {
    this.manager = manager;
    this.generations = manager.getGenerations();
  }

  Lineage getLineage() {
    return manager.getLineage();
  }

  @Override
  public ProvisionalSuspensions getSuspensions() {
    return manager.getSuspensions().getValue();
  }

  @Override
  public @Nullable CompletableFuture<Void> findSuspensionPoll() {
    return manager.getSuspensionRefresher().findPendingPoll();
  }

  @Override
  public ProvisionalSuspensions addSuspension(ProvisionalSuspensions.Entry entry) {
    return manager.getSuspensions().mergeValue(new ProvisionalSuspensions(List.of(entry)));
  }

  @Override
  public Layout getServingLayout() {
    return generations.getCurrent().getLayout();
  }

  @Override
  public Airspace getAirspace() {
    List<GenerationRuntime> replicas = generations.listReplicas();
    boolean usesSuccessor = replicas.size() > 1 && isHandoverKnown(replicas.getLast().getLayout());
    return (usesSuccessor ? replicas.getLast() : replicas.getFirst()).getLayout().airspace();
  }

  @Override
  public ClusterLayouts getLayouts() {
    return manager.getLayouts();
  }

  @Override
  public Map<UUID, ReplicaService> getReplicasByLayout() {
    return generations.getReplicasByLayout();
  }

  @Override
  public LayoutProgress readProgress() {
    ClusterLayouts layouts = getLayouts();
    return new LayoutProgress(
        manager.getNodeName(),
        layouts.createSummary(),
        layouts.successor() != null && needsLayoutFile(layouts.successor()),
        layouts.successor() != null && isHandoverKnown(layouts.successor()),
        generations.getService().getStatus().through(),
        measureUsage(),
        generations
            .findReplica(layouts.findSuccessorId())
            .map(LayoutSteps::describeReplica)
            .orElse(null));
  }

  @Override
  public CompletableFuture<Void> runStep(LayoutStep step) {
    return manager.submitTask(() -> {
      if (step.prepare() != null) {
        ClusterDirectory.requireUsableNodes(step.prepare().topology());
        manager.prepareSuccessor(step.prepare());
      } else if (step.unused() != null) {
        GenerationRuntime replica = requireUnstartedSuccessor(step.unused());
        new RecoveryService(replica.getService())
            .checkStatement(new RecoveryStatement.NewCluster(step.unused().incarnation()));
        replica.markFirstLog();
      } else if (step.start() != null) {
        new RecoveryService(requireUnstartedSuccessor(step.start()).getService())
            .submitStatement(new RecoveryStatement.NewCluster(step.start().incarnation()));
      } else {
        manager.requestDrain(Objects.requireNonNull(step.drain()));
      }
    });
  }

  @Override
  public void checkEdit(long baseVersion, LayoutEdit edit) {
    if (!edit.isAbandonment()) {
      manager.checkHandover(baseVersion, edit);
    }
  }

  @Override
  public ClusterVersion getClusterVersion() {
    return ClusterVersion.findNearest(
        Math.max(
            manager.getVersions().getState().active(),
            generations.getService().getConfiguration().getFinalizedClusterVersion()));
  }

  @Override
  public VersionReport getVersionReport() {
    return manager.getVersions().createReport();
  }

  @Override
  public CompletableFuture<?> prepareVersionEdit(long baseVersion, VersionEdit edit) {
    long knownVersion = generations.getService().getConfiguration().getVersion();
    // No abort could remove a pin for a base version that does not exist.
    if (baseVersion > knownVersion) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE,
          "base_version is %d, but the node has version %d".formatted(baseVersion, knownVersion));
    }
    // An edit of a consumed version gets its stored verdict, or is excluded.
    return baseVersion < knownVersion
        ? CompletableFuture.allOf()
        : manager.getVersions().prepareEdit(getLayouts().listNodes(), baseVersion, edit);
  }

  private GenerationRuntime requireUnstartedSuccessor(LayoutStep.Start start) {
    ClusterLayouts layouts = getLayouts();
    GenerationRuntime replica = generations.findReplica(start.id()).orElse(null);
    // After the handover, an empty majority may be one that has lost acknowledged plans.
    if (replica == null
        || !start.id().equals(layouts.findSuccessorId())
        || isHandoverKnown(replica.getLayout())) {
      throw RequestException.createInvalid(
          "layout %s is not a successor that awaits its first start", start.id());
    }
    return replica;
  }

  private boolean needsLayoutFile(Layout successor) {
    try {
      return manager.getLayoutCopy().isRequiredFor(successor);
    } catch (IOException error) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE, "cannot read the cluster directory: " + error);
    }
  }

  private boolean isHandoverKnown(Layout successor) {
    for (GenerationRuntime replica : generations.listReplicas()) {
      GenerationStatus status = replica.getService().getGenerationStatus();
      if (replica.getLayout().id().equals(successor.id())
          ? status.startPosition() != GenerationStatus.UNKNOWN_POSITION
          : status.hasKnownEnd() && successor.id().toString().equals(status.successorId())) {
        return true;
      }
    }
    return false;
  }

  private static LayoutProgress.Replica describeReplica(GenerationRuntime replica) {
    long throughMicros = Positions.getMicros(replica.getService().getStatus().through());
    return new LayoutProgress.Replica(
        replica.getStage(),
        Instant.EPOCH.plus(throughMicros, ChronoUnit.MICROS),
        new RecoveryService(replica.getService()).getRecovery());
  }

  private LayoutProgress.Usage measureUsage() {
    GenerationRuntime current = generations.getCurrent();
    NodeStatus status = current.getService().getStatus();
    try {
      DiskSpace space = generations.measureDiskSpace();
      return new LayoutProgress.Usage(
          status.engine().indexBytes(),
          status.memory().indexLimitBytes()
              - generations.listReplicas().stream()
                  .mapToLong(GenerationRuntime::getIndexBytes)
                  .sum(),
          current.measureStoreBytes(),
          space.freeBytes() - space.reserveBytes());
    } catch (IOException error) {
      throw new RequestException(ErrorCode.UNAVAILABLE, "cannot measure the disk: " + error);
    }
  }
}

package com.nightjar.skyway.server.http;

import com.nightjar.skyway.api.LayoutProgress;
import com.nightjar.skyway.api.LayoutStep;
import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.membership.ProvisionalSuspensions;
import com.nightjar.skyway.membership.VersionReport;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.model.LayoutEdit;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.VersionEdit;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.server.configuration.LayoutService;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One shard whose layout never changes. */
record FixedLayout(Layout layout) implements LayoutService {
  FixedLayout(Topology topology, Airspace airspace) {
    this(
        new Layout(
            0,
            new UUID(0, 0),
            null,
            null,
            List.of(),
            topology,
            ShardMap.createHashed(1, airspace),
            airspace,
            Positions.ORIGIN,
            null));
  }

  @Override
  public Layout getServingLayout() {
    return layout;
  }

  @Override
  public Airspace getAirspace() {
    return layout.airspace();
  }

  @Override
  public ClusterLayouts getLayouts() {
    return new ClusterLayouts(layout.id(), layout, null, Set.of());
  }

  @Override
  public Map<UUID, ReplicaService> getReplicasByLayout() {
    return Map.of();
  }

  @Override
  public LayoutProgress readProgress() {
    throw createRefusal();
  }

  @Override
  public CompletableFuture<Void> runStep(LayoutStep step) {
    throw createRefusal();
  }

  @Override
  public void checkEdit(long baseVersion, LayoutEdit edit) {
    throw createRefusal();
  }

  @Override
  public ClusterVersion getClusterVersion() {
    return ClusterVersion.LATEST;
  }

  @Override
  public ProvisionalSuspensions getSuspensions() {
    return ProvisionalSuspensions.NONE;
  }

  @Override
  public @Nullable CompletableFuture<Void> findSuspensionPoll() {
    return null;
  }

  @Override
  public ProvisionalSuspensions addSuspension(ProvisionalSuspensions.Entry entry) {
    throw new UnsupportedOperationException();
  }

  @Override
  public VersionReport getVersionReport() {
    int version = getClusterVersion().getNumber();
    return new VersionReport(version, version, version, true, false, List.of());
  }

  @Override
  public CompletableFuture<?> prepareVersionEdit(long baseVersion, VersionEdit edit) {
    throw createRefusal();
  }

  private static RequestException createRefusal() {
    return RequestException.createInvalid("the layout is fixed");
  }
}

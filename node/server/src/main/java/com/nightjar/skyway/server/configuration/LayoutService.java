package com.nightjar.skyway.server.configuration;

import com.nightjar.skyway.api.LayoutProgress;
import com.nightjar.skyway.api.LayoutStep;
import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.membership.ProvisionalSuspensions;
import com.nightjar.skyway.membership.VersionReport;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.model.LayoutEdit;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.VersionEdit;
import com.nightjar.skyway.replica.ReplicaService;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A node's layouts, and its part in changing them. The runtime implements it, thread-safely. */
public interface LayoutService {
  /** Returns the layout of the generation that takes requests. */
  Layout getServingLayout();

  /**
   * Returns the successor's airspace once the handover is known. It only ever gains corridors and
   * their cells.
   */
  Airspace getAirspace();

  ClusterLayouts getLayouts();

  /** Returns the node's replicas by the id of their layout. */
  Map<UUID, ReplicaService> getReplicasByLayout();

  /** Returns the node's progress. It reads the disk. */
  LayoutProgress readProgress();

  CompletableFuture<Void> runStep(LayoutStep step);

  /** Raises {@link RequestException} for a handover to a successor that is not ready. */
  void checkEdit(long baseVersion, LayoutEdit edit);

  /** Returns the version of new plans. It reflects {@link ReplicaService#getConfiguration}. */
  ClusterVersion getClusterVersion();

  VersionReport getVersionReport();

  ProvisionalSuspensions getSuspensions();

  /** Returns the poll that brings {@link #getSuspensions} up to date after an outage, or null. */
  @Nullable CompletableFuture<Void> findSuspensionPoll();

  /** Returns all suspensions, once they are on this node's disk. It blocks. */
  ProvisionalSuspensions addSuspension(ProvisionalSuspensions.Entry entry);

  /** Checks and pins every node. The result fails with {@link RequestException} if one objects. */
  CompletableFuture<?> prepareVersionEdit(long baseVersion, VersionEdit edit);
}

package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.api.Layout;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.server.transport.PeerListener;
import com.nightjar.skyway.storage.DataDirectory;
import java.io.IOException;
import java.util.List;

/** The replicas of a node: one, or two during a layout change. */
final class Generations {
  private final List<GenerationRuntime> replicas;
  private volatile Runnable apiWakeup = () -> {};

  /** Loads the replicas. {@code lockListener} runs once their directories are locked. */
  Generations(
      NodeSettings settings,
      NodeConfigs configs,
      PeerListener listener,
      FailureLatch failure,
      Runnable lockListener)
      throws IOException {
    Layout layout = settings.cluster().getLayouts().current();
    DataDirectory directory =
        DataDirectory.open(settings.dataDirectory(), configs.createIdentity(layout));
    lockListener.run();
    replicas = List.of(new GenerationRuntime(layout, directory, configs, listener, failure));
  }

  /** Returns what the APIs call. */
  ReplicaService getService() {
    return getCurrent().getService();
  }

  /** Returns the replica that takes requests. */
  GenerationRuntime getCurrent() {
    return replicas.getFirst();
  }

  List<GenerationRuntime> listReplicas() {
    return replicas;
  }

  void setApiWakeup(Runnable wakeup) {
    apiWakeup = wakeup;
  }

  void startReplicas() {
    replicas.forEach(replica -> replica.startReplica(() -> apiWakeup.run()));
  }
}

package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replication.LogLearner;
import com.nightjar.skyway.replication.StoppedLog;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.storage.CorruptDataException;
import com.nightjar.skyway.storage.NodeIdentity;
import com.nightjar.skyway.storage.StoppedDirectory;
import com.nightjar.skyway.storage.StoreReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Collects the surviving logs and stores of one shard group. */
final class ShardDisks {
  /** {@code isVoter} says that the log holds every vote of its node. */
  private record State(
      Path path,
      String nodeName,
      StoppedLog log,
      boolean isVoter,
      Map<Integer, StoreReader> storesByPartition) {}

  private final Layout layout;
  private final int shard;
  private final Consumer<String> onDamage;
  private final List<State> states = new ArrayList<>();

  ShardDisks(Layout layout, int shard, Consumer<String> onDamage) {
    this.layout = layout;
    this.shard = shard;
    this.onDamage = onDamage;
  }

  /** Adds every state of {@code directory}. Only a node's latest disk holds all its votes. */
  void addDirectory(StoppedDirectory directory, Topology.Node node, boolean isLatestDisk)
      throws IOException {
    NodeIdentity owner = ClusterDirectory.createIdentity(layout, node);
    for (Path path : directory.listStates()) {
      StoppedLog log = new StoppedLog(layout.topology().regions().size());
      boolean hasAllVotes = isLatestDisk && path.equals(directory.getCurrentState());
      try {
        if (directory.replayLog(path, owner, log::replayRecord) instanceof String doubt) {
          onDamage.accept(doubt);
          hasAllVotes = false;
        }
      } catch (CorruptDataException damage) {
        onDamage.accept(String.valueOf(damage.getMessage()));
        hasAllVotes = false;
      }
      log.finishReplay();
      states.add(
          new State(
              path,
              node.name(),
              log,
              hasAllVotes && log.isWitness(),
              directory.openStores(path, owner, onDamage)));
    }
    removeSupersededStates();
  }

  List<StoreSource> listSources() throws IOException {
    List<StoreSource> sources = new ArrayList<>();
    for (int partition : layout.shardMap().listShardPartitions(shard)) {
      List<StoreReader> replicas =
          states.stream()
              .map(state -> state.storesByPartition().get(partition))
              .filter(Objects::nonNull)
              .toList();
      sources.addAll(StoreSource.selectSources(layout.shardMap(), partition, replicas, onDamage));
    }
    return sources;
  }

  long getEpoch() {
    return states.stream().mapToLong(state -> state.log().getEpoch()).max().orElse(0);
  }

  ShardLog combineLogs() {
    Map<String, StoppedLog> votersByNode = new TreeMap<>();
    states.stream()
        .filter(State::isVoter)
        .forEach(state -> votersByNode.putIfAbsent(state.nodeName(), state.log()));
    return new ShardLog(
        layout,
        shard,
        new LogLearner(
            layout.topology().regions().size(),
            states.stream().map(State::log).toList(),
            List.copyOf(votersByNode.values())),
        states.stream()
            .flatMap(state -> state.storesByPartition().values().stream())
            .flatMap(store -> store.listDeferredAttempts().stream())
            .toList());
  }

  /** The digests do not show such a fork until a store of the later epoch has passed it. */
  private void removeSupersededStates() {
    long epoch = getEpoch();
    for (State state : List.copyOf(states)) {
      if (!state.log().isEmpty() && state.log().getEpoch() < epoch) {
        states.remove(state);
        onDamage.accept(state.path() + " predates a forced recovery, and is not read");
      }
    }
  }
}

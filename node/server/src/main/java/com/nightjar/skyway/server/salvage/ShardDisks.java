package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.api.Layout;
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
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Collects the surviving logs and stores of one shard group. */
final class ShardDisks {
  private final Layout layout;
  private final int shard;
  private final Consumer<String> onDamage;
  private final List<StoppedLog> logs = new ArrayList<>();
  private final Map<String, StoppedLog> votersByNode = new TreeMap<>();
  private final Map<Integer, List<StoreReader>> storesByPartition = new TreeMap<>();

  ShardDisks(Layout layout, int shard, Consumer<String> onDamage) {
    this.layout = layout;
    this.shard = shard;
    this.onDamage = onDamage;
  }

  /** Adds every state of {@code directory}. Only a node's latest disk holds all its votes. */
  void addDirectory(StoppedDirectory directory, Topology.Node node, boolean isLatestDisk)
      throws IOException {
    NodeIdentity owner = ClusterDirectory.createIdentity(layout, node);
    for (Path state : directory.listStates()) {
      directory
          .openStores(state, owner, onDamage)
          .forEach((partition, store) ->
              storesByPartition.computeIfAbsent(partition, _ -> new ArrayList<>()).add(store));
      StoppedLog log = new StoppedLog(layout.topology().regions().size());
      boolean hasAllVotes = isLatestDisk && state.equals(directory.getCurrentState());
      try {
        directory.replayLog(state, owner, log::replayRecord);
      } catch (CorruptDataException damage) {
        onDamage.accept(String.valueOf(damage.getMessage()));
        hasAllVotes = false;
      }
      log.finishReplay();
      logs.add(log);
      if (hasAllVotes && log.isWitness()) {
        votersByNode.putIfAbsent(node.name(), log);
      }
    }
  }

  List<StoreSource> listSources() throws IOException {
    List<StoreSource> sources = new ArrayList<>();
    for (Map.Entry<Integer, List<StoreReader>> entry : storesByPartition.entrySet()) {
      sources.addAll(
          StoreSource.selectSources(layout.shardMap(), entry.getKey(), entry.getValue(), onDamage));
    }
    return sources;
  }

  long getEpoch() {
    return logs.stream().mapToLong(StoppedLog::getEpoch).max().orElse(0);
  }

  /** A log of an earlier epoch holds entries that a forced recovery has given up. */
  ShardLog combineLogs() {
    long epoch = getEpoch();
    Predicate<StoppedLog> isInEpoch = log -> log.getEpoch() == epoch;
    return new ShardLog(
        layout,
        shard,
        new LogLearner(
            layout.topology().regions().size(),
            logs.stream().filter(isInEpoch).toList(),
            votersByNode.values().stream().filter(isInEpoch).toList()),
        storesByPartition.values().stream()
            .flatMap(List::stream)
            .flatMap(store -> store.listDeferredAttempts().stream())
            .toList());
  }
}

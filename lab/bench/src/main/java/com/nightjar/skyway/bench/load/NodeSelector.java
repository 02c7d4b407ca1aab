package com.nightjar.skyway.bench.load;

import com.nightjar.skyway.model.Topology;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Selects the node for an attempt, and avoids the nodes that have just failed one. */
final class NodeSelector {
  private static final long SUSPICION_MICROS = 1_000_000;

  private final Topology topology;
  private final long[] suspicionEndMicros;

  NodeSelector(Topology topology) {
    this.topology = topology;
    suspicionEndMicros = new long[topology.nodes().size()];
  }

  /**
   * Returns the first node of {@code shard} that is not suspected, from index {@code firstRank} of
   * {@code regions} on. If all are, as in an outage or after a merge of shards, it tries the shards
   * from a random one on, because one fixed shard would be overloaded in turn.
   */
  int selectNode(List<Integer> regions, int shard, int firstRank, long nowMicros) {
    int shardCount = topology.getShardCount();
    int firstFallbackShard = ThreadLocalRandom.current().nextInt(shardCount);
    for (int attempt = 0; attempt <= shardCount; attempt++) {
      int candidateShard = attempt == 0 ? shard : (firstFallbackShard + attempt) % shardCount;
      for (int rank = firstRank; rank < firstRank + regions.size(); rank++) {
        int node = topology.getNodeIndex(candidateShard, regions.get(rank % regions.size()));
        if (!isSuspected(node, nowMicros)) {
          return node;
        }
      }
    }
    return topology.getNodeIndex(shard, regions.get(firstRank % regions.size()));
  }

  boolean isSuspected(int node, long nowMicros) {
    return suspicionEndMicros[node] > nowMicros;
  }

  void suspectNode(int node, long nowMicros) {
    suspicionEndMicros[node] = nowMicros + SUSPICION_MICROS;
  }
}

package com.nightjar.skyway.cli.layout;

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;

/**
 * Selects the members of a successor's group that may be told that it is new. An unused majority
 * alone proves nothing: one of its disks may have been erased after it ran with the missing
 * members.
 */
record FounderSelector(Path clusterDirectory, UUID successorId) {
  /**
   * Returns the names of the founders, or none if the group may have run.
   *
   * @param incarnationsByNode the answering members, none of which knows of an earlier start
   */
  Set<String> selectFounders(List<String> memberNames, Map<String, String> incarnationsByNode) {
    int majority = memberNames.size() / 2 + 1;
    Optional<ChangeRecord> record = ChangeRecord.readRecord(clusterDirectory, successorId);
    Map<String, String> founders = record.map(ChangeRecord::founders).orElse(Map.of());
    if (record.isPresent()
        && incarnationsByNode.size() >= majority
        && Collections.disjoint(founders.keySet(), memberNames)) {
      record.get().addFounders(incarnationsByNode).writeRecord(clusterDirectory);
      return incarnationsByNode.keySet();
    }
    if (incarnationsByNode.size() == memberNames.size()) {
      return incarnationsByNode.keySet();
    }
    Map<String, String> runningFounders = new TreeMap<>(incarnationsByNode);
    runningFounders.entrySet().retainAll(founders.entrySet());
    return runningFounders.size() >= majority ? runningFounders.keySet() : Set.of();
  }
}

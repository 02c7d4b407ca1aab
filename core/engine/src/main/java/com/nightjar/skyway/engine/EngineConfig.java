package com.nightjar.skyway.engine;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ShardMap;

/**
 * The settings of one shard's engine.
 *
 * @param streamCount the number of streams whose watermarks close a position
 */
public record EngineConfig(Airspace airspace, ShardMap shardMap, int shard, int streamCount) {
  boolean isOwnZone(int zone) {
    return shardMap.getPartition(zone) == shard;
  }
}

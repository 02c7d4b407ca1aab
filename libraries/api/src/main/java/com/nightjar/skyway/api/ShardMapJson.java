package com.nightjar.skyway.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.ShardMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The JSON format of a {@link ShardMap}. */
public final class ShardMapJson {
  private static final List<String> REQUIRED_FIELDS =
      List.of("shard_count", "first_zones", "network_zones");
  private static final List<String> FIELDS =
      Stream.concat(
              REQUIRED_FIELDS.stream(),
              Stream.of("version", "partition_shards", "range_partitions"))
          .toList();

  private ShardMapJson() {}

  public static ShardMap readFile(Path path) throws IOException {
    return JsonInput.parseFile(path, ShardMapJson::readShardMap);
  }

  public static void writeFile(Path path, ShardMap shardMap) throws IOException {
    JsonOutput.writeFile(path, generator -> writeShardMap(generator, shardMap));
  }

  public static ShardMap readShardMap(JsonInput input) throws IOException {
    int shardCount = 0;
    int version = ShardMap.FIRST_VERSION;
    List<Integer> partitionShards = null;
    List<Integer> rangePartitions = List.of();
    List<Integer> firstZones = List.of();
    List<Integer> networkZones = List.of();
    JsonInput.Fields fields = input.startObject(FIELDS);
    while (fields.advanceField()) {
      switch (fields.getName()) {
        case "shard_count" -> shardCount = input.readInt(1, Positions.MAX_NODE_COUNT);
        case "first_zones" -> firstZones = input.readList(JsonInput::readInt);
        case "network_zones" -> networkZones = input.readList(JsonInput::readInt);
        case "version" -> version = input.readInt(ShardMap.FIRST_VERSION, Integer.MAX_VALUE);
        case "partition_shards" -> partitionShards = input.readList(JsonInput::readInt);
        case "range_partitions" -> rangePartitions = input.readList(JsonInput::readInt);
        default -> throw fields.createUnhandled();
      }
    }
    fields.requireFields(REQUIRED_FIELDS);
    ShardMap shardMap =
        new ShardMap(
            version,
            partitionShards == null
                ? IntStream.range(0, shardCount).boxed().toList()
                : partitionShards,
            firstZones,
            rangePartitions,
            networkZones);
    PlanValidator.requireRange(
        "shard_count", shardCount, shardMap.shardCount(), shardMap.shardCount());
    return shardMap;
  }

  public static void writeShardMap(JsonGenerator generator, ShardMap shardMap) throws IOException {
    generator.writeStartObject();
    generator.writeNumberField("shard_count", shardMap.shardCount());
    writeNumbersField(generator, "first_zones", shardMap.getFirstZones());
    writeNumbersField(generator, "network_zones", shardMap.getNetworkZones());
    // The hash of a cluster's configuration covers this text, so defaults must stay omitted.
    if (shardMap.getVersion() != ShardMap.FIRST_VERSION || !shardMap.hasDefaultPartitions()) {
      generator.writeNumberField("version", shardMap.getVersion());
      writeNumbersField(generator, "partition_shards", shardMap.getPartitionShards());
      writeNumbersField(generator, "range_partitions", shardMap.getRangePartitions());
    }
    generator.writeEndObject();
  }

  private static void writeNumbersField(JsonGenerator generator, String name, List<Integer> numbers)
      throws IOException {
    generator.writeArrayFieldStart(name);
    for (int number : numbers) {
      generator.writeNumber(number);
    }
    generator.writeEndArray();
  }
}

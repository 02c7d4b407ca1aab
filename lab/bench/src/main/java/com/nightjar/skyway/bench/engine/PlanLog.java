package com.nightjar.skyway.bench.engine;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.workload.GeneratedWorkload;
import com.nightjar.skyway.workload.Profile;
import com.nightjar.skyway.workload.WorkloadConfig;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;

/**
 * The encoded plans of a benchmark with their zones, one position apart. They are packed in a few
 * arrays, so that the input adds no work for the garbage collector.
 */
final class PlanLog {
  /** The start of a slot, and the time of the first position. */
  static final long BASE_SECONDS = 1_800_000_000;

  private static final int CHUNK_PLAN_COUNT = 4096;

  /** The distance between positions at 40,000 plans a second. */
  private static final long POSITION_STEP = Positions.createPosition(25, 0);

  private static final long FIRST_POSITION = Positions.createPosition(BASE_SECONDS * 1_000_000, 0);

  private final Airspace airspace;
  private final List<byte[]> chunks = new ArrayList<>();
  private final IntArrayList offsets = new IntArrayList();
  private final Long2LongHashMap indexByHash = new Long2LongHashMap(-1);
  private final List<byte[]> openRecords = new ArrayList<>();

  PlanLog(Airspace airspace) {
    this.airspace = airspace;
  }

  /** Returns the first {@code planCount} plans of a generated workload. */
  static PlanLog generateLog(Profile profile, int planCount, long seed) {
    GeneratedWorkload workload = createWorkload(profile, planCount, seed);
    PlanLog log = new PlanLog(new Airspace(workload.getAirspace()));
    workload.streamPlans(BASE_SECONDS).limit(planCount).forEach(log::appendPlan);
    return log;
  }

  static GeneratedWorkload createWorkload(Profile profile, int planCount, long seed) {
    int ratePerSecond = 40_000;
    // Up to a tenth of the operations are reads. A longer workload would leave the airspace
    // emptier.
    int seconds = Math.ceilDiv(planCount, ratePerSecond / 10 * 9);
    return new GeneratedWorkload(new WorkloadConfig(profile, ratePerSecond, seconds, seed));
  }

  static long getPosition(int index) {
    return FIRST_POSITION + index * POSITION_STEP;
  }

  Airspace getAirspace() {
    return airspace;
  }

  int getPlanCount() {
    return offsets.size() + openRecords.size();
  }

  PlanId appendPlan(Plan plan) {
    EncodedPlan encodedPlan = PlanCodec.encodePlan(plan, airspace);
    List<EncodedPlan> targets =
        plan.replaces().stream()
            .map(id -> EncodedPlan.readFrom(openRecord(findIndex(id))))
            .toList();
    BinaryWriter writer = new BinaryWriter(512);
    encodedPlan.writeTo(writer);
    writer.writeInts(Zones.listPlanZones(encodedPlan.id(), plan, targets, airspace));
    indexByHash.put(encodedPlan.id().hashHigh(), getPlanCount());
    openRecords.add(writer.toByteArray());
    if (openRecords.size() == CHUNK_PLAN_COUNT) {
      ByteBuffer chunk =
          ByteBuffer.allocate(openRecords.stream().mapToInt(bytes -> bytes.length).sum());
      for (byte[] bytes : openRecords) {
        offsets.addInt(chunk.position());
        chunk.put(bytes);
      }
      chunks.add(chunk.array());
      openRecords.clear();
    }
    return encodedPlan.id();
  }

  /** Returns the index of a plan, or -1. */
  int findIndex(PlanId id) {
    return (int) indexByHash.get(id.hashHigh());
  }

  /** Returns a reader of the {@link EncodedPlan} and then the zones. */
  BinaryReader openRecord(int index) {
    if (index >= offsets.size()) {
      return new BinaryReader(openRecords.get(index - offsets.size()));
    }
    byte[] chunk = chunks.get(index / CHUNK_PLAN_COUNT);
    return new BinaryReader(chunk, offsets.getInt(index), chunk.length);
  }
}

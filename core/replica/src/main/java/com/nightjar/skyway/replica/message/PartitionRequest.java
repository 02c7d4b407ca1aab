package com.nightjar.skyway.replica.message;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.replica.WorkerLayout;

/** A request that one partition answers with a {@code T}, on this node or another. */
public sealed interface PartitionRequest<T> {
  void writeTo(BinaryWriter writer);

  void writeResult(T result, BinaryWriter writer);

  T readResult(BinaryReader reader);

  /** Returns the worker that answers the request for a local {@code partition}. */
  default int getWorker(int partition, WorkerLayout layout) {
    return layout.getWorker(partition);
  }

  static PartitionRequest<?> readFrom(BinaryReader reader) {
    if (reader.readBoolean()) {
      return new Submit(
          EncodedPlan.readFrom(reader),
          reader.readInts(),
          reader.readLong(),
          reader.readLong(),
          reader.readLong(),
          reader.readVarint(),
          reader.readLong());
    }
    return new Read<>(QueryCodec.readQuery(reader), ReadBound.readFrom(reader));
  }

  /**
   * Submits a plan to the partition of its home zone.
   *
   * @param after its position must be above this
   * @param until see {@link Proposal#until}
   * @param expiryMicros the plan's filing deadline
   * @param authorizedVersion see {@link Submission#authorizedVersion}
   */
  @SuppressWarnings("ArrayRecordComponent") // Nobody modifies or compares the array.
  record Submit(
      EncodedPlan plan,
      int[] zones,
      long after,
      long until,
      long expiryMicros,
      long waitMillis,
      long authorizedVersion)
      implements PartitionRequest<Acknowledgement> {
    /** Returns a request that saves nothing, and fails only if the plan exceeds a quota. */
    public static Submit createQuotaProbe(EncodedPlan plan) {
      return new Submit(
          plan,
          new int[0],
          Positions.ORIGIN,
          Positions.ORIGIN,
          Long.MAX_VALUE,
          0,
          Submission.ANY_VERSION);
    }

    public boolean isQuotaProbe() {
      return zones.length == 0;
    }

    /** Returns the request for a position that is also above {@code position}. */
    public Submit raiseBound(long position) {
      return position <= after
          ? this
          : new Submit(plan, zones, position, until, expiryMicros, waitMillis, authorizedVersion);
    }

    public Submit withPlanId(PlanId id) {
      return id.equals(plan.id())
          ? this
          : new Submit(
              new EncodedPlan(id, plan.content()),
              zones,
              after,
              until,
              expiryMicros,
              waitMillis,
              authorizedVersion);
    }

    @Override
    public void writeTo(BinaryWriter writer) {
      plan.writeTo(writer.writeBoolean(true));
      writer
          .writeInts(zones)
          .writeLong(after)
          .writeLong(until)
          .writeLong(expiryMicros)
          .writeVarint(waitMillis)
          .writeLong(authorizedVersion);
    }

    @Override
    public void writeResult(Acknowledgement result, BinaryWriter writer) {
      result.writeTo(writer);
    }

    @Override
    public Acknowledgement readResult(BinaryReader reader) {
      return Acknowledgement.readFrom(reader);
    }
  }

  /**
   * Reads the partition's part of a query. The coordinator has resolved a bound of the mode LATEST.
   */
  record Read<V>(Query<V> query, ReadBound bound) implements PartitionRequest<ReadResult<V>> {
    @Override
    public void writeTo(BinaryWriter writer) {
      QueryCodec.writeQuery(query, writer.writeBoolean(false));
      bound.writeTo(writer);
    }

    @Override
    public int getWorker(int partition, WorkerLayout layout) {
      return query.readsHistory() ? layout.getReadWorker() : layout.getWorker(partition);
    }

    @Override
    public void writeResult(ReadResult<V> result, BinaryWriter writer) {
      QueryCodec.getResultType(query).writeResult(result, writer);
    }

    @Override
    public ReadResult<V> readResult(BinaryReader reader) {
      return QueryCodec.getResultType(query).readResult(reader);
    }
  }
}

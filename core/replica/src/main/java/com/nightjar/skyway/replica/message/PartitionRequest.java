package com.nightjar.skyway.replica.message;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.ReplacementRights;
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
    int tag = reader.readInt(Handoff.TAG);
    if (tag == Handoff.TAG) {
      return new Handoff(
          EncodedPlan.readFrom(reader),
          reader.readLong(),
          reader.readVarint(),
          new ReplacementRights(
              reader.readOptional(BinaryReader::readString),
              reader.readBoolean(),
              reader.readBoolean()),
          reader.readLong(),
          reader.readLong());
    }
    if (tag == 1) {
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

  /** A request that may save a plan. */
  sealed interface Write extends PartitionRequest<Acknowledgement> {
    EncodedPlan plan();

    long waitMillis();

    long until();

    @Override
    default void writeResult(Acknowledgement result, BinaryWriter writer) {
      result.writeTo(writer);
    }

    @Override
    default Acknowledgement readResult(BinaryReader reader) {
      return Acknowledgement.readFrom(reader);
    }
  }

  /**
   * Asks another region's node of the home partition to take a {@link Submission} through all steps
   * of its filing. It needs cluster version 6.
   */
  record Handoff(
      EncodedPlan plan,
      long session,
      long waitMillis,
      ReplacementRights rights,
      long until,
      long authorizedVersion)
      implements Write {
    private static final int TAG = 2;

    public static Handoff of(Submission submission) {
      return new Handoff(
          submission.encodedPlan(),
          submission.session(),
          submission.waitMillis(),
          submission.rights(),
          submission.until(),
          submission.authorizedVersion());
    }

    public Submission createSubmission(Airspace airspace) {
      return Submission.create(
          plan.decodePlan(), plan, airspace, session, waitMillis, rights, until, authorizedVersion);
    }

    @Override
    public void writeTo(BinaryWriter writer) {
      plan.writeTo(writer.writeVarint(TAG));
      writer
          .writeLong(session)
          .writeVarint(waitMillis)
          .writeOptional(rights.operator(), (operator, target) -> target.writeString(operator))
          .writeBoolean(rights.includesFlights())
          .writeBoolean(rights.includesConstraints())
          .writeLong(until)
          .writeLong(authorizedVersion);
    }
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
      implements Write {
    /**
     * Returns a request that saves nothing, and fails only if the plan exceeds a quota, or would
     * wait while too many plans do.
     */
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

package com.nightjar.skyway.server.maintenance;

import com.nightjar.skyway.membership.ProvisionalSuspensions;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanStubs;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.storage.StoreBase;
import java.io.IOException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The decided plans of a cluster from a base through one position. It can be scanned repeatedly.
 */
public interface History {
  /** Receives plans in position order. */
  @FunctionalInterface
  interface Visitor {
    void visitPlan(DecidedPlan plan) throws IOException;

    /** Receives a plan from a source that may know its replacement. */
    default void visitRecord(PlanRecord record) throws IOException {
      visitPlan(record.decided());
    }
  }

  /** A {@link Visitor} that needs the replacements. */
  @FunctionalInterface
  interface RecordVisitor extends Visitor {
    @Override
    default void visitPlan(DecidedPlan plan) throws IOException {
      visitRecord(new PlanRecord(plan, null));
    }

    @Override
    void visitRecord(PlanRecord record) throws IOException;
  }

  /**
   * What a salvage has found.
   *
   * @param clusterId the salvaged cluster, which must never run again
   * @param cut plans above this position may be missing
   * @param state null in a file of release 0.4.0, which ignores it
   */
  record Loss(UUID clusterId, long cut, @Nullable SalvageState state) {
    /** The header of release 0.4.0 ends before the state. */
    static Loss readFrom(BinaryReader reader) {
      return new Loss(
          SalvageState.readId(reader),
          reader.readLong(),
          reader.hasRemaining() ? reader.readOptional(SalvageState::readFrom) : null);
    }

    void writeTo(BinaryWriter writer) {
      SalvageState.writeId(clusterId, writer)
          .writeLong(cut)
          .writeOptional(state, SalvageState::writeTo);
    }
  }

  /** Returns the airspace of the cluster that the plans come from. */
  Airspace getAirspace();

  long getThrough();

  /** Returns what the history has instead of the plans that it omits. */
  default StoreBase getBase() {
    return StoreBase.NONE;
  }

  /** Returns the position above which no plan is omitted. */
  default long getAfter() {
    return getBase().range().through();
  }

  /**
   * Visits, in any order and at least once, the {@link PlanStubs stubs} that the source has of the
   * plans that the base removes.
   */
  default void scanStubs(RecordVisitor visitor) throws IOException {}

  /** Returns null if the source does not record it, as a backup before format 3. */
  default @Nullable Lineage findLineage() throws IOException {
    return null;
  }

  /** Only data directories have them. */
  default ProvisionalSuspensions readSuspensions() throws IOException {
    return ProvisionalSuspensions.NONE;
  }

  /** Returns null unless the history is the result of a salvage. */
  default @Nullable Loss findLoss() {
    return null;
  }

  /** Returns whether it also omits plans that a cluster needs. */
  default boolean isIncremental() {
    return false;
  }

  /** Returns whether the cluster may have acknowledged plans above {@link #getThrough}. */
  default boolean mayLackLaterPlans() {
    return false;
  }

  /**
   * Visits every plan, and returns their summary. It fails at the end if they do not add up to the
   * digest that the source reports.
   */
  StateSummary scanPlans(Visitor visitor) throws IOException;
}

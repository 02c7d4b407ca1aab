package com.nightjar.skyway.server.maintenance;

import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.storage.StoreBase;
import java.io.IOException;

/** Passes plans on while it recomputes their summary. */
public final class DigestCheck implements History.RecordVisitor {
  private final History.Visitor visitor;
  private final ArchivedRange range;
  private StateSummary summary;
  private int keptCount;

  /** Starts from {@code base}, and drops the plans that it removes. */
  public DigestCheck(History.Visitor visitor, StoreBase base) {
    this.visitor = visitor;
    range = base.range();
    summary = base.summary();
  }

  @Override
  public void visitRecord(PlanRecord record) throws IOException {
    DecidedPlan plan = record.decided();
    if (range.isRemoved(plan.position())) {
      return;
    }
    if (plan.position() > range.through()) {
      summary = summary.addPlan(plan, PlanCodec.decodePreamble(plan.plan().content()).replaces());
    } else {
      keptCount++;
    }
    visitor.visitRecord(record);
  }

  public StateSummary getSummary() {
    return summary;
  }

  /** Returns the summary of the visited plans, if they include all that the base keeps. */
  public StateSummary requireKeptPlans(String sourceDescription) throws IOException {
    if (keptCount != range.keptPositions().size()) {
      throw new IOException(
          "the plans of %s include %d archived ones that are still needed, expected %d"
              .formatted(sourceDescription, keptCount, range.keptPositions().size()));
    }
    return summary;
  }

  /** Like {@link #requireKeptPlans}, and the summary must have {@code expectedDigest}. */
  public StateSummary requireDigest(String expectedDigest, String sourceDescription)
      throws IOException {
    if (!requireKeptPlans(sourceDescription).formatDigest().equals(expectedDigest)) {
      throw new IOException(
          "the plans of %s have digest %s, expected %s"
              .formatted(sourceDescription, summary.formatDigest(), expectedDigest));
    }
    return summary;
  }
}

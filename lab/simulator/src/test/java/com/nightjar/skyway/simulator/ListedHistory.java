package com.nightjar.skyway.simulator;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanStubs;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.server.maintenance.DigestCheck;
import com.nightjar.skyway.storage.StoreBase;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The plans of a listing, for a backup file. */
record ListedHistory(
    Airspace airspace,
    StoreBase base,
    long through,
    List<PlanRecord> records,
    @Nullable Lineage lineage,
    boolean isIncremental)
    implements com.nightjar.skyway.server.maintenance.History {
  ListedHistory(Airspace airspace, StoreBase base, long through, List<PlanRecord> records) {
    this(airspace, base, through, records, null, /* isIncremental= */ false);
  }

  @Override
  public @Nullable Lineage findLineage() {
    return lineage;
  }

  @Override
  public void scanStubs(RecordVisitor visitor) throws IOException {
    for (PlanRecord record : records) {
      if (!isIncremental && base.range().isRemoved(record.getPosition())) {
        visitor.visitRecord(PlanStubs.createStub(record));
      }
    }
  }

  @Override
  public Airspace getAirspace() {
    return airspace;
  }

  @Override
  public StoreBase getBase() {
    return base;
  }

  @Override
  public long getThrough() {
    return through;
  }

  @Override
  public StateSummary scanPlans(Visitor visitor) throws IOException {
    DigestCheck check = new DigestCheck(visitor, base);
    for (PlanRecord record : records) {
      check.visitRecord(record);
    }
    return check.requireKeptPlans("the listing");
  }
}

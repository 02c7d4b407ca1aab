package com.nightjar.skyway.cli.maintenance;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.server.maintenance.BackupFile;
import com.nightjar.skyway.server.maintenance.History;
import com.nightjar.skyway.storage.StoreBase;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * An archive file's plans, with the replacements that {@code cluster} now knows for those it has.
 */
record RefreshedArchive(BackupFile file, RunningCluster cluster) implements History {
  @Override
  public Airspace getAirspace() {
    return cluster.getAirspace();
  }

  @Override
  public long getThrough() {
    return file.getThrough();
  }

  @Override
  public StoreBase getBase() {
    return file.getBase();
  }

  @Override
  public Lineage findLineage() {
    return cluster.findLineage();
  }

  @Override
  public StateSummary scanPlans(Visitor visitor) throws IOException {
    ReplacementReader reader = new ReplacementReader(this);
    return file.scanPlans(
        (RecordVisitor) record -> visitor.visitRecord(reader.refreshRecord(record)));
  }

  /** Returns whether the cluster knows another replacement than the file for any plan. */
  boolean differsFromFile() throws IOException {
    ReplacementReader reader = new ReplacementReader(this);
    StateSummary _ =
        file.scanPlans(
            (RecordVisitor)
                record -> {
                  var _ = reader.refreshRecord(record);
                });
    return reader.hasDifference;
  }

  /** Reads the cluster's replacements for records in position order. */
  private static final class ReplacementReader {
    private final RefreshedArchive archive;
    private final Map<Long, PlanRecord> stubByPosition = new HashMap<>();
    private long pageThrough = Positions.ORIGIN;
    private boolean hasDifference;

    ReplacementReader(RefreshedArchive archive) {
      this.archive = archive;
    }

    PlanRecord refreshRecord(PlanRecord record) throws IOException {
      long position = record.getPosition();
      if (position > pageThrough) {
        PlanPage page = archive.cluster.readStubPage(position - 1);
        stubByPosition.clear();
        page.records().forEach(stub -> stubByPosition.put(stub.getPosition(), stub));
        pageThrough = page.completeThrough();
      }
      PlanId id = record.decided().getId();
      if (stubByPosition.get(position) instanceof PlanRecord stub
          && stub.decided().getId().equals(id)) {
        hasDifference |= !Objects.equals(stub.replacement(), record.replacement());
        return new PlanRecord(record.decided(), stub.replacement());
      }
      if (position > archive.cluster.getAfter()) {
        throw new IOException(
            "%s has plan %s, which this cluster lacks; if a restore lost it, keep this file and the later ones in another directory"
                .formatted(archive.file, id));
      }
      return record;
    }
  }
}

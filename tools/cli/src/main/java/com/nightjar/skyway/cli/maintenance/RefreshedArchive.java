package com.nightjar.skyway.cli.maintenance;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.server.maintenance.BackupFile;
import com.nightjar.skyway.server.maintenance.History;
import com.nightjar.skyway.storage.StoreBase;
import java.io.IOException;
import java.util.Iterator;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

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
    Iterator<PlanRecord> records = cluster.streamRecords().iterator();
    AtomicReference<@Nullable PlanRecord> cursor = new AtomicReference<>();
    return file.scanPlans(
        (RecordVisitor)
            record -> {
              PlanRecord current = cursor.get();
              while ((current == null || current.getPosition() < record.getPosition())
                  && records.hasNext()) {
                current = records.next();
              }
              cursor.set(current);
              boolean isInCluster =
                  current != null
                      && current.decided().getId().equals(record.decided().getId())
                      && current.getPosition() == record.getPosition();
              if (!isInCluster && record.getPosition() > cluster.getAfter()) {
                throw new IOException(
                    "%s has plan %s, which this cluster lacks"
                        .formatted(file, record.decided().getId()));
              }
              visitor.visitRecord(isInCluster ? Objects.requireNonNull(current) : record);
            });
  }
}

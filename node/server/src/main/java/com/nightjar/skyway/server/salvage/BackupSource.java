package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanStubs;
import com.nightjar.skyway.model.PositionInterval;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.server.maintenance.BackupChain;
import com.nightjar.skyway.server.maintenance.BackupFile;
import com.nightjar.skyway.server.maintenance.History;
import com.nightjar.skyway.server.maintenance.RecordPages;
import java.io.IOException;
import java.util.List;

/** A backup or an archive file, as far as it is readable and part of this cluster's history. */
class BackupSource implements PlanSource {
  final BackupFile file;

  /** Nothing above this position is read. */
  private final long through;

  /** Whether the file ends before any fork, so that its airspace is one that the cluster had. */
  final boolean isOwnHistory;

  BackupSource(BackupFile file, long through, boolean isOwnHistory) {
    this.isOwnHistory = isOwnHistory;
    this.file = file;
    this.through = through;
  }

  @Override
  public boolean hasZone(int zone) {
    return true;
  }

  /** Only a full backup has the stubs of the plans that its base removes. */
  @Override
  public List<PositionInterval> listCoveredIntervals(int zone) {
    boolean isFullBackup = !file.isIncremental() && !BackupChain.isArchiveFile(file);
    return List.of(
        new PositionInterval(isFullBackup ? Positions.ORIGIN : file.getAfter(), through));
  }

  @Override
  public long getStartPosition() {
    return file.isIncremental() ? file.getAfter() : Positions.ORIGIN;
  }

  @Override
  public long getLastPosition() {
    return through;
  }

  @Override
  public ArchivedRange getRemovedRange() {
    return file.getBase().range();
  }

  @Override
  public RecordPages openPlans(long after) throws IOException {
    if (after >= through) {
      return List::of;
    }
    RecordPages pages = file.openPlans();
    return new RecordPages() {
      private long readPosition = Positions.ORIGIN;

      @Override
      public List<PlanRecord> readPage() throws IOException {
        List<PlanRecord> selected = List.of();
        while (selected.isEmpty() && readPosition < through) {
          List<PlanRecord> page = pages.readPage();
          readPosition = page.isEmpty() ? through : page.getLast().getPosition();
          selected = page.stream().filter(record -> isOwnPlan(record.decided())).toList();
        }
        return selected;
      }

      @Override
      public void close() throws IOException {
        pages.close();
      }
    };
  }

  @Override
  public void scanStubs(ArchivedRange range, History.RecordVisitor visitor) throws IOException {
    History.RecordVisitor filter =
        record -> {
          if (record.getPosition() <= through && range.isRemoved(record.getPosition())) {
            boolean isReplacedLater =
                record.replacement() instanceof Replacement replacement
                    && through < file.getThrough()
                    && replacement.position() > through;
            visitor.visitRecord(
                PlanStubs.createStub(
                    isReplacedLater ? new PlanRecord(record.decided(), null) : record));
          }
        };
    file.scanStubs(filter);
    if (file.getAfter() < range.through()) {
      try (RecordPages pages = openPlans(Positions.ORIGIN)) {
        pages.visitRecords(filter);
      }
    }
  }

  /** Returns whether the cluster's history has the file's {@code plan}. */
  boolean isOwnPlan(DecidedPlan plan) {
    return plan.position() <= through;
  }

  @Override
  public String toString() {
    return file.toString();
  }
}

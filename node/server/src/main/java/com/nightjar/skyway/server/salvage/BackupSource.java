package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.PlanStubs;
import com.nightjar.skyway.model.PositionInterval;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.server.maintenance.BackupChain;
import com.nightjar.skyway.server.maintenance.BackupFile;
import com.nightjar.skyway.server.maintenance.History;
import com.nightjar.skyway.server.maintenance.RecordPages;
import java.io.IOException;
import java.util.List;

/** A backup or an archive file. */
record BackupSource(BackupFile file) implements PlanSource {
  @Override
  public boolean hasZone(int zone) {
    return true;
  }

  /** Only a full backup has the stubs of the plans that its base removes. */
  @Override
  public List<PositionInterval> listCoveredIntervals() {
    boolean isFullBackup = !file.isIncremental() && !BackupChain.isArchiveFile(file);
    return List.of(
        new PositionInterval(isFullBackup ? Positions.ORIGIN : file.getAfter(), file.getThrough()));
  }

  @Override
  public long getLastPosition() {
    return file.getThrough();
  }

  @Override
  public ArchivedRange getRemovedRange() {
    return file.getBase().range();
  }

  @Override
  public RecordPages openPlans(long after) throws IOException {
    return after < file.getThrough() ? file.openPlans() : List::of;
  }

  @Override
  public void scanStubs(ArchivedRange range, History.RecordVisitor visitor) throws IOException {
    History.RecordVisitor filter =
        record -> {
          if (range.isRemoved(record.getPosition())) {
            visitor.visitRecord(PlanStubs.createStub(record));
          }
        };
    file.scanStubs(filter);
    if (file.getAfter() < range.through()) {
      var _ = file.scanPlans(filter);
    }
  }

  @Override
  public String toString() {
    return file.toString();
  }
}

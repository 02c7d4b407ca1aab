package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.cli.maintenance.PendingArchive;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.history.FilterRules;
import com.nightjar.skyway.server.maintenance.BackupChain;
import com.nightjar.skyway.server.maintenance.BackupFile;
import com.nightjar.skyway.server.maintenance.History;
import com.nightjar.skyway.storage.StoreBase;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Answers an inquiry from archive files together with the plans that the cluster still has. */
final class ArchiveInquiry {
  private ArchiveInquiry() {}

  static List<ListedPlan> listAreaHistory(
      SkywayClient client, BackupChain archive, PlanFilter.InArea area, boolean isHeldOnly)
      throws IOException {
    List<ListedPlan> retained = client.listRetainedAreaHistory(area.cells(), area.window());
    StoreBase base =
        StoreBase.of(client.readConfigurationWithoutCells().toConfiguration().getArchive());
    archive.requireReach(base);
    ArchivedRange archived = base.range();
    Airspace airspace = client.getAirspace();
    // A plan that was kept is in several sources, of which the last knows its replacement best.
    Map<String, ListedPlan> planByPosition = new TreeMap<>();
    for (BackupFile file : archive.listFilesFrom(area.window().getStartSeconds(), archived)) {
      // A file that the cluster has not committed may have outdated copies of earlier plans.
      boolean isCommitted = file.getAfter() < archived.through();
      long after = isCommitted ? Positions.ORIGIN : archived.through();
      History history = isCommitted ? PendingArchive.refreshIfPending(file, client) : file;
      history.scanPlans(
          (History.RecordVisitor)
              record -> {
                if (record.getPosition() > after
                    && FilterRules.matchesPlan(area, record.decided(), airspace)) {
                  ListedPlan plan = ListedPlan.of(record, airspace, /* includesPlan= */ true);
                  planByPosition.put(plan.position(), plan);
                }
              });
    }
    retained.forEach(plan -> planByPosition.put(plan.position(), plan));
    return planByPosition.values().stream()
        .filter(plan -> !isHeldOnly || FilterRules.wasHeld(area, plan.toRecord(airspace), airspace))
        .toList();
  }
}

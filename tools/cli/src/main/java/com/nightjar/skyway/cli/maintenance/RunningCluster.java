package com.nightjar.skyway.cli.maintenance;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.api.StateAnswer;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.server.maintenance.BackupFile;
import com.nightjar.skyway.server.maintenance.DigestCheck;
import com.nightjar.skyway.server.maintenance.History;
import com.nightjar.skyway.storage.StoreBase;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The {@link History} of a running cluster, read through the listing. */
final class RunningCluster implements History {
  private static final int PAGE_SIZE = 5000;

  private final SkywayClient client;
  private final StateAnswer state;
  private final Airspace airspace;
  private final StoreBase base;
  private final @Nullable BackupFile previous;

  /**
   * Fixes the end of the history above every plan that has been acknowledged until now. It starts
   * at the end of {@code previous}, if there is one.
   */
  RunningCluster(SkywayClient client, @Nullable BackupFile previous) throws IOException {
    this.previous = previous;
    this.client = client;
    airspace = client.readAirspace(0);
    state = client.readJson("/v1/state?consistency=latest", StateAnswer.class);
    client.getSession().advanceToken(state.appliedSet().through());
    base = previous == null ? StoreBase.NONE : readEnd(previous);
  }

  private StoreBase readEnd(BackupFile file) throws IOException {
    if (file.getThrough() > getThrough()) {
      throw new IOException(
          "%s ends at position %s, above the cluster's %s"
              .formatted(
                  file, Positions.formatPosition(file.getThrough()), state.appliedSet().through()));
    }
    return new StoreBase(
        new ArchivedRange(file.getThrough(), 0, List.of()),
        Positions.ORIGIN,
        file.scanPlans(_ -> {}));
  }

  @Override
  public StoreBase getBase() {
    return base;
  }

  @Override
  public boolean isIncremental() {
    return previous != null;
  }

  @Override
  public Airspace getAirspace() {
    return airspace;
  }

  @Override
  public long getThrough() {
    return Positions.parsePosition("through", state.appliedSet().through());
  }

  @Override
  public StateSummary scanPlans(Visitor visitor) throws IOException {
    DigestCheck check = new DigestCheck(visitor, base);
    String through = state.appliedSet().through();
    for (String after = Positions.formatPosition(getAfter()); after.compareTo(through) < 0; ) {
      ListingAnswer page = client.listHistory(after, PAGE_SIZE);
      for (ListedPlan plan : page.plans()) {
        if (plan.position().compareTo(through) <= 0) {
          check.visitRecord(plan.toRecord(getAirspace()));
        }
      }
      after = Objects.requireNonNullElse(page.nextAfter(), page.appliedSet().through());
    }
    return check.requireDigest(
        state.digest(),
        previous == null
            ? "the listing, which is complete only for a token with scope authority,"
            : previous + ", which must be a backup of this cluster, and of the listing");
  }
}

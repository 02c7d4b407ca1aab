package com.nightjar.skyway.cli.maintenance;

import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.api.StateAnswer;
import com.nightjar.skyway.api.StubPageAnswer;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.server.maintenance.BackupFile;
import com.nightjar.skyway.server.maintenance.DigestCheck;
import com.nightjar.skyway.server.maintenance.History;
import com.nightjar.skyway.storage.StoreBase;
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link History} of a running cluster, read through the listing. */
final class RunningCluster implements History {
  private static final int PAGE_SIZE = 5000;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final SkywayClient client;
  private final long through;
  private final String digest;
  private final Airspace airspace;
  private final StoreBase base;
  private final @Nullable BackupFile previous;

  /** Whether this is the content of an archive file, which needs no stubs. */
  private final boolean isPrefix;

  /**
   * Fixes the end of the history above every plan that has been acknowledged until now. It starts
   * at the end of {@code previous}, if there is one.
   */
  RunningCluster(SkywayClient client, @Nullable BackupFile previous) throws IOException {
    this.previous = previous;
    isPrefix = false;
    this.client = client;
    airspace = client.readAirspace(0);
    StateAnswer state = client.readJson("/v1/state?consistency=latest", StateAnswer.class);
    client.getSession().advanceToken(state.appliedSet().through());
    through = Positions.parsePosition("through", state.appliedSet().through());
    digest = state.digest();
    base = previous == null ? readArchive() : readEnd(previous);
  }

  /** Creates the prefix of {@code whole} that ends at {@code through} with {@code summary}. */
  RunningCluster(RunningCluster whole, long through, StateSummary summary) {
    client = whole.client;
    airspace = whole.airspace;
    base = whole.base;
    previous = whole.previous;
    isPrefix = true;
    this.through = through;
    digest = summary.formatDigest();
  }

  /**
   * Like the constructor, but waits until no plan that the cluster has archived can still be
   * replaced.
   */
  static RunningCluster awaitFinalArchive(SkywayClient client)
      throws IOException, InterruptedException {
    RunningCluster cluster = new RunningCluster(client, null);
    while (!cluster.base.range().isEmpty()
        && cluster.through
            < cluster.base.range().getRemovalPosition(cluster.base.removalPosition())) {
      Thread.sleep(POLL_INTERVAL);
      cluster = new RunningCluster(client, null);
    }
    return cluster;
  }

  /** Reads the stubs of the next plans above {@code after}, removed or not. */
  PlanPage readStubPage(long after) {
    StubPageAnswer page =
        client.readJson(
            StubPageAnswer.PATH + "?after=" + Positions.formatPosition(after),
            StubPageAnswer.class);
    return new PlanPage(
        page.decodeStubs(), Positions.parsePosition("next_after", page.nextAfter()));
  }

  @Override
  public void scanStubs(RecordVisitor visitor) throws IOException {
    for (long after = Positions.ORIGIN; !isPrefix && !isIncremental() && after < getAfter(); ) {
      PlanPage page = readStubPage(after);
      for (PlanRecord stub : page.records()) {
        if (base.range().isRemoved(stub.getPosition())) {
          visitor.visitRecord(stub);
        }
      }
      after = page.completeThrough();
    }
  }

  /** Reads the plans page by page, as far as the caller consumes them. Some may be removed ones. */
  Stream<PlanRecord> streamRecords() {
    long after = isIncremental() ? getAfter() : Positions.ORIGIN;
    // Only a salvage's result may end in a lost range, and still be a prefix of the history.
    long start =
        previous != null && previous.findLoss() != null
            ? client.getCluster().findListingStart(after)
            : after;
    return Stream.iterate(
            readPage(Positions.formatPosition(start)), Objects::nonNull, this::readNextPage)
        .flatMap(page -> page.plans().stream())
        .map(plan -> plan.toRecord(airspace))
        .takeWhile(record -> record.getPosition() <= through)
        .filter(record -> record.getPosition() > after);
  }

  private @Nullable ListingAnswer readNextPage(ListingAnswer page) {
    return page.nextAfter() instanceof String cursor ? readPage(cursor) : null;
  }

  private ListingAnswer readPage(String cursor) {
    // A cursor starts with its position, and positions sort as text.
    return cursor.compareTo(Positions.formatPosition(getAfter())) < 0
        ? client.listRetainedHistory(cursor, PAGE_SIZE)
        : client.listHistory(cursor, PAGE_SIZE);
  }

  private StoreBase readArchive() {
    return StoreBase.of(
        client.readConfigurationWithoutCells().toConfiguration().truncateAt(through).getArchive());
  }

  private StoreBase readEnd(BackupFile file) throws IOException {
    if (file.getThrough() > getThrough()) {
      throw new IOException(
          "%s ends at position %s, above the cluster's %s"
              .formatted(
                  file,
                  Positions.formatPosition(file.getThrough()),
                  Positions.formatPosition(through)));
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
  public Lineage findLineage() {
    return Lineage.of(client.getCluster());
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
    return through;
  }

  @Override
  public StateSummary scanPlans(Visitor visitor) throws IOException {
    DigestCheck check = new DigestCheck(visitor, base);
    for (Iterator<PlanRecord> records = streamRecords().iterator(); records.hasNext(); ) {
      check.visitRecord(records.next());
    }
    return check.requireDigest(
        digest,
        previous == null
            ? "the listing, which is complete only for a token with scope authority,"
            : previous + ", which must be a backup of this cluster, and of the listing");
  }
}

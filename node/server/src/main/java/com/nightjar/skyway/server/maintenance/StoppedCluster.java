package com.nightjar.skyway.server.maintenance;

import com.nightjar.skyway.membership.ProvisionalSuspensions;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replication.LogInspector;
import com.nightjar.skyway.replication.Replicators;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.server.cluster.NodeDirectory;
import com.nightjar.skyway.server.cluster.StartPositions;
import com.nightjar.skyway.server.runtime.GossipedValue;
import com.nightjar.skyway.storage.DataDirectory;
import com.nightjar.skyway.storage.DiskPlanStore;
import com.nightjar.skyway.storage.LogReader;
import com.nightjar.skyway.storage.MergedPlanIterator;
import com.nightjar.skyway.storage.Resources;
import com.nightjar.skyway.storage.StoreBase;
import com.nightjar.skyway.storage.StubScanner;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The {@link History} in the data directories of a stopped cluster. They stay locked until {@link
 * #close}.
 *
 * <p>An acknowledged plan is in the logs of a majority of each of its shards. So if the logs of as
 * many disks as a recovery needs hold nothing above the shard's most advanced store, that store has
 * every acknowledged plan. Otherwise the data is refused.
 */
public final class StoppedCluster implements History, Closeable {

  private static final int STUB_PAGE_SIZE = 1000;

  private final ClusterDirectory cluster;
  private final Path dataRoot;
  private final List<DiskPlanStore> stores = new ArrayList<>();
  private final Resources resources = new Resources();
  private StartPositions startPositions = StartPositions.NONE;
  private long through;

  /** Opens the directories in {@code dataRoot} that are named after the nodes. */
  public StoppedCluster(ClusterDirectory cluster, Path dataRoot) throws IOException {
    this.cluster = cluster;
    this.dataRoot = dataRoot;
    try {
      for (int shard = 0; shard < cluster.getTopology().getShardCount(); shard++) {
        openShard(shard);
      }
      // No shard has a plan above its own position, so the highest position holds for all.
      through = streamShardPositions().max().orElseThrow();
    } catch (IOException | RuntimeException exception) {
      resources.close();
      throw exception;
    }
  }

  @Override
  public Airspace getAirspace() {
    return cluster.getAirspace();
  }

  @Override
  public long getThrough() {
    return through;
  }

  /**
   * Ends the history at the position of the shard that stopped first, from which that shard resumes
   * if the cluster starts again. It refuses data with a later plan.
   */
  public void excludeUnissuedPositions() throws IOException {
    through = streamShardPositions().min().orElseThrow();
    for (DiskPlanStore store : stores) {
      if (!store.getSummary(through).equals(store.getSummary(Long.MAX_VALUE))) {
        throw new IOException(
            ("a shard stopped at position %s, and another has later plans."
                    + " Start the cluster, stop the clients, wait 10 s, and stop it again")
                .formatted(Positions.formatPosition(through)));
      }
    }
  }

  @Override
  public Lineage findLineage() throws IOException {
    return StoppedLineage.findLineage(cluster, startPositions, this);
  }

  @Override
  public ProvisionalSuspensions readSuspensions() throws IOException {
    ProvisionalSuspensions merged = ProvisionalSuspensions.NONE;
    for (Topology.Node node : cluster.getTopology().nodes()) {
      merged =
          merged.mergeSuspensions(
              GossipedValue.openSuspensions(dataRoot.resolve(node.name())).getValue());
    }
    return merged;
  }

  @Override
  public StoreBase getBase() {
    return StoreBase.of(
        new Configuration(
                stores.getFirst().listChanges().stream().map(Configuration.Version::of).toList())
            .getArchive());
  }

  /** A store may have stopped before it wrote the last archive's stubs. */
  @Override
  public void scanStubs(RecordVisitor visitor) throws IOException {
    ArchivedRange range = getBase().range();
    for (int partition = 0; partition < stores.size(); partition++) {
      DiskPlanStore store = stores.get(partition);
      List<PlanRecord> page = new ArrayList<>();
      long after = Positions.ORIGIN;
      do {
        page.clear();
        store.scanStubs(
            after, range.through(), stub -> page.add(stub) && page.size() < STUB_PAGE_SIZE);
        for (PlanRecord stub : page) {
          visitor.visitRecord(stub);
          after = stub.getPosition();
        }
      } while (!page.isEmpty());
      for (StubScanner scanner = new StubScanner(store, range, cluster.getShardMap(), partition);
          !scanner.isFinished(); ) {
        for (PlanRecord stub : scanner.readPage()) {
          visitor.visitRecord(stub);
        }
      }
    }
  }

  @Override
  public StateSummary scanPlans(Visitor visitor) throws IOException {

    StateSummary expected = StateSummary.EMPTY;
    for (int partition = 0; partition < stores.size(); partition++) {

      expected = expected.addSummary(stores.get(partition).getSummary(Long.MAX_VALUE));
    }
    DigestCheck check = new DigestCheck(visitor, getBase());
    for (Iterator<DecidedPlan> plans =
            new MergedPlanIterator(cluster.getShardMap(), stores, Long.MAX_VALUE);
        plans.hasNext(); ) {
      check.visitPlan(plans.next());
    }
    return check.requireDigest(expected.formatDigest(), dataRoot.toString());
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }

  private LongStream streamShardPositions() {
    long[] positions = new long[cluster.getTopology().getShardCount()];
    for (int partition = 0; partition < stores.size(); partition++) {
      int shard = cluster.getShardMap().getPartitionShard(partition);
      positions[shard] = Math.max(positions[shard], stores.get(partition).getDurableThrough());
    }
    return LongStream.of(positions);
  }

  private void openShard(int shard) throws IOException {
    List<DataDirectory> directories = lockDirectories(shard);
    long originPosition = cluster.getOrigin(cluster.getLayouts().current()).position();
    long requiredPosition = originPosition;
    List<LogInspector> logs = new ArrayList<>();
    for (DataDirectory directory : directories) {
      originPosition = Math.max(originPosition, directory.getRestoredPosition());
      logs.add(inspectLog(directory));
      requiredPosition = Math.max(requiredPosition, logs.getLast().getRequiredPosition());
    }
    if (logs.stream().anyMatch(LogInspector::hasPromise)) {
      requireWitnesses(shard, logs);
    }
    for (int partition : cluster.getShardMap().listShardPartitions(shard)) {
      stores.add(openHighestStore(directories, partition, requiredPosition));
      if (stores.getLast().getDurableAppendPosition() > originPosition) {
        requireWitnesses(shard, logs);
      }
    }
  }

  private DiskPlanStore openHighestStore(
      List<DataDirectory> directories, int partition, long requiredPosition) throws IOException {
    int shard = cluster.getShardMap().getPartitionShard(partition);
    DataDirectory bestDirectory = null;
    long bestThrough = -1;
    for (DataDirectory directory : directories) {
      if (Files.exists(directory.getStoreDirectory(partition))) {
        try (DiskPlanStore store = directory.openStore(partition, _ -> {})) {
          if (store.getDurableThrough() > bestThrough && store.getDivergence().isEmpty()) {
            bestThrough = store.getDurableThrough();
            bestDirectory = directory;
          }
        }
      }
    }
    if (bestDirectory == null) {
      throw new IOException("%s has no plan store of shard %d".formatted(dataRoot, shard));
    }
    if (requiredPosition > bestThrough) {
      throw new IOException(
          ("acknowledged plans may be missing: a log of shard %d reaches position %s, but its stores"
                  + " end at %s. Start the cluster, stop the clients, wait 10 s, and stop it again")
              .formatted(
                  shard,
                  Positions.formatPosition(requiredPosition),
                  Positions.formatPosition(bestThrough)));
    }
    return resources.addResource(bestDirectory.openStore(partition, _ -> {}));
  }

  private List<DataDirectory> lockDirectories(int shard) throws IOException {
    List<DataDirectory> directories = new ArrayList<>();
    List<String> missingNames = new ArrayList<>();
    for (Topology.Node node : cluster.getTopology().nodes()) {
      if (node.shard() != shard) {
        continue;
      }
      NodeDirectory directory = new NodeDirectory(dataRoot.resolve(node.name()));
      requireCurrentLayout(directory);
      startPositions = startPositions.mergePositions(directory.readStartPositions());
      Path root = directory.getGenerationPath(cluster.getLayouts().current());
      if (DataDirectory.isInitialized(root)) {
        directories.add(
            resources.addResource(DataDirectory.open(root, cluster.createIdentity(node))));
      } else {
        missingNames.add(node.name());
      }
    }
    int requiredCount = Replicators.getRequiredDiskCount(cluster.getTopology().regions().size());
    if (directories.size() < requiredCount) {
      throw new IOException(
          "%s has %d data directories of shard %d, expected at least %d; missing: %s"
              .formatted(dataRoot, directories.size(), shard, requiredCount, missingNames));
    }
    return directories;
  }

  /** A later generation may hold plans that the cluster directory's generation lacks. */
  private void requireCurrentLayout(NodeDirectory directory) throws IOException {
    int generation = directory.readLayouts(cluster).listLayouts().getLast().generation();
    int expected = cluster.getLayouts().current().generation();
    if (generation != expected) {
      throw new IOException(
          "acknowledged plans may be missing: %s knows of layout generation %d, expected %d. Start the cluster, and repeat or abort 'skyway layout change'"
              .formatted(directory.root(), generation, expected));
    }
  }

  /** The disks that were not emptied must meet every majority. */
  private void requireWitnesses(int shard, List<LogInspector> logs) throws IOException {
    long witnessCount = logs.stream().filter(LogInspector::isWitness).count();
    int requiredCount = Math.ceilDiv(cluster.getTopology().regions().size(), 2);
    if (witnessCount < requiredCount) {
      throw new IOException(
          "acknowledged plans may be missing: %d logs of shard %d have completed a recovery since they were empty, expected at least %d"
              .formatted(witnessCount, shard, requiredCount));
    }
  }

  private LogInspector inspectLog(DataDirectory directory) throws IOException {
    LogInspector inspector = new LogInspector(cluster.getTopology().regions().size());
    LogReader.replayLog(
        directory.getLogDirectory(), directory.getLogIdentity(), inspector::inspectRecord);
    return inspector;
  }
}

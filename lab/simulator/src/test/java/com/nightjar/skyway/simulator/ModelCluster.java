package com.nightjar.skyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.Archive;
import com.nightjar.skyway.model.ArchivePlanner;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.ConfigurationEdit;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.OriginalIds;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanStubs;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.cluster.NodeDirectory;
import com.nightjar.skyway.server.maintenance.BackupChain;
import com.nightjar.skyway.server.maintenance.BackupFile;
import com.nightjar.skyway.server.maintenance.ClusterBuilder;
import com.nightjar.skyway.server.salvage.Salvage;
import com.nightjar.skyway.server.salvage.SalvageRequest;
import com.nightjar.skyway.solver.SerialRule;
import com.nightjar.skyway.storage.DataDirectory;
import com.nightjar.skyway.storage.Directories;
import com.nightjar.skyway.storage.DiskPlanStore;
import com.nightjar.skyway.storage.StoreBase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster with a real cluster directory and real stores, whose plans the serial rule decides. It
 * has no logs, and its clock moves only when a test advances it.
 */
final class ModelCluster {
  /** The time, which a cluster shares with its successors. */
  static final class Clock implements InstantSource {
    long unixMicros = SimulatedCluster.START_UNIX_MICROS;

    @Override
    public Instant instant() {
      return Instant.EPOCH.plus(unixMicros, ChronoUnit.MICROS);
    }

    long createPosition() {
      unixMicros += 1000;
      return Positions.createPosition(unixMicros, 1);
    }
  }

  final Path dataRoot;
  final Clock clock;
  ClusterDirectory directory;
  boolean isArchiveLost;

  /** The plans in position order. Those that a predecessor has archived are stubs. */
  private final Map<PlanId, DecidedPlan> plansById = new LinkedHashMap<>();

  private final Map<PlanId, Replacement> replacementsByTarget = new HashMap<>();
  private final Map<Integer, StoreBase> restoredShares = new HashMap<>();
  private SerialRule rule;
  private StoreBase restoredBase = StoreBase.NONE;

  /** Opens the outputs of a restore, or those of {@code init} if {@code restored} is null. */
  ModelCluster(
      ClusterDirectory directory, Path dataRoot, Clock clock, @Nullable BackupChain restored)
      throws IOException {
    this.directory = directory;
    this.dataRoot = dataRoot;
    this.clock = clock;
    rule = new SerialRule(directory.getAirspace());
    if (restored != null) {
      restoredBase = restored.getBase();
      SortedMap<Long, DecidedPlan> plansByPosition = new TreeMap<>();
      restored.scanStubs(stub -> plansByPosition.put(stub.getPosition(), stub.decided()));
      var _ = restored.scanPlans(plan -> plansByPosition.put(plan.position(), plan));
      plansByPosition.values().forEach(this::addPlan);
      replayPlans();
      // A node records its layout at its first start.
      for (Path root : Directories.listDirectories(dataRoot, "*")) {
        new NodeDirectory(root).writeDataLayouts(directory.getLayouts());
      }
      try (StoredVerdicts stores = new StoredVerdicts(directory, dataRoot)) {
        for (int partition = 0;
            partition < directory.getShardMap().getPartitionCount();
            partition++) {
          restoredShares.put(partition, stores.getStore(partition).getBase());
        }
      }
    }
  }

  static ModelCluster createCluster(Path root, int regionCount, int shardCount, int partitionCount)
      throws IOException, GeneralSecurityException {
    SmallAirspace airspace = new SmallAirspace(shardCount, partitionCount, 0);
    List<Topology.Region> regions = new ArrayList<>();
    List<Topology.Node> nodes = new ArrayList<>();
    for (int region = 0; region < regionCount; region++) {
      regions.add(new Topology.Region("r" + region, region, 0));
      for (int shard = 0; shard < shardCount; shard++) {
        String name = "r" + region + "-" + shard;
        nodes.add(new Topology.Node(name, "r" + region, shard, name, 7000, 8000, 0));
      }
    }
    return new ModelCluster(
        ClusterDirectory.create(
            root.resolve("cluster"),
            new Topology(regions, nodes),
            airspace.getAirspace(),
            airspace.getShardMap(),
            /* isSecure= */ false),
        Files.createDirectory(root.resolve("data")),
        new Clock(),
        null);
  }

  /**
   * Restores {@code files} into {@code root}, with the stores in {@code adoptedRoot} if it is set.
   */
  ModelCluster restoreCluster(List<Path> files, Path root, @Nullable Path adoptedRoot)
      throws IOException, GeneralSecurityException {
    BackupChain chain = BackupChain.openForRestore(files);
    ClusterBuilder builder =
        new ClusterBuilder(
            directory,
            directory.getTopology(),
            ClusterBuilder.selectAirspace(directory, chain),
            Files.createDirectories(root).resolve("cluster"),
            root.resolve("data"),
            adoptedRoot == null ? "r0" : null,
            clock);
    var _ =
        adoptedRoot == null
            ? builder.buildCluster(chain, directory.getShardMap().listShardPartitions(0).length)
            : builder.adoptCluster(chain, adoptedRoot).summary();
    return new ModelCluster(
        ClusterDirectory.open(root.resolve("cluster")), root.resolve("data"), clock, chain);
  }

  /**
   * Salvages the present data directories, as old copies, and {@code backups} into {@code file}.
   */
  SalvageResult salvageCluster(List<Path> backups, Path file) throws IOException {
    SalvageRequest request =
        new SalvageRequest(
            directory,
            Directories.listDirectories(dataRoot, "*"),
            backups,
            directory.getTopology().nodes().stream()
                .map(Topology.Node::name)
                .collect(Collectors.toSet()),
            Set.of(),
            isArchiveLost);
    return new SalvageResult(Salvage.salvageCluster(request, file, _ -> {}), new BackupFile(file));
  }

  List<DecidedPlan> listPlans() {
    return List.copyOf(plansById.values());
  }

  @Nullable DecidedPlan findPlan(PlanId id) {
    return plansById.get(id);
  }

  SerialRule getRule() {
    return rule;
  }

  /** Decides a new {@code plan}, whose targets are saved. */
  DecidedPlan submitPlan(Plan plan) {
    EncodedPlan encoded =
        OriginalIds.annotatePlan(
            PlanCodec.encodePlan(plan, directory.getAirspace()),
            plan.replaces().stream().map(plansById::get).toList());
    long position = clock.createPosition();
    return addPlan(
        new DecidedPlan(encoded, position, rule.applyPlan(encoded, position), Evidence.EMPTY));
  }

  void changeConfiguration(ConfigurationEdit edit, String reference) {
    var _ =
        submitPlan(
            new ConfigurationChange(rule.getConfiguration().getVersion(), edit)
                .toPlan("authority", reference));
  }

  /** Writes a backup, which is incremental if {@code previous} is set. */
  void writeBackup(Path file, @Nullable BackupFile previous) throws IOException {
    StoreBase base =
        previous == null
            ? StoreBase.of(rule.getConfiguration().getArchive())
            : new StoreBase(
                new ArchivedRange(previous.getThrough(), 0, List.of()),
                Positions.ORIGIN,
                previous.scanPlans(_ -> {}));
    writeFile(file, base, clock.createPosition(), previous != null);
  }

  /** Archives the plans that ended over a day ago into {@code file}, if there are any. */
  void archivePlans(Path file) throws IOException {
    Archive archive = rule.getConfiguration().getArchive();
    ArchivePlanner planner =
        new ArchivePlanner(
            archive.range(),
            archive.summary(),
            TimeUnit.MICROSECONDS.toSeconds(clock.unixMicros) - 86_400);
    var _ = plansById.values().stream().allMatch(planner::addPlan);
    if (planner.getPlanCount() > 0) {
      writeFile(file, StoreBase.of(archive), planner.createRange().through(), false);
      changeConfiguration(planner.createEdit(), Archive.CHANGE_REFERENCE);
      clock.unixMicros += TimeUnit.MINUTES.toMicros(1);
    }
  }

  /** Completes a layout change. The nodes' earlier generation stays until they are written. */
  void changeLayout(int partitionCount, boolean addsCorridors) throws IOException {
    Layout current = directory.getLayouts().current();
    int extensionCount = 0;
    while (new SmallAirspace(1, 1, extensionCount).getAirspace().getCorridorRevision()
        < current.airspace().getCorridorRevision() + (addsCorridors ? 1 : 0)) {
      extensionCount++;
    }
    SmallAirspace airspace =
        new SmallAirspace(current.topology().getShardCount(), partitionCount, extensionCount);
    Layout successor =
        new Layout(
            current.generation() + 1,
            new UUID(0, clock.createPosition()),
            current.id(),
            directory.getLineage().sessionKey(),
            List.of(0),
            current.topology(),
            airspace.getShardMap(),
            airspace.getAirspace(),
            rule.getConfiguration().getArchive().range().through(),
            null);
    directory =
        directory.writeLayouts(
            new ClusterLayouts(directory.getClusterId(), successor, null, Set.of()));
    replayPlans();
  }

  /** Brings the stores of {@code node} in the current generation up to the present. */
  void writeStores(Topology.Node node) throws IOException {
    NodeDirectory root = new NodeDirectory(dataRoot.resolve(node.name()));
    Layout layout = directory.getLayouts().current();
    root.writeDataLayouts(directory.getLayouts());
    try (DataDirectory data =
        DataDirectory.open(root.getGenerationPath(layout), directory.createIdentity(node))) {
      for (int partition : layout.shardMap().listShardPartitions(node.shard())) {
        try (DiskPlanStore store = data.openStore(partition, _ -> {})) {
          writeStore(store, partition);
        }
      }
    }
    root.deleteOtherGenerations(directory.getLayouts());
  }

  private void writeStore(DiskPlanStore store, int partition) {
    ShardMap shardMap = directory.getShardMap();
    long after = store.getAppendPosition();
    if (after == Positions.ORIGIN) {
      store.setBase(selectRestoredShare(partition));
    }
    Archive archive = rule.getConfiguration().getArchive();
    for (DecidedPlan plan : plansById.values()) {
      if (archive.range().isRemoved(plan.position())
          && shardMap.getHomePartition(plan.getId()) == partition) {
        store.addStub(PlanStubs.createStub(createRecord(plan)));
      }
      if (plan.position() > after
          && !store.getBase().range().isRemoved(plan.position())
          && IntStream.of(listPartitions(plan)).anyMatch(other -> other == partition)) {
        store.appendPlan(plan);
        store.advanceThrough(plan.position());
      }
    }
    store.advanceThrough(clock.createPosition());
    if (archive.range().through() > store.getBase().range().through()) {
      store.setBase(
          new StoreBase(
              archive.range(),
              archive.range().getRemovalPosition(archive.changePosition()),
              store.getSummary(archive.range().through())));
    }
  }

  /** An empty node copies the base of its peers, and a later generation divides it anew. */
  private StoreBase selectRestoredShare(int partition) {
    return directory.getLayouts().current().generation() == 0
        ? restoredShares.getOrDefault(partition, StoreBase.NONE)
        : restoredBase.selectShare(partition);
  }

  private int[] listPartitions(DecidedPlan decided) {
    Plan plan = decided.plan().decodePlan();
    List<EncodedPlan> targets =
        plan.replaces().stream()
            .map(plansById::get)
            .filter(target -> target != null && !PlanStubs.isStub(target))
            .map(DecidedPlan::plan)
            .toList();
    return directory
        .getShardMap()
        .listPartitions(
            Zones.listPlanZones(decided.getId(), plan, targets, directory.getAirspace()));
  }

  private void writeFile(Path file, StoreBase base, long through, boolean isIncremental)
      throws IOException {
    List<PlanRecord> records =
        plansById.values().stream()
            .filter(plan -> plan.position() <= through)
            .map(this::createRecord)
            .toList();
    var _ =
        BackupFile.writeFile(
            file,
            new ListedHistory(
                directory.getAirspace(),
                base,
                through,
                records,
                directory.getLineage(),
                isIncremental));
  }

  private PlanRecord createRecord(DecidedPlan plan) {
    return new PlanRecord(plan, replacementsByTarget.get(plan.getId()));
  }

  private DecidedPlan addPlan(DecidedPlan plan) {
    assertThat(plansById.put(plan.getId(), plan)).as("an earlier plan with the same id").isNull();
    if (plan.verdict().status() == Status.ADMITTED && !PlanStubs.isStub(plan)) {
      for (PlanId target : plan.plan().decodePlan().replaces()) {
        replacementsByTarget.put(target, Replacement.of(plan));
      }
    }
    return plan;
  }

  private void replayPlans() {
    rule = new SerialRule(directory.getAirspace());
    for (DecidedPlan plan : plansById.values()) {
      if (plan.verdict().status() == Status.ADMITTED && !PlanStubs.isStub(plan)) {
        rule.assumeAdmitted(plan.getId(), plan.plan().decodePlan(), plan.position());
      }
    }
  }
}

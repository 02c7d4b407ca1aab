package com.nightjar.skyway.server.maintenance;

import com.nightjar.skyway.membership.ProvisionalSuspensions;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.TokenKeySet;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.server.cluster.CertificateAuthority;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.cluster.ClusterOrigin;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.server.cluster.SecurityFiles;
import com.nightjar.skyway.server.cluster.TokenKeys;
import com.nightjar.skyway.server.runtime.GossipedValue;
import com.nightjar.skyway.server.security.IssuerFiles;
import com.nightjar.skyway.sharding.ShardBalancer;
import com.nightjar.skyway.storage.DataDirectory;
import com.nightjar.skyway.storage.DurableFiles;
import com.nightjar.skyway.storage.PlanStore;
import com.nightjar.skyway.storage.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Builds the successor of a cluster from a {@link History}: a cluster directory, and data
 * directories with complete stores and empty logs. The successor has a new id, so no node and no
 * disk of its predecessor can join it, but it keeps the CA, the token keys and the outside issuers.
 *
 * @param predecessor supplies the security mode and the keys
 * @param region the only region whose data directories are written, or null for all regions
 */
public record ClusterBuilder(
    ClusterDirectory predecessor,
    Topology topology,
    Airspace airspace,
    Path outputDirectory,
    Path outputDataRoot,
    @Nullable String region,
    InstantSource clock) {

  /** The traffic of this period before the end of the history balances the shards. */
  private static final Duration BALANCING_PERIOD = Duration.ofDays(7);

  /** Bounds the plans that all stores together keep in memory. */
  private static final int PLANS_PER_CHECKPOINT = 200_000;

  /** Creates a builder that uses the system's clock. */
  public ClusterBuilder(
      ClusterDirectory predecessor,
      Topology topology,
      Airspace airspace,
      Path outputDirectory,
      Path outputDataRoot,
      @Nullable String region) {
    this(
        predecessor,
        topology,
        airspace,
        outputDirectory,
        outputDataRoot,
        region,
        InstantSource.system());
  }

  /** Returns the airspace of {@code cluster}, unless that predates corridors of {@code history}. */
  public static Airspace selectAirspace(ClusterDirectory cluster, History history) {
    return history.getAirspace().getCorridorRevision() > cluster.getAirspace().getCorridorRevision()
        ? history.getAirspace()
        : cluster.getAirspace();
  }

  /**
   * Writes both outputs, which must be new. A failure removes them. See {@link
   * ShardBalancer#createShardMap(Topology, Integer)} for {@code partitionsPerShard}.
   */
  public StateSummary buildCluster(History history, @Nullable Integer partitionsPerShard)
      throws IOException, GeneralSecurityException {
    List<String> regionNames = topology.regions().stream().map(Topology.Region::name).toList();
    if (region != null && !regionNames.contains(region)) {
      throw RequestException.createInvalid(
          "region is \"%s\", expected one of %s", region, regionNames);
    }
    requireSeparateOutputs();
    AirspaceChange.checkChange(history, airspace);
    try (StagedDirectory stagedCluster = new StagedDirectory(outputDirectory);
        StagedDirectory stagedData = new StagedDirectory(outputDataRoot)) {
      ClusterDirectory cluster =
          createDirectory(
              history,
              stagedCluster.getPath(),
              balancer -> balancer.createShardMap(topology, partitionsPerShard));
      StateSummary summary = writeDataDirectories(history, cluster, stagedData.getPath());
      stagedData.publishDirectory();
      stagedCluster.publishDirectory();
      return summary;
    }
  }

  /**
   * The history's summary, and the nodes whose stores were adopted.
   *
   * @param nodeNames is empty if all stores were built from the history
   * @param defects why the stores of other nodes were not adopted
   */
  public record Adoption(StateSummary summary, List<String> nodeNames, List<String> defects) {}

  /**
   * Like {@link #buildCluster}, but moves the predecessor's stores out of {@code sourceRoot}. If a
   * shard has only defective ones, it moves none, and builds them all. An existing output directory
   * must be the result of an earlier call, and only gets further nodes.
   */
  public Adoption adoptCluster(History history, Path sourceRoot)
      throws IOException, GeneralSecurityException {
    requireSeparateOutputs();
    if (topology.getShardCount() != predecessor.getTopology().getShardCount()
        || !history.mayLackLaterPlans()) {
      throw RequestException.createInvalid(
          "--adopt needs a backup, and the %d shards of --cluster",
          predecessor.getTopology().getShardCount());
    }
    boolean isContinued = ClusterDirectory.isInitialized(outputDirectory);
    try (AdoptionSources sources =
        new AdoptionSources(predecessor.getLayouts().current(), airspace, history.getAfter())) {
      for (Topology.Node node :
          (isContinued ? ClusterDirectory.open(outputDirectory).getTopology() : topology).nodes()) {
        sources.addNode(node, sourceRoot);
      }
      List<String> defects = sources.listDefects();
      if (sources.hasDefectiveShard() && !isContinued) {
        return new Adoption(buildCluster(history, null), List.of(), defects);
      }
      if (sources.getTransfersByNode().isEmpty()) {
        throw RequestException.createInvalid(
            "%s has no node with usable stores%s",
            sourceRoot, defects.isEmpty() ? ", expected them in NODE/" : ": " + defects.getFirst());
      }
      return new Adoption(
          moveStores(history, sources, isContinued),
          sources.getTransfersByNode().keySet().stream().map(Topology.Node::name).toList(),
          defects);
    }
  }

  private StateSummary moveStores(History history, AdoptionSources sources, boolean isContinued)
      throws IOException, GeneralSecurityException {
    AirspaceChange.checkChange(history, airspace);
    try (StagedDirectory stagedCluster = isContinued ? null : new StagedDirectory(outputDirectory);
        StagedDirectory stagedData = new StagedDirectory(outputDataRoot)) {
      ClusterDirectory cluster =
          stagedCluster == null
              ? ClusterDirectory.open(outputDirectory)
              : createDirectory(history, stagedCluster.getPath(), _ -> predecessor.getShardMap());
      if (!cluster.getShardMap().equals(predecessor.getShardMap())
          || cluster.getClusterId().equals(predecessor.getClusterId())) {
        throw RequestException.createInvalid(
            "%s is not the result of a restore with --adopt", outputDirectory);
      }
      StoreAdoption adoption = new StoreAdoption(history, cluster);
      StateSummary summary;
      try (adoption) {
        summary = adoption.adoptStores(sources, stagedData.getPath());
        adoption.advanceToOrigin(
            stagedCluster == null
                ? cluster.getOrigin()
                : writeOrigin(history, cluster, adoption.listPartitionStores(summary)));
      }
      stagedData.publishDirectory();
      if (stagedCluster != null) {
        stagedCluster.publishDirectory();
      }
      adoption.deleteSources();
      return summary;
    }
  }

  private void requireSeparateOutputs() {
    Path clusterPath = outputDirectory.toAbsolutePath().normalize();
    Path dataPath = outputDataRoot.toAbsolutePath().normalize();
    if (clusterPath.startsWith(dataPath) || dataPath.startsWith(clusterPath)) {
      throw RequestException.createInvalid(
          "the outputs %s and %s must not contain each other", outputDirectory, outputDataRoot);
    }
  }

  private ClusterDirectory createDirectory(
      History history, Path path, Function<ShardBalancer, ShardMap> selectShardMap)
      throws IOException, GeneralSecurityException {
    List<TokenKeySet> replicatedKeySets = new ArrayList<>();
    ClusterDirectory cluster =
        ClusterDirectory.create(
            path,
            history.findLineage() instanceof Lineage lineage
                    && lineage.owner() instanceof Lineage.Owner owner
                ? owner.createSuccessorId()
                : UUID.randomUUID(),
            topology,
            new Airspace(
                airspace
                    .getConfig()
                    .inheritNoiseDefaults(history.getAirspace().getConfig(), history.getThrough())),
            selectShardMap.apply(sampleHistory(history, replicatedKeySets::add)),
            predecessor.isSecure());
    if (cluster.isSecure()) {
      inheritKeys(cluster.getSecurityFiles());
      TokenKeys.requireRelatedOrNewerKeys(cluster.getSecurityFiles(), replicatedKeySets);
      if (!replicatedKeySets.isEmpty()) {
        TokenKeys.adoptNewerKeys(cluster.getSecurityFiles(), replicatedKeySets.getLast());
      }
    }
    return cluster;
  }

  private ShardBalancer sampleHistory(History history, Consumer<TokenKeySet> keySetVisitor)
      throws IOException {
    long minMicros =
        Positions.getMicros(history.getThrough()) - TimeUnit.MICROSECONDS.convert(BALANCING_PERIOD);
    ShardBalancer balancer = new ShardBalancer(airspace);
    history.scanPlans(plan -> {
      Plan content = plan.plan().decodePlan();
      if (Positions.getMicros(plan.position()) >= minMicros) {
        balancer.addPlan(plan.getFiledMicros() / 1000, null, plan.getId(), content);
      }
      if (content.options().change() instanceof ConfigurationChange change
          && change.edit() instanceof TokenKeySet keySet
          && plan.verdict().status() == Status.ADMITTED) {
        keySetVisitor.accept(keySet);
      }
    });
    return balancer;
  }

  private void inheritKeys(SecurityFiles files) throws IOException, GeneralSecurityException {
    List<Function<SecurityFiles, Path>> inheritedFiles =
        List.of(
            SecurityFiles::getCaCertificate,
            SecurityFiles::getCaKey,
            SecurityFiles::getTokenKeySet,
            SecurityFiles::getTokenSigningKey,
            SecurityFiles::getNextTokenSigningKey);
    for (Function<SecurityFiles, Path> file : inheritedFiles) {
      Path source = file.apply(predecessor.getSecurityFiles());
      Files.delete(file.apply(files));
      // A cluster directory of format 1 has no next key.
      if (Files.exists(source)
          || !source.equals(predecessor.getSecurityFiles().getNextTokenSigningKey())) {
        Files.copy(source, file.apply(files));
      }
    }
    List<Function<SecurityFiles, Path>> optionalFiles =
        List.of(SecurityFiles::getApiNames, SecurityFiles::getNextCaKey);
    for (Function<SecurityFiles, Path> file : optionalFiles) {
      if (Files.exists(file.apply(predecessor.getSecurityFiles()))) {
        Files.copy(file.apply(predecessor.getSecurityFiles()), file.apply(files));
      }
    }
    IssuerFiles.copyIssuers(predecessor.getSecurityFiles(), files);
    CertificateAuthority.load(files).issueNodeCertificates(topology);
  }

  /** Builds one store for each partition, and copies it to the shard's other nodes. */
  private StateSummary writeDataDirectories(
      History history, ClusterDirectory cluster, Path dataRoot) throws IOException {
    try (Resources resources = new Resources()) {
      ProvisionalSuspensions suspensions = history.readSuspensions();
      TreeMap<Integer, List<DataDirectory>> directoriesByPartition = new TreeMap<>();
      for (Topology.Node node : topology.nodes()) {
        if (region == null || region.equals(node.region())) {
          DataDirectory directory =
              resources.addResource(
                  DataDirectory.open(dataRoot.resolve(node.name()), cluster.createIdentity(node)));
          Files.createDirectories(directory.getLogDirectory());
          var _ =
              GossipedValue.openSuspensions(dataRoot.resolve(node.name())).mergeValue(suspensions);
          for (int partition : cluster.getShardMap().listShardPartitions(node.shard())) {
            directoriesByPartition
                .computeIfAbsent(partition, _ -> new ArrayList<>())
                .add(directory);
          }
        }
      }
      StateSummary summary =
          writeStores(
              history,
              cluster,
              directoriesByPartition.values().stream().map(List::getFirst).toList());
      for (int partition = 0; partition < directoriesByPartition.size(); partition++) {
        List<DataDirectory> directories =
            Objects.requireNonNull(directoriesByPartition.get(partition));
        for (DataDirectory copy : directories.subList(1, directories.size())) {
          DurableFiles.copyDirectory(
              directories.getFirst().getStoreDirectory(partition),
              copy.getStoreDirectory(partition));
        }
      }
      return summary;
    }
  }

  /** Writes the store of each partition, and records their digests as the cluster's origin. */
  private StateSummary writeStores(
      History history, ClusterDirectory cluster, List<DataDirectory> directories)
      throws IOException {
    try (Resources resources = new Resources()) {
      List<PlanStore> stores = new ArrayList<>();
      for (DataDirectory directory : directories) {
        // A failed checkpoint is also raised by close.
        stores.add(resources.addResource(directory.openStore(stores.size(), _ -> {})));
        stores.getLast().setBase(history.getBase().selectShare(stores.size() - 1));
      }
      history.scanStubs(stub ->
          stores.get(cluster.getShardMap().getHomePartition(stub.decided().getId())).addStub(stub));
      long[] planCount = {0};
      StateSummary summary =
          history.scanPlans(plan -> {
            for (int partition : listPartitions(plan, cluster.getShardMap(), stores)) {
              stores.get(partition).appendPlan(plan);
              stores.get(partition).advanceThrough(plan.position());
            }
            if (++planCount[0] % PLANS_PER_CHECKPOINT == 0) {
              stores.forEach(PlanStore::requestCheckpoint);
            }
          });
      ClusterOrigin origin = writeOrigin(history, cluster, stores);
      stores.forEach(store -> store.advanceThrough(origin.position()));
      return summary;
    }
  }

  private ClusterOrigin writeOrigin(
      History history, ClusterDirectory cluster, List<PlanStore> stores) throws IOException {
    Lineage lineage = Objects.requireNonNullElseGet(history.findLineage(), predecessor::getLineage);
    ClusterOrigin origin = createOrigin(history, lineage, stores);
    cluster.writeOrigin(origin, lineage.sessionKey());
    return origin;
  }

  /** A restored cluster starts at the present, so it never issues a position that was lost. */
  private ClusterOrigin createOrigin(History history, Lineage lineage, List<PlanStore> stores) {
    long through = history.getThrough();
    long position = through;
    // The backup may come from another cluster, to which a range does not apply.
    List<ClusterOrigin.LostRange> lostRanges =
        new ArrayList<>(predecessor.getOrigin().lostRanges());
    lostRanges.removeIf(range ->
        range.before() > through
            || (range.after() >= history.getAfter()
                && stores.stream()
                    .anyMatch(store ->
                        !store
                            .getSummary(range.after())
                            .equals(store.getSummary(range.before())))));
    // The history has such a range from its own restore, or as its first start has extended it.
    lostRanges.removeIf(range -> lineage.lostRanges().stream().anyMatch(range::hasSameBackup));
    lostRanges.addAll(lineage.lostRanges());
    List<UUID> endedClusterIds = new ArrayList<>(predecessor.getOrigin().endedClusterIds());
    long cut = through;
    if (history.findLoss() instanceof History.Loss loss) {
      endedClusterIds.add(loss.clusterId());
      cut = loss.cut();
    }
    if (history.mayLackLaterPlans()) {
      long nowMicros = ChronoUnit.MICROS.between(Instant.EPOCH, clock.instant());
      position = Math.max(through, Positions.createPosition(nowMicros, 0));
      lostRanges.add(new ClusterOrigin.LostRange(cut, position, through));
    }
    return new ClusterOrigin(
        position,
        stores.stream().map(store -> store.getSummary(through).formatDigest()).toList(),
        lostRanges,
        endedClusterIds);
  }

  private int[] listPartitions(DecidedPlan decided, ShardMap shardMap, List<PlanStore> stores) {
    if (shardMap.getPartitionCount() == 1) {
      return new int[] {0};
    }
    Plan plan = decided.plan().decodePlan();
    List<EncodedPlan> targets = new ArrayList<>();
    for (PlanId id : plan.replaces()) {
      DecidedPlan target = stores.get(shardMap.getHomePartition(id)).findPlanById(id);
      // A missing target was archived, or lost in a salvage.
      if (target != null) {
        targets.add(target.plan());
      }
    }
    return shardMap.listPartitions(Zones.listStorageZones(decided, plan, targets, airspace));
  }
}

package com.nightjar.skyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DamagedZones;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.OriginalIds;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanStubs;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.server.feed.FeedCursor;
import com.nightjar.skyway.server.maintenance.BackupChain;
import com.nightjar.skyway.server.maintenance.BackupFile;
import com.nightjar.skyway.server.salvage.SalvageReport;
import com.nightjar.skyway.solver.SerialRule;
import com.nightjar.skyway.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;

/**
 * A random sequence of backups, archives, layout changes, restores and salvages, with its checks.
 */
final class MaintenanceChain {
  private static final int RIVAL_COUNT = 40;

  private final Path root;
  private final SplittableRandom random;
  private final SmallAirspace cells = new SmallAirspace(1, 1, 0);
  private final Path backupDirectory;

  /** Every plan that a client has sent to any of the clusters, in the original order. */
  private final List<Plan> sentPlans = new ArrayList<>();

  /** The chains of this cluster and of its predecessors, also those that a restore gave up. */
  private final List<List<Path>> chains = new ArrayList<>();

  private final List<Path> archives = new ArrayList<>();

  /** Targets that stay active beside a later version, as the report allows. */
  private final Set<PlanId> possiblyReplacedIds = new HashSet<>();

  /** The changes of all clusters but those that a salvage has filed. */
  private final Set<PlanId> sentChangeIds = new HashSet<>();

  private ModelCluster cluster;
  private boolean continuesChain;
  private int nameCount;

  MaintenanceChain(Path root, long seed) throws IOException, GeneralSecurityException {
    this.root = root;
    random = new SplittableRandom(seed);
    backupDirectory = Files.createDirectory(root.resolve("backups"));
    cluster =
        ModelCluster.createCluster(
            root, random.nextInt(2, 4), random.nextInt(1, 3), random.nextInt(1, 3));
  }

  /** Runs random steps, and ends with a salvage. */
  void runSteps() throws IOException, GeneralSecurityException {
    for (int stepCount = random.nextInt(4, 14); stepCount > 0; stepCount--) {
      submitPlans();
      switch (random.nextInt(12)) {
        case 0, 1, 2 -> writeBackup();
        case 3 -> archivePlans();
        case 4 -> cluster.changeLayout(random.nextInt(1, 3), random.nextBoolean());
        case 5, 6 -> restoreBackup();
        case 7 -> salvageCluster();
        default -> writeStores(0.4);
      }
    }
    submitPlans();
    salvageCluster();
  }

  private void submitPlans() {
    for (int count = random.nextInt(25); count > 0; count--) {
      Plan plan = createPlan();
      List<DecidedPlan> active = listLivePlans();
      if (!active.isEmpty() && random.nextInt(3) == 0) {
        boolean isCancellation = random.nextBoolean();
        plan =
            plan.withEffects(
                isCancellation ? List.of() : plan.reservations(),
                isCancellation ? List.of() : plan.constraints(),
                List.of(active.get(random.nextInt(active.size())).getId()));
      }
      sentPlans.add(plan);
      var _ = cluster.submitPlan(plan);
    }
    cluster.clock.unixMicros += TimeUnit.SECONDS.toMicros(random.nextInt(100));
  }

  /** Draws a plan in one of a few slots of the next hour, under any of the rules. */
  private Plan createPlan() {
    long hour = TimeUnit.MICROSECONDS.toHours(cluster.clock.unixMicros) + 2;
    long startSeconds = TimeUnit.HOURS.toSeconds(hour) + 60 * random.nextInt(4);
    Window window = Window.ofSeconds(startSeconds, startSeconds + 60);
    CellSet area =
        CellSet.of(
            LongStream.range(0, random.nextInt(1, 3))
                .map(_ ->
                    cells.getCell(
                        random.nextInt(SmallAirspace.METRO_COUNT),
                        random.nextInt(SmallAirspace.CELLS_PER_METRO)))
                .toArray());
    List<AirspaceConfig.CorridorNetwork> networks =
        cluster.directory.getAirspace().getConfig().corridorNetworks();
    List<AirspaceConfig.Corridor> corridors =
        networks.get(random.nextInt(networks.size())).corridors();
    String corridor = corridors.get(random.nextInt(corridors.size())).name();
    List<Constraint> constraints =
        switch (random.nextInt(14)) {
          case 0 -> List.of(new Constraint.CapacityCap(window, area, 1, random.nextInt(3)));
          case 1 -> List.of(new Constraint.NoiseCap(window, area, 58));
          case 2 -> List.of(new Constraint.Freeze(window, area));
          case 3, 4 ->
              List.of(
                  new Constraint.CorridorConstraint(
                      window, random.nextInt(4) > 0, List.of(corridor), 1));
          default -> List.of();
        };
    return new Plan(
        "operator",
        "plan-" + nameCount++,
        random.nextInt(1, 4),
        57,
        false,
        constraints.isEmpty() ? List.of(new Reservation(area, 1, window)) : List.of(),
        constraints,
        List.of());
  }

  private List<DecidedPlan> listLivePlans() {
    return cluster.listPlans().stream()
        .filter(plan -> cluster.getRule().isActive(plan.getId()))
        .filter(plan -> plan.plan().decodePlan().operator().equals("operator"))
        .filter(plan -> isLive(plan.plan().decodePlan()))
        .toList();
  }

  private boolean isLive(Plan plan) {
    return plan.findEnclosingWindow() instanceof Window window
        && window.getStartSeconds() > TimeUnit.MICROSECONDS.toSeconds(cluster.clock.unixMicros);
  }

  private void writeBackup() throws IOException {
    if (!continuesChain || random.nextInt(3) == 0) {
      chains.add(new ArrayList<>());
    }
    continuesChain = true;
    List<Path> chain = chains.getLast();
    Path file = backupDirectory.resolve("chain-" + chains.size()).resolve(chain.size() + ".backup");
    cluster.writeBackup(file, chain.isEmpty() ? null : new BackupFile(chain.getLast()));
    chain.add(file);
  }

  private void archivePlans() throws IOException {
    cluster.clock.unixMicros += TimeUnit.DAYS.toMicros(2);
    Path file = root.resolve("archive").resolve(nameCount++ + BackupChain.ARCHIVE_SUFFIX);
    cluster.archivePlans(file);
    if (Files.exists(file)) {
      archives.add(file);
    }
  }

  private void writeStores(double share) throws IOException {
    for (Topology.Node node : cluster.directory.getTopology().nodes()) {
      if (random.nextDouble() < share) {
        cluster.writeStores(node);
      }
    }
  }

  private void restoreBackup() throws IOException, GeneralSecurityException {
    if (chains.isEmpty()) {
      return;
    }
    // The hourly backup usually has later plans than the restored one.
    List<Path> chain = chains.get(random.nextInt(chains.size()));
    List<Path> files = List.copyOf(chain.subList(0, random.nextInt(chain.size()) + 1));
    if (random.nextBoolean()) {
      writeBackup();
    }
    ModelCluster successor = restoreFiles(files, null);
    requireLostSessions(successor);
    continueWith(successor);
  }

  private ModelCluster restoreFiles(List<Path> files, @Nullable Path adoptedRoot)
      throws IOException, GeneralSecurityException {
    cluster.clock.unixMicros += TimeUnit.SECONDS.toMicros(10);
    return cluster.restoreCluster(files, root.resolve("successor-" + nameCount++), adoptedRoot);
  }

  private void salvageCluster() throws IOException, GeneralSecurityException {
    writeStores(0.4);
    Path laterRoot = Files.createDirectory(root.resolve("later-" + nameCount++));
    for (Path disk : Directories.listDirectories(cluster.dataRoot, "*")) {
      switch (random.nextInt(8)) {
        case 0 -> Directories.deleteTree(disk);
        case 1, 2 -> Files.move(disk, laterRoot.resolve(disk.getFileName()));
        case 3 -> damageFile(disk, "plans\\.(blocks|descriptors)");
        case 4 -> damageFile(disk, "CURRENT|MANIFEST-.*|.*\\.(sst|run)");
        default -> {}
      }
    }
    cluster.isArchiveLost = true;
    List<Path> backups = new ArrayList<>(random.nextInt(4) > 0 ? archives : List.of());
    if (!chains.isEmpty() && random.nextInt(4) > 0) {
      backups.add(backupDirectory);
    }
    Path result = salvageDisks(backups);
    ModelCluster successor = restoreSalvage(result);
    if (!Directories.listDirectories(laterRoot, "*").isEmpty()) {
      for (Path disk : Directories.listDirectories(laterRoot, "*")) {
        Files.move(disk, cluster.dataRoot.resolve(disk.getFileName()));
      }
      backups.add(result);
      ModelCluster first = successor;
      Path firstResult = result;
      result = salvageDisks(backups);
      successor = restoreSalvage(result);
      assertThat(readCut(result)).isGreaterThanOrEqualTo(readCut(firstResult));
      for (DecidedPlan plan : cluster.listPlans()) {
        assertThat(successor.findPlan(plan.getId()) != null || first.findPlan(plan.getId()) == null)
            .as("the second salvage keeps %s of the first", plan.getId())
            .isTrue();
      }
    }
    chains.add(List.of(Files.copy(result, backupDirectory.resolve(result.getFileName()))));
    continueWith(successor);
  }

  private static long readCut(Path result) throws IOException {
    return Objects.requireNonNull(new BackupFile(result).findLoss()).cut();
  }

  private void damageFile(Path disk, String nameRegex) throws IOException {
    List<Path> files;
    try (Stream<Path> paths = Files.walk(disk)) {
      files =
          paths
              .filter(path -> String.valueOf(path.getFileName()).matches(nameRegex))
              .filter(path -> path.toFile().length() > 0)
              .sorted()
              .toList();
    }
    if (!files.isEmpty()) {
      Path file = files.get(random.nextInt(files.size()));
      byte[] content = Files.readAllBytes(file);
      content[(int) (random.nextDouble() * content.length)] ^= (byte) (1 << random.nextInt(8));
      Files.write(file, content);
    }
  }

  /**
   * Every plan keeps its verdict or is covered by the report, and no other plan of a client
   * appears.
   */
  private Path salvageDisks(List<Path> backups) throws IOException {
    Path file = root.resolve("salvaged-" + nameCount++);
    SalvageResult result = cluster.salvageCluster(backups, file);
    SalvageReport report = result.report;
    report.possiblyReplaced().values().forEach(possiblyReplacedIds::addAll);
    Set<PlanId> filedIds = new HashSet<>();
    report.withdrawals().forEach(withdrawal -> filedIds.add(withdrawal.replacedBy()));
    for (DecidedPlan plan : result.listPlans()) {
      if (cluster.findPlan(plan.getId()) == null) {
        assertThat(
                plan.getId().isChange()
                    ? !sentChangeIds.contains(plan.getId())
                    : filedIds.contains(plan.getId()))
            .as("the salvage has filed the unknown plan %s", plan.getId())
            .isTrue();
      }
    }
    for (DecidedPlan plan : cluster.listPlans()) {
      if (result.findPlan(plan.getId()) instanceof DecidedPlan kept
          && kept.position() <= result.getLastStoredPosition()) {
        assertThat(kept)
            .extracting(DecidedPlan::position, DecidedPlan::verdict)
            .containsExactly(plan.position(), plan.verdict());
      } else {
        assertThat(plan.position()).as("the missing %s", plan.getId()).isGreaterThan(readCut(file));
        SalvageReport.Partition home =
            report.partitions().get(report.shardMap().getHomePartition(plan.getId()));
        assertThat(home.complete()).isFalse();
        assertThat(plan.position())
            .isGreaterThan(Positions.parsePosition("known_through", home.knownThrough()));
      }
    }
    return file;
  }

  /** Restores with and without adoption, and compares both with the serial rule. */
  private ModelCluster restoreSalvage(Path result) throws IOException, GeneralSecurityException {
    List<ModelCluster> successors = new ArrayList<>(List.of(restoreFiles(List.of(result), null)));
    Topology topology = cluster.directory.getTopology();
    if (topology.nodes().stream()
            .filter(node -> Files.exists(cluster.dataRoot.resolve(node.name())))
            .map(Topology.Node::shard)
            .distinct()
            .count()
        == topology.getShardCount()) {
      successors.add(restoreFiles(List.of(result), cluster.dataRoot));
    }
    List<Plan> rivals = Stream.generate(this::createPlan).limit(RIVAL_COUNT).toList();
    for (ModelCluster successor : successors) {
      requireLostSessions(successor);
      try (StoredVerdicts stores = new StoredVerdicts(successor.directory, successor.dataRoot)) {
        for (DecidedPlan plan : successor.listPlans()) {
          assertThat(stores.findPlan(plan.getId()))
              .extracting(DecidedPlan::position, DecidedPlan::verdict)
              .containsExactly(plan.position(), plan.verdict());
        }
        for (Plan rival : rivals) {
          assertThat(stores.checkPlan(rival))
              .as("the verdict of %s in %s", rival, successor.dataRoot)
              .isEqualTo(successor.getRule().checkPlan(rival));
        }
      }
    }
    return successors.getLast();
  }

  private void requireLostSessions(ModelCluster successor) {
    Lineage lineage = successor.directory.getLineage();
    for (DecidedPlan plan : cluster.listPlans()) {
      if (!(successor.findPlan(plan.getId()) instanceof DecidedPlan kept)
          || kept.position() != plan.position()) {
        // A node issues its present position as the session token of a plan that a salvage kept.
        long salvagePosition = cluster.directory.getLineage().findSalvagePosition(plan.position());
        boolean isSalvaged = salvagePosition >= plan.position();
        long session = isSalvaged ? cluster.directory.getOrigin().position() + 1 : plan.position();
        String position =
            Positions.formatPosition(plan.position())
                + (isSalvaged
                    ? Lineage.CURSOR_SEPARATOR + Positions.formatPosition(salvagePosition)
                    : "");
        for (ThrowingCallable check :
            List.<ThrowingCallable>of(
                () -> lineage.requireRetained("session", session),
                () ->
                    FeedCursor.requireRetained(lineage, position, /* isSuffixRequired= */ true))) {
          assertThatThrownBy(check).hasFieldOrPropertyWithValue("code", ErrorCode.HISTORY_LOST);
        }
      }
    }
  }

  /** Resends every plan, which must book no flight twice and overload nothing. */
  private void continueWith(ModelCluster successor) {
    cluster.listPlans().stream()
        .filter(DecidedPlan::isAdmittedChange)
        .filter(plan -> !Configuration.Version.of(plan).reference().startsWith("salvage"))
        .forEach(plan -> sentChangeIds.add(plan.getId()));
    cluster = successor;
    continuesChain = false;
    for (Plan plan : sentPlans) {
      if ((isLive(plan) || plan.findEnclosingWindow() == null) && isFiledAgain(plan)) {
        var _ = cluster.submitPlan(plan);
      }
    }
    List<DecidedPlan> livePlans = listLivePlans();
    assertThat(livePlans)
        .filteredOn(plan -> !possiblyReplacedIds.contains(plan.getId()))
        .extracting(plan -> OriginalIds.getOriginalId(plan.plan()))
        .doesNotHaveDuplicates();
    SerialRule rule = new SerialRule(cluster.directory.getAirspace());
    for (DecidedPlan plan : livePlans) {
      assertThat(
              rule.applyPlan(
                  plan.getId(),
                  SerialRule.selectStateEffects(plan.plan().decodePlan()),
                  plan.position()))
          .as("the active plan %s", plan.getId())
          .isEqualTo(Verdict.ADMITTED);
    }
    if (!cluster.getRule().getConfiguration().getDamagedZones().equals(DamagedZones.NONE)) {
      cluster.changeConfiguration(DamagedZones.NONE, "release");
    }
  }

  /** Returns false if a node would repeat the plan's verdict, or refuse the plan. */
  private boolean isFiledAgain(Plan plan) {
    PlanId id;
    try {
      PlanValidator.validatePlan(plan, cluster.directory.getAirspace());
      id = PlanCodec.encodePlan(plan, cluster.directory.getAirspace()).id();
    } catch (RequestException unknownCorridor) {
      return false;
    }
    return cluster.findPlan(id) == null
        && !cluster.getRule().getConfiguration().isLostAndReplaced(id)
        && plan.replaces().stream()
            .allMatch(target ->
                cluster.findPlan(target) instanceof DecidedPlan saved
                    && !PlanStubs.isStub(saved)
                    && isLive(saved.plan().decodePlan()));
  }
}

package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.api.ConflictAnswer;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Archive;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.ConfigurationEdit;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DamagedZones;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.RetentionEdit;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.server.cluster.ClusterFileWriter;
import com.nightjar.skyway.server.maintenance.BackupChain;
import com.nightjar.skyway.server.maintenance.BackupFile;
import com.nightjar.skyway.server.maintenance.History;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Turns what survives of a cluster into a backup and a report. Equal inputs give equal outputs. */
public final class Salvage {
  static final String OPERATOR = "authority";
  private static final String REFERENCE = "salvage";

  private final SalvageRequest request;
  private final Survivors survivors;
  private final Consumer<String> progress;
  private final Reconstruction reconstruction;
  private final Coverage coverage;
  private final Layout layout;
  private final Airspace airspace;
  private final long cut;
  private final boolean mayNeedArchiveRepair;
  private final SalvagedHistory history;
  private final LaterVersions laterVersions;

  /** The version of the configuration, with the changes that are filed so far. */
  private long version;

  private Salvage(SalvageRequest request, Survivors survivors, Consumer<String> progress)
      throws IOException {
    this.request = request;
    this.survivors = survivors;
    this.progress = progress;
    reconstruction = new Reconstruction(survivors, progress);
    coverage = reconstruction.createCoverage();
    layout = reconstruction.findLastLayout();
    airspace = reconstruction.findLastAirspace();
    long knownPosition =
        Math.min(coverage.getLowestPosition(_ -> true), reconstruction.getLastPosition());
    cut =
        reconstruction.listAttemptsInDoubt().stream()
            .mapToLong(attempt -> attempt.position - 1)
            .reduce(knownPosition, Math::min);
    history =
        new SalvagedHistory(
            survivors,
            reconstruction,
            airspace,
            new History.Loss(request.cluster().getClusterId(), cut, reconstruction.createState()),
            progress);
    boolean lacksArchivedPlans = knownPosition < history.getAfter();
    if (lacksArchivedPlans && !request.isArchiveLost()) {
      throw new IOException(
          "the cluster has archived its plans through position %s, but a zone is known only through %s; add the archive directory with --backup, or state with --lost-archive that it is lost"
              .formatted(
                  Positions.formatPosition(history.getAfter()),
                  Positions.formatPosition(knownPosition)));
    }
    mayNeedArchiveRepair = checkLostChanges() || lacksArchivedPlans;
    laterVersions = new LaterVersions(reconstruction, coverage, history, cut);
  }

  /** Returns the path of the report that belongs to {@code backupFile}. */
  public static Path getReportFile(Path backupFile) {
    return backupFile.resolveSibling(backupFile.getFileName() + BackupChain.REPORT_SUFFIX);
  }

  /** Writes the new {@code backupFile}, which appears only once it and its report are complete. */
  public static SalvageReport salvageCluster(
      SalvageRequest request, Path backupFile, Consumer<String> progress) throws IOException {
    BackupFile.requireNewFile(backupFile);
    for (Path directory : request.dataDirectories()) {
      if (backupFile
          .toAbsolutePath()
          .normalize()
          .startsWith(directory.toAbsolutePath().normalize())) {
        throw new IOException(
            "the output %s must lie outside the data directory %s"
                .formatted(backupFile, directory));
      }
    }
    try (Survivors survivors = new Survivors(request, progress)) {
      return new Salvage(request, survivors, progress).writeOutputs(backupFile);
    }
  }

  static Plan createCancellation(PlanId target) {
    return Plan.ofCancellation(OPERATOR, REFERENCE, List.of(target));
  }

  /**
   * Reports the lost changes, and returns whether an archive change follows one. That lists only
   * the difference from the one before, so the kept plans must then be computed again.
   */
  private boolean checkLostChanges() {
    boolean affectsArchive = false;
    for (DecidedPlan placeholder : reconstruction.plans.listPlaceholders()) {
      long number = Configuration.Version.of(placeholder).number();
      affectsArchive |= placeholder.position() < history.getBase().removalPosition();
      survivors.damagedFiles.add(
          "no input has version %d of the configuration, so its change must be repeated"
              .formatted(number));
    }
    return affectsArchive;
  }

  private SalvageReport writeOutputs(Path backupFile) throws IOException {
    List<SalvageReport.Partition> partitions =
        IntStream.range(0, layout.shardMap().getPartitionCount())
            .mapToObj(this::describePartition)
            .toList();
    DamagedZones newDamage = findDamagedZones(partitions);
    OverloadRepair.Result repair =
        newDamage.equals(DamagedZones.NONE) && reconstruction.listAttemptsInDoubt().isEmpty()
            ? new OverloadRepair.Result(List.of(), Map.of())
            : repairOverloads();
    List<SalvageReport.Withdrawal> withdrawals = fileWithdrawals(repair);
    List<SalvageReport.PlanInDoubt> inDoubt =
        reconstruction.listAttemptsInDoubt().stream()
            .collect(
                Collectors.groupingBy(OpenAttempt::getId, LinkedHashMap::new, Collectors.toList()))
            .values()
            .stream()
            .map(this::resolvePlanInDoubt)
            .toList();
    version = reconstruction.plans.createConfiguration().getVersion();
    if (mayNeedArchiveRepair && history.findArchiveRepair() instanceof RetentionEdit edit) {
      history.extendArchive(edit, fileChange(edit, Archive.CHANGE_REFERENCE));
    }
    boolean hasDamagedZones = recordDamage(newDamage);
    Function<StateSummary, SalvageReport> createReport =
        summary ->
            new SalvageReport(
                summary.formatDigest(),
                Positions.formatPosition(cut),
                getTime(cut),
                Positions.formatPosition(history.getThrough()),
                reconstruction.replayedPlans.size(),
                partitions,
                layout.shardMap(),
                inDoubt,
                withdrawals,
                laterVersions.listMissingIds(),
                listPossiblyReplaced(repair, inDoubt),
                hasDamagedZones,
                request.lostNodes().stream().sorted().toList(),
                request.unreachableNodes().stream().sorted().toList(),
                List.copyOf(survivors.damagedFiles));
    progress.accept("writing " + backupFile);
    return createReport.apply(
        BackupFile.writeFile(
            backupFile,
            history,
            summary ->
                ClusterFileWriter.writePrivateFile(
                    getReportFile(backupFile),
                    ResponseJson.MAPPER
                            .writerWithDefaultPrettyPrinter()
                            .writeValueAsString(
                                ResponseJson.MAPPER.readTree(
                                    ResponseJson.formatResponse(createReport.apply(summary))))
                        + "\n")));
  }

  private OverloadRepair.Result repairOverloads() {
    progress.accept("checking that the live plans fit together");
    return new OverloadRepair(airspace, reconstruction, coverage, laterVersions).repairPlans();
  }

  private List<SalvageReport.Withdrawal> fileWithdrawals(OverloadRepair.Result repair) {
    List<SalvageReport.Withdrawal> withdrawals = new ArrayList<>();
    for (OverloadRepair.Withdrawal withdrawal : repair.withdrawals()) {
      var _ = history.admitPlan(withdrawal.replacement());
      Plan replacement = withdrawal.replacement().decodePlan();
      withdrawals.add(
          new SalvageReport.Withdrawal(
              withdrawal.plan().getId(),
              ConflictAnswer.of(withdrawal.verdict(), airspace),
              withdrawal.replacement().id(),
              replacement.findEnclosingWindow() == null ? null : replacement,
              withdrawal.plan().plan().decodePlan()));
    }
    return withdrawals;
  }

  /**
   * Files only a plain freeze again. It is always admitted, so no client has seen another verdict.
   */
  private SalvageReport.PlanInDoubt resolvePlanInDoubt(List<OpenAttempt> attempts) {
    EncodedPlan encoded = attempts.getFirst().payload.plan();
    Plan plan = encoded.decodePlan();
    boolean isCommitted = attempts.stream().anyMatch(attempt -> !attempt.committedShards.isEmpty());
    Replacement replacement = reconstruction.plans.findReplacement(encoded.id());
    boolean isRefiled =
        isCommitted
            && replacement == null
            && plan.reservations().isEmpty()
            && plan.replaces().isEmpty()
            && !plan.constraints().isEmpty()
            && plan.constraints().stream().allMatch(Constraint.Freeze.class::isInstance)
            && !laterVersions.listMissingIds().contains(encoded.id());
    return new SalvageReport.PlanInDoubt(
        encoded.id(),
        Positions.formatPosition(attempts.getFirst().position),
        isCommitted,
        isRefiled ? Positions.formatPosition(history.admitPlan(encoded)) : null,
        replacement == null ? null : replacement.id(),
        plan);
  }

  /** The cancellation of a freeze that is filed again may be missing or in doubt too. */
  private static Map<String, List<PlanId>> listPossiblyReplaced(
      OverloadRepair.Result repair, List<SalvageReport.PlanInDoubt> inDoubt) {
    Map<String, List<PlanId>> idsByOperator = new TreeMap<>();
    repair
        .possiblyReplaced()
        .forEach((operator, ids) -> idsByOperator.put(operator, new ArrayList<>(ids)));
    for (SalvageReport.PlanInDoubt entry : inDoubt) {
      if (entry.refiledPosition() != null) {
        idsByOperator
            .computeIfAbsent(entry.plan().operator(), _ -> new ArrayList<>())
            .add(entry.id());
      }
    }
    return idsByOperator;
  }

  private SalvageReport.Partition describePartition(int partition) {
    long knownPosition = coverage.getPartitionPosition(layout, partition);
    long position = Math.min(knownPosition, reconstruction.getLastPosition());
    return new SalvageReport.Partition(
        partition,
        layout.shardMap().getPartitionShard(partition),
        knownPosition == Coverage.COMPLETE,
        Positions.formatPosition(position),
        getTime(position));
  }

  /** A plan in doubt is missing from its zones, also in a complete partition. */
  private DamagedZones findDamagedZones(List<SalvageReport.Partition> partitions) {
    List<Integer> incomplete =
        partitions.stream()
            .filter(partition -> !partition.complete())
            .map(SalvageReport.Partition::partition)
            .toList();
    return new DamagedZones(
        incomplete.isEmpty()
            ? List.of()
            : List.of(new DamagedZones.PartitionSet(layout.shardMap(), incomplete)),
        reconstruction.listAttemptsInDoubt().stream()
            .filter(attempt -> !attempt.getId().isChange())
            .flatMapToInt(attempt ->
                IntStream.of(
                    reconstruction.plans.listZones(
                        attempt.payload.plan(), attempt.layout.airspace())))
            .filter(zone -> !incomplete.contains(layout.shardMap().getPartition(zone)))
            .boxed()
            .toList(),
        laterVersions.listMissingIds());
  }

  /**
   * Adds to the zones that are still damaged from an earlier salvage, and returns whether there are
   * any.
   */
  private boolean recordDamage(DamagedZones newDamage) {
    DamagedZones damage = reconstruction.plans.createConfiguration().getDamagedZones();
    for (DamagedZones part : newDamage.splitReplacedPlans()) {
      DamagedZones next = damage.addZones(part);
      if (!next.equals(damage)) {
        var _ = fileChange(next, REFERENCE);
      }
      damage = next;
    }
    return !damage.equals(DamagedZones.NONE);
  }

  /** Returns the position of the change. */
  private long fileChange(ConfigurationEdit edit, String reference) {
    Plan change = new ConfigurationChange(version++, edit).toPlan(OPERATOR, reference);
    return history.admitPlan(PlanCodec.encodePlan(change, airspace));
  }

  private Instant getTime(long position) {
    return ListedPlan.convertMicros(
        position == Positions.ORIGIN
            ? 0
            : Positions.getMicros(position) + reconstruction.getClockOffsetMicros());
  }
}

package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.cluster.ClusterOrigin;
import com.nightjar.skyway.server.cluster.ClusterOrigin.LostRange;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.server.maintenance.BackupChain;
import com.nightjar.skyway.server.maintenance.BackupFile;
import com.nightjar.skyway.server.maintenance.History;
import com.nightjar.skyway.server.maintenance.SalvageState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Finds the files of {@code --backup}, and the part of each that is this cluster's history. */
final class BackupInputs {
  /** It reaches the chains in a directory of the backup script's directories. */
  private static final int MAX_DIRECTORY_DEPTH = 4;

  /** A node that failed just after the first start may lack a later member's start position. */
  private static final long START_POSITION_TOLERANCE = Positions.createPosition(60_000_000, 0);

  /** What one pass over a file has found. */
  private final class Scan implements History.Visitor {
    long lastPlanPosition = Positions.ORIGIN;

    /** The position before the last consecutive plans that a salvage has filed. */
    long lastUnfiledPosition = Long.MAX_VALUE;

    /**
     * Whether a plan lies between this cluster's restore and its first start, where it has none.
     */
    boolean hasPlanBeforeStart;

    /** Null if the file is damaged after {@link #lastPlanPosition}. */
    @Nullable StateSummary summary;

    @Override
    public void visitPlan(DecidedPlan plan) {
      long frontier = plan.evidence().frontier();
      if (!SalvagedHistory.mayBeFiledBySalvage(plan)) {
        lastUnfiledPosition = Long.MAX_VALUE;
      } else if (lastUnfiledPosition == Long.MAX_VALUE || frontier != lastPlanPosition) {
        lastUnfiledPosition = frontier;
      }
      lastPlanPosition = plan.position();
      hasPlanBeforeStart |=
          plan.position() > cluster.getOrigin().position() && plan.position() < startPosition;
    }
  }

  private final ClusterDirectory cluster;
  private final KnownLayouts layouts;
  private final long startPosition;
  private final Consumer<String> onDamage;

  /** {@code startPosition} is the lowest that a survivor has, or the origin. */
  BackupInputs(
      ClusterDirectory cluster,
      KnownLayouts layouts,
      long startPosition,
      Consumer<String> onDamage) {
    this.startPosition = startPosition;
    this.cluster = cluster;
    this.layouts = layouts;
    this.onDamage = onDamage;
  }

  /** Refuses a path without any backup, and a backup of another cluster. */
  List<BackupSource> listSources(List<Path> paths, Consumer<String> progress) throws IOException {
    Map<Path, BackupFile> filesByPath = new TreeMap<>();
    for (Path path : paths) {
      openFiles(path.toRealPath()).forEach(file -> filesByPath.put(file.getPath(), file));
    }
    List<BackupSource> sources = new ArrayList<>();
    for (BackupFile file : filesByPath.values()) {
      progress.accept("checking " + file);
      BackupSource source = createSource(file);
      if (source.getLastPosition() > source.getStartPosition()) {
        sources.add(source);
      }
    }
    return sources;
  }

  private List<BackupFile> openFiles(Path path) throws IOException {
    List<BackupFile> files = new ArrayList<>();
    SortedSet<String> problems = new TreeSet<>();
    for (Path file : BackupChain.listFiles(path, MAX_DIRECTORY_DEPTH)) {
      try {
        files.add(new BackupFile(file.toRealPath()));
      } catch (IOException damage) {
        problems.add("%s is not read (%s)".formatted(file, damage.getMessage()));
      }
    }
    if (files.isEmpty()) {
      throw new IOException(
          "--backup %s has no readable backup or archive file%s"
              .formatted(path, problems.isEmpty() ? "" : ": " + problems.first()));
    }
    problems.forEach(onDamage);
    return files;
  }

  private BackupSource createSource(BackupFile file) throws IOException {
    if (file.findLineage() instanceof Lineage lineage
        && !lineage.sessionKey().equals(cluster.getLineage().sessionKey())) {
      throw new IOException(
          "%s belongs to another cluster than %s".formatted(file, cluster.getPath()));
    }
    Scan scan = new Scan();
    long through = file.getThrough();
    try {
      scan.summary = file.scanPlans(scan);
    } catch (IOException damage) {
      through = scan.lastPlanPosition;
      onDamage.accept(
          "%s is read only through position %s (%s)"
              .formatted(file, Positions.formatPosition(through), damage.getMessage()));
    }
    if (file.findLoss() instanceof History.Loss loss
        && loss.clusterId().equals(cluster.getClusterId())) {
      long lastPosition =
          loss.state() instanceof SalvageState state
              ? state.lastPosition()
              : Math.max(loss.cut(), scan.lastUnfiledPosition);
      return new EarlierSalvageSource(file, Math.min(through, lastPosition), loss, layouts);
    }
    long forkPosition = findForkPosition(file, scan);
    if (forkPosition < through) {
      onDamage.accept(
          "%s is read only through position %s, after which a restore has given up its history"
              .formatted(file, Positions.formatPosition(forkPosition)));
    }
    return new BackupSource(
        file, Math.min(through, forkPosition), forkPosition >= file.getThrough());
  }

  /**
   * Each restore that only the file's history or only the cluster's has undergone separates them.
   */
  private long findForkPosition(BackupFile file, Scan scan) {
    List<LostRange> ownRanges = cluster.getOrigin().lostRanges();
    LongStream.Builder forks = LongStream.builder();
    ownRanges.forEach(range -> forks.add(findForkPosition(file, scan, range)));
    if (file.findLineage() instanceof Lineage lineage) {
      lineage.lostRanges().stream()
          .filter(range -> ownRanges.stream().noneMatch(range::hasSameBackup))
          .forEach(range -> forks.add(range.after()));
    }
    // A predecessor's history ends at this cluster's origin, and this cluster's at a successor's.
    // Any other cluster may descend from another restore of this cluster's backup.
    if (findOtherOwner(file) instanceof Lineage.Owner owner) {
      forks.add(
          owner.isSuccessorOf(cluster.getClusterId())
              ? owner.originPosition()
              : cluster.getOrigin().position());
    }
    if (file.findLoss() instanceof History.Loss loss
        && ownRanges.stream().noneMatch(range -> isRestoredSalvage(file, scan, range))) {
      forks.add(loss.cut());
    }
    return forks.build().min().orElse(Long.MAX_VALUE);
  }

  private long findForkPosition(BackupFile file, Scan scan, LostRange range) {
    if (!(file.findLineage() instanceof Lineage lineage)) {
      return file.getThrough() >= range.before() ? Long.MAX_VALUE : range.after();
    }
    return lineage.lostRanges().stream()
        .filter(range::hasSameBackup)
        .mapToLong(
            other -> isSameRestore(file, other, range, scan) ? Long.MAX_VALUE : range.keptThrough())
        .max()
        .orElse(isRestoredSalvage(file, scan, range) ? range.keptThrough() : range.after());
  }

  private Lineage.@Nullable Owner findOtherOwner(BackupFile file) {
    return file.findLineage() instanceof Lineage lineage
            && lineage.owner() instanceof Lineage.Owner owner
            && !owner.clusterId().equals(cluster.getClusterId())
        ? owner
        : null;
  }

  /**
   * Unless the file's owner has made the restore, two restores of one backup differ only in their
   * ranges' end. Only the cluster's own range still grows.
   */
  private boolean isSameRestore(
      BackupFile file, LostRange fileRange, LostRange ownRange, Scan scan) {
    ClusterOrigin origin = cluster.getOrigin();
    if (ownRange.before() != origin.position()) {
      return origin.lostRanges().contains(fileRange);
    }
    if (findOtherOwner(file) instanceof Lineage.Owner owner
        && (fileRange.before() >= owner.originPosition()
            || !owner.isSuccessorOf(cluster.getClusterId()))) {
      return false;
    }
    return fileRange.before() >= ownRange.before()
        && !scan.hasPlanBeforeStart
        && (startPosition == Positions.ORIGIN
            || fileRange.before() <= startPosition + START_POSITION_TOLERANCE);
  }

  /**
   * Two salvages of one cluster can have equal ranges, but then only one has the origin's digest.
   */
  private boolean isRestoredSalvage(BackupFile file, Scan scan, LostRange range) {
    ClusterOrigin origin = cluster.getOrigin();
    return file.findLoss() instanceof History.Loss loss
        && range.hasSameBackup(new LostRange(loss.cut(), range.before(), file.getThrough()))
        && (range.before() != origin.position()
            || scan.summary == null
            || scan.summary
                .formatDigest()
                .equals(StateSummary.addDigests(origin.partitionDigests())));
  }
}

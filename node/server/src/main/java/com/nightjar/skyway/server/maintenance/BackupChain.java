package com.nightjar.skyway.server.maintenance;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.storage.StoreBase;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@link History} in backups or archive files, each of which starts where the previous one
 * ends.
 */
public final class BackupChain implements History {
  public static final String ARCHIVE_SUFFIX = ".archive";

  /** The report of a salvage lies beside its backup. */
  public static final String REPORT_SUFFIX = ".report.json";

  private final List<BackupFile> files = new ArrayList<>();

  /** Opens files, and directories of them, in any order. It refuses a gap or an overlap. */
  public BackupChain(List<Path> paths) throws IOException {
    this(paths, /* prefersFullBackup= */ false);
  }

  private BackupChain(List<Path> paths, boolean prefersFullBackup) throws IOException {
    for (Path path : paths) {
      List<Path> found = listFiles(path, /* maxDepth= */ 1);
      if (found.isEmpty()) {
        throw new IOException(
            path + " has no file; name a directory that directly contains one chain of files");
      }
      for (Path file : found) {
        files.add(new BackupFile(file));
      }
    }
    if (prefersFullBackup) {
      List<BackupFile> allFiles = List.copyOf(files);
      files.removeIf(file ->
          allFiles.stream()
              .anyMatch(other -> other.getAfter() <= file.getAfter() && coversEnd(other, file)));
    }
    files.sort(
        Comparator.comparingLong(BackupFile::getAfter).thenComparingLong(BackupFile::getThrough));
    if (files.getFirst().isIncremental()) {
      throw new IOException(
          "%s is incremental, and the backup that ends at position %s is missing"
              .formatted(files.getFirst(), Positions.formatPosition(files.getFirst().getAfter())));
    }
    for (int index = 1; index < files.size(); index++) {
      if (!prefersFullBackup || !coversEnd(files.get(index), files.get(index - 1))) {
        requireAdjacent(files.get(index - 1), files.get(index));
      }
    }
  }

  /**
   * Like the constructor, but it reads archive files only up to the start of the full backup, which
   * may predate their commit.
   */
  public static BackupChain openForRestore(List<Path> paths) throws IOException {
    return new BackupChain(paths, /* prefersFullBackup= */ true);
  }

  /**
   * Returns the archive files with every plan that has an effect from the Unix time {@code
   * startSeconds} on. A file above the cluster's range {@code archived} may predate a restore, and
   * then its base's cutoff is outdated.
   */
  public List<BackupFile> listFilesFrom(long startSeconds, ArchivedRange archived)
      throws IOException {
    int startIndex =
        (int)
                files.stream()
                    .takeWhile(file ->
                        file.getBase().range().cutoffSeconds() <= startSeconds
                            && (file.getAfter() < archived.through()
                                || archived.cutoffSeconds() <= startSeconds)
                            && !file.isIncremental())
                    .count()
            - 1;
    if (startIndex < 0) {
      throw createMissingStartError();
    }
    return List.copyOf(files.subList(startIndex, files.size()));
  }

  /** Refuses a chain that does not start with the first plan. */
  public void requireOrigin() throws IOException {
    if (getAfter() != Positions.ORIGIN) {
      throw createMissingStartError();
    }
  }

  /** Refuses a chain that ends before the position through which a cluster has removed plans. */
  public void requireReach(StoreBase archived) throws IOException {
    long archivedThrough = archived.range().through();
    if (getThrough() < archivedThrough && !isGapOfSalvage(files.getLast(), archived)) {
      throw new IOException(
          "%s ends at position %s, and the files from there to %s are missing"
              .formatted(
                  files.getLast(),
                  Positions.formatPosition(getThrough()),
                  Positions.formatPosition(archivedThrough)));
    }
  }

  @Override
  public Airspace getAirspace() {
    return files.getLast().getAirspace();
  }

  @Override
  public long getThrough() {
    return files.getLast().getThrough();
  }

  @Override
  public StoreBase getBase() {
    return files.getFirst().getBase();
  }

  @Override
  public @Nullable Lineage findLineage() {
    return files.getLast().findLineage();
  }

  @Override
  public @Nullable Loss findLoss() {
    return files.getLast().findLoss();
  }

  @Override
  public boolean mayLackLaterPlans() {
    return true;
  }

  /** Only a full backup has stubs, and it may follow archive files. */
  @Override
  public void scanStubs(RecordVisitor visitor) throws IOException {
    for (BackupFile file : files) {
      file.scanStubs(stub -> {
        if (getBase().range().isRemoved(stub.getPosition())) {
          visitor.visitRecord(stub);
        }
      });
    }
  }

  @Override
  public StateSummary scanPlans(Visitor visitor) throws IOException {
    StateSummary summary = scanFile(0, visitor);
    for (int index = 1; index < files.size(); index++) {
      BackupFile file = files.get(index);
      summary = scanGap(files.get(index - 1).getThrough(), summary, file, visitor);
      if (!file.getBase().summary().equals(summary)) {
        throw new IOException(
            "%s continues a history with digest %s, but %s ends with digest %s"
                .formatted(
                    file,
                    file.getBase().summary().formatDigest(),
                    files.get(index - 1),
                    summary.formatDigest()));
      }
      summary =
          scanFile(
              index,
              plan -> {
                if (plan.position() > file.getAfter()) {
                  visitor.visitPlan(plan);
                }
              });
    }
    return summary;
  }

  /** Adds the plans that {@code file} keeps above the previous file's end {@code after}. */
  private static StateSummary scanGap(
      long after, StateSummary summary, BackupFile file, Visitor visitor) throws IOException {
    if (countKeptPlansAbove(after, file.getBase()) == 0) {
      return summary;
    }
    ArchivedRange earlier = new ArchivedRange(after, 0, List.of());
    return scanPrefix(file, new StoreBase(earlier, after, summary), file.getAfter(), visitor);
  }

  /** Visits the plans of a file up to the start of the next, and returns the summary there. */
  private StateSummary scanFile(int index, Visitor visitor) throws IOException {
    BackupFile file = files.get(index);
    long end = index + 1 < files.size() ? files.get(index + 1).getAfter() : file.getThrough();
    return end >= file.getThrough()
        ? file.scanPlans(visitor)
        : scanPrefix(file, file.getBase(), end, visitor);
  }

  private static StateSummary scanPrefix(BackupFile file, StoreBase base, long end, Visitor visitor)
      throws IOException {
    DigestCheck prefix = new DigestCheck(visitor, base);
    file.scanPlans(
        (RecordVisitor)
            record -> {
              if (record.getPosition() <= end) {
                prefix.visitRecord(record);
              }
            });
    return prefix.getSummary();
  }

  /** Returns whether {@code backup} is a full backup with the last plans of an archive file. */
  private static boolean coversEnd(BackupFile backup, BackupFile archive) {
    return isArchiveFile(archive)
        && !isArchiveFile(backup)
        && !backup.isIncremental()
        && backup.getAfter() < archive.getThrough()
        && archive.getThrough() <= backup.getThrough();
  }

  public static boolean isArchiveFile(BackupFile file) {
    return file.getPath().toString().endsWith(ARCHIVE_SUFFIX);
  }

  private IOException createMissingStartError() {
    return new IOException(
        "%s starts at position %s, and the file that ends there is missing"
            .formatted(files.getFirst(), Positions.formatPosition(getAfter())));
  }

  /**
   * Returns {@code path}, or the backups and archive files in that directory, down to {@code
   * maxDepth} levels.
   */
  public static List<Path> listFiles(Path path, int maxDepth) throws IOException {
    if (!Files.isDirectory(path)) {
      return List.of(path);
    }
    List<Path> files = new ArrayList<>();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(path, "[!.]*")) {
      for (Path entry : entries) {
        if (Files.isDirectory(entry)) {
          if (maxDepth > 1 && !entry.endsWith("lost+found")) {
            files.addAll(listFiles(entry, maxDepth - 1));
          }
        } else if (Files.isRegularFile(entry)
            && !entry.toString().endsWith(BackupFile.PARTIAL_SUFFIX)
            && !entry.toString().endsWith(REPORT_SUFFIX)) {
          files.add(entry);
        }
      }
    }
    return files;
  }

  /**
   * A salvage can extend the archive by one position, without a file. It keeps any plan there, so
   * the counts tell such a gap from a missing file.
   */
  private static boolean isGapOfSalvage(BackupFile previous, StoreBase base) throws IOException {
    long length = base.range().through() - previous.getThrough();
    return length > 0
        && length < Positions.MAX_NODE_COUNT
        && countPlans(base.summary()) - countPlans(previous.scanPlans(_ -> {}))
            == countKeptPlansAbove(previous.getThrough(), base);
  }

  private static long countKeptPlansAbove(long position, StoreBase base) {
    return base.range().keptPositions().stream().filter(kept -> kept > position).count();
  }

  private static long countPlans(StateSummary summary) {
    return summary.admittedCount() + summary.excludedCount() + summary.quarantinedCount();
  }

  private static void requireAdjacent(BackupFile previous, BackupFile next) throws IOException {
    if (previous.getThrough() != next.getAfter() && !isGapOfSalvage(previous, next.getBase())) {
      throw new IOException(
          "%s ends at position %s, but %s starts at %s: %s"
              .formatted(
                  previous,
                  Positions.formatPosition(previous.getThrough()),
                  next,
                  Positions.formatPosition(next.getAfter()),
                  previous.getThrough() < next.getAfter()
                      ? "a file between them is missing"
                      : "they belong to different chains"));
    }
  }
}

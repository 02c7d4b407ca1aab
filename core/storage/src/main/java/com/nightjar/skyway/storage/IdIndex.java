package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.PlanId;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Finds the positions of stored plans by id or by label. Each checkpoint with plans adds a numbered
 * {@link IdRun}, and a background thread merges neighbours. A file's name has the first and last
 * number that it covers, so a merge commits by one rename. Any thread may read, and one adds runs.
 * See journal/id-runs.md.
 */
final class IdIndex implements AutoCloseable {
  private static final Pattern FILE_NAME =
      Pattern.compile("ids-([0-9]{1,18})-([0-9]{1,18})\\.run(\\.tmp)?");

  /** A run is merged with all later ones once that multiplies its size by this factor. */
  private static final int GROWTH_FACTOR = 6;

  /** A smaller run counts as this size, because the syncs dominate the cost of its merge. */
  private static final long MIN_COUNTED_PLANS = 4096;

  private record Span(long first, long last) {
    static Span parseName(Path file) {
      MatchResult name =
          FILE_NAME.matcher(String.valueOf(file.getFileName())).results().findFirst().orElseThrow();
      return new Span(Long.parseLong(name.group(1)), Long.parseLong(name.group(2)));
    }

    Path resolveFile(Path directory) {
      return directory.resolve("ids-" + first + "-" + last + ".run");
    }
  }

  private interface EntrySource {
    void writeTo(IdRun.Writer writer) throws IOException;
  }

  private final Path directory;
  private final BackgroundWorker merger;

  /** It is held for a whole merge. */
  private final Object mergeLock = new Object();

  /** The committed runs, from the oldest. A run is closed only after it has left this list. */
  private final AtomicReference<List<IdRun>> runs = new AtomicReference<>(List.of());

  private volatile boolean isMergingCancelled;
  private long runCount;

  /** Opens the runs 1 to {@code runCount}, and deletes what a crash has left besides. */
  IdIndex(Path directory, long runCount, Consumer<IOException> failureHandler) throws IOException {
    this.directory = directory;
    this.runCount = runCount;
    merger = new BackgroundWorker("store", failureHandler);
    try {
      openRuns();
    } catch (IOException | RuntimeException failure) {
      close();
      throw failure;
    }
  }

  /** Reads the runs 1 to {@code runCount}, and raises {@link CorruptDataException} for damage. */
  static void verifyRuns(Path directory, long runCount) throws IOException {
    for (Path file : selectRunFiles(directory, listFiles(directory), runCount)) {
      try (IdRun run = new IdRun(file)) {
        run.verifyPages(_ -> {});
      }
    }
  }

  /** Checks the runs on the disk, and raises {@link CorruptDataException} for damage. */
  void scrubRuns(ScrubPacer pacer) throws IOException {
    for (IdRun run : listRuns().reversed()) {
      try {
        run.verifyPages(pacer);
      } catch (CorruptDataException corruption) {
        if (isCurrent(run)) {
          throw corruption;
        }
      }
    }
  }

  /** A merge can replace the file of a run before it replaces the run. */
  private boolean isCurrent(IdRun run) {
    if (!listRuns().contains(run)) {
      return false;
    }
    synchronized (mergeLock) {
      return listRuns().contains(run);
    }
  }

  /** Returns the position of {@code id} if it is stored, and rarely those of other plans. */
  List<Long> listPositions(PlanId id) {
    List<Long> positions = new ArrayList<>();
    visitKey(
        IdEntries.getIdKey(id),
        Long.MIN_VALUE,
        position -> positions.contains(position) || positions.add(position));
    return positions;
  }

  /**
   * Visits a label's positions above {@code after}, some perhaps repeatedly. If {@code visitor}
   * returns false, higher positions may be omitted.
   */
  void visitLabel(long referenceHash, long after, LongPredicate visitor) {
    visitKey(referenceHash, after, visitor);
  }

  /** Durably writes the next run, and returns the run count that the caller must then store. */
  long writeRun(IdEntries entries) throws IOException {
    writeFile(new Span(runCount + 1, runCount + 1), entries.getPlanCount(), entries::writeTo);
    return runCount + 1;
  }

  /** Reports that the result of {@link #writeRun} is durable, and makes that run readable. */
  void commitRun() throws IOException {
    runCount++;
    appendRun(new IdRun(resolveFile(new Span(runCount, runCount))));
    var _ = merger.submitTask(this::mergeDueRuns);
  }

  /** Merges all runs into one without the plans that {@code range} removes. */
  void deleteRemovedPlans(ArchivedRange range) throws IOException {
    synchronized (mergeLock) {
      List<IdRun> inputs = listRuns();
      if (!inputs.isEmpty()) {
        mergeRuns(inputs, range::isRemoved);
      }
    }
  }

  /** Returns the size of the runs, without the output of a running merge. */
  long getByteCount() {
    return listRuns().stream().mapToLong(IdRun::getByteCount).sum();
  }

  /** Ends the running merge, and starts no more. */
  void cancelMerges() {
    isMergingCancelled = true;
  }

  @Override
  public void close() {
    cancelMerges();
    merger.close();
    listRuns().forEach(IdRun::close);
  }

  private List<IdRun> listRuns() {
    return Objects.requireNonNull(runs.get());
  }

  private void appendRun(IdRun run) {
    runs.updateAndGet(earlier -> Stream.concat(earlier.stream(), Stream.of(run)).toList());
  }

  /** A reader takes no lock. It starts again if a merge has closed one of its runs. */
  private void visitKey(long key, long after, LongPredicate visitor) {
    List<IdRun> current = listRuns();
    try {
      current.forEach(run -> run.visitPositions(key, after, visitor));
    } catch (IllegalStateException failure) {
      if (current.equals(listRuns())) {
        throw failure;
      }
      visitKey(key, after, visitor);
    }
  }

  private void openRuns() throws IOException {
    List<Path> files = listFiles(directory);
    // A killed process may have left the rename of a merge in a volatile cache.
    DurableFiles.syncPath(directory);
    List<Path> runFiles = selectRunFiles(directory, files, runCount);
    for (Path file : files) {
      if (runFiles.contains(file)) {
        appendRun(new IdRun(file));
      } else {
        Files.delete(file);
      }
    }
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .filter(file -> FILE_NAME.matcher(String.valueOf(file.getFileName())).matches())
          .sorted(
              Comparator.comparing(
                  Span::parseName,
                  Comparator.comparingLong(Span::first).thenComparingLong(span -> -span.last())))
          .toList();
    }
  }

  /** Returns those of the sorted {@code files} that hold the runs 1 to {@code runCount}. */
  private static List<Path> selectRunFiles(Path directory, List<Path> files, long runCount) {
    List<Path> selected = new ArrayList<>();
    long nextNumber = 1;
    for (Path file : files) {
      Span span = Span.parseName(file);
      if (span.first() == nextNumber
          && span.last() <= runCount
          && file.equals(span.resolveFile(directory))) {
        selected.add(file);
        nextNumber = span.last() + 1;
      }
    }
    if (nextNumber <= runCount) {
      throw new CorruptDataException(directory, "id run %d is missing".formatted(nextNumber));
    }
    return selected;
  }

  private boolean mergeDueRuns() throws IOException {
    synchronized (mergeLock) {
      List<IdRun> current = listRuns();
      int startIndex = current.size();
      long totalCount = 0;
      for (int index = current.size() - 1; index >= 0; index--) {
        long planCount = Math.max(MIN_COUNTED_PLANS, current.get(index).getPlanCount());
        totalCount += planCount;
        startIndex = totalCount >= GROWTH_FACTOR * planCount ? index : startIndex;
      }
      if (startIndex == current.size()) {
        return false;
      }
      try {
        mergeRuns(current.subList(startIndex, current.size()), _ -> false);
        return true;
      } catch (IOException failure) {
        if (!isMergingCancelled) {
          LoggerFactory.getLogger(IdIndex.class)
              .error(
                  "Cannot merge the ids in {}; the next checkpoint tries again",
                  directory,
                  failure);
        }
        return false;
      }
    }
  }

  private void mergeRuns(List<IdRun> inputs, LongPredicate isRemoved) throws IOException {
    Span span =
        new Span(
            Span.parseName(inputs.getFirst().file).first(),
            Span.parseName(inputs.getLast().file).last());
    writeFile(
        span,
        inputs.stream().mapToLong(IdRun::getPlanCount).sum(),
        writer -> mergeEntries(inputs, isRemoved, writer));
    IdRun output = new IdRun(resolveFile(span));
    runs.updateAndGet(current ->
        current.stream().map(run -> inputs.contains(run) ? output : run).distinct().toList());
    inputs.forEach(IdRun::close);
    for (IdRun input : inputs) {
      if (!input.file.equals(output.file)) {
        Files.delete(input.file);
      }
    }
  }

  private void mergeEntries(List<IdRun> inputs, LongPredicate isRemoved, IdRun.Writer writer)
      throws IOException {
    IdRun.Cursor[] cursors =
        inputs.stream()
            .map(IdRun::openCursor)
            .filter(IdRun.Cursor::readEntry)
            .toArray(IdRun.Cursor[]::new);
    for (int cursorCount = cursors.length; cursorCount > 0; ) {
      if (isMergingCancelled) {
        throw new InterruptedIOException("the store is closed");
      }
      int lowestIndex = 0;
      for (int index = 1; index < cursorCount; index++) {
        lowestIndex = cursors[lowestIndex].isAbove(cursors[index]) ? index : lowestIndex;
      }
      IdRun.Cursor lowest = cursors[lowestIndex];
      if (!isRemoved.test(lowest.position)) {
        writer.addEntry(lowest.key, lowest.position);
      }
      if (!lowest.readEntry()) {
        cursors[lowestIndex] = cursors[--cursorCount];
      }
    }
  }

  private void writeFile(Span span, long planCapacity, EntrySource source) throws IOException {
    Path file = resolveFile(span);
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try (FileChannel channel =
        FileChannel.open(temporaryFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      IdRun.Writer writer = new IdRun.Writer(channel, planCapacity);
      source.writeTo(writer);
      writer.finishRun();
      DurableFiles.renameFile(temporaryFile, file);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  private Path resolveFile(Span span) {
    return span.resolveFile(directory);
  }
}

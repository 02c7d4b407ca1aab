package com.nightjar.skyway.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanRecord;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The scrubs of an open store's indexes, and of an open log. */
@Timeout(300)
class ScrubTest {
  private static final ScrubPacer UNLIMITED = _ -> {};

  enum Fault {
    FLIP,
    TRUNCATE,
    DELETE
  }

  private final List<DecidedPlan> plans = TestPlans.createHistory(1, 500);
  @TempDir private Path directory;

  static Stream<Arguments> listStoreCases() {
    return Stream.of(
            "plans.descriptors",
            "index/*.run",
            "index/*.sst",
            "index/CURRENT",
            "index/MANIFEST-*",
            "stubs/*.sst",
            "stubs/CURRENT",
            "stubs/MANIFEST-*")
        .flatMap(pattern -> Stream.of(Fault.values()).map(fault -> Arguments.of(pattern, fault)));
  }

  static Stream<Arguments> listLogCases() {
    return Stream.of(1, 2, 3)
        .flatMap(number -> Stream.of(Fault.values()).map(fault -> Arguments.of(number, fault)));
  }

  @ParameterizedTest
  @MethodSource("listStoreCases")
  void reportsDamagedFileOfStore(String pattern, Fault fault) throws IOException {
    writeStore();
    try (DiskPlanStore store = openStore()) {
      store.scrubIndexes(UNLIMITED);
      damageFile(findFile(pattern), fault, 10);

      assertThatThrownBy(() -> store.scrubIndexes(UNLIMITED))
          .isInstanceOf(CorruptDataException.class);
    }
  }

  @Test
  void reportsFlipInEveryPartOfTable() throws IOException {
    writeStore();
    Path table = findFile("index/*.sst");
    // The footer, of 53 bytes, has unused ones.
    for (int offset = 0; offset < Files.size(table) - 53; offset += 97) {
      TestFiles.invertByte(table, offset);
      assertThatThrownBy(
              () -> IndexDatabase.verifyTable(table), "offset %d of %d", offset, Files.size(table))
          .isInstanceOf(CorruptDataException.class);
      TestFiles.invertByte(table, offset);
    }
  }

  @Test
  void takesNoMergeOrCompactionForDamage() throws IOException {
    try (DiskPlanStore store = openStore()) {
      CompletableFuture<Void> writes =
          CompletableFuture.runAsync(
              () -> plans.subList(0, 100).forEach(plan -> writeCheckpoint(store, plan)));
      try {
        while (!writes.isDone()) {
          store.scrubIndexes(_ -> LockSupport.parkNanos(5_000_000));
        }
      } finally {
        writes.join();
      }
    }
  }

  /** Segment 1 is full, 2 is being written, and 3 is prepared. */
  @ParameterizedTest
  @MethodSource("listLogCases")
  void replacesDamagedLogSegment(int number, Fault fault) throws Exception {
    NavigableMap<Long, ByteBuffer> records = new TreeMap<>();
    try (TestLog test = new TestLog(directory)) {
      writeRecords(test, records, 9);
      // A prepared segment has its name before the writer can see it.
      while (countScrubbedBytes(test) < 3 * TestLog.SEGMENT_BYTES) {
        LockSupport.parkNanos(1_000_000);
      }
      damageFile(
          LogSegment.resolveFile(directory, number),
          fault,
          number == 3 ? 10 : LogFrame.BLOCK_BYTES + 30);

      test.log.scrubSegments(UNLIMITED);
      test.log.truncateBefore(10);
      writeRecords(test, records, 2);
    }

    try (TestLog test = new TestLog(directory)) {
      assertThat(test.replayedRecords).containsAllEntriesOf(records.tailMap(10L));
    }
  }

  private static long countScrubbedBytes(TestLog test) throws IOException {
    long[] total = {0};
    test.log.scrubSegments(byteCount -> total[0] += byteCount);
    return total[0];
  }

  private static void writeRecords(TestLog test, NavigableMap<Long, ByteBuffer> records, int count)
      throws InterruptedException {
    for (int index = 0; index < count; index++) {
      ByteBuffer record = TestLog.createRecord(records.size(), 100);
      records.put(test.writeRecord(record), record);
    }
  }

  private static void writeCheckpoint(DiskPlanStore store, DecidedPlan plan) {
    TestPlans.appendPlans(store, List.of(plan));
    while (store.getDurableThrough() < plan.position()) {
      store.requestCheckpoint();
      LockSupport.parkNanos(1_000_000);
    }
  }

  private void writeStore() throws IOException {
    try (DiskPlanStore store = openStore()) {
      plans.forEach(plan -> store.addStub(new PlanRecord(plan, null)));
      TestPlans.appendPlans(store, plans);
    }
  }

  /** Returns the largest file that matches {@code pattern}. */
  private Path findFile(String pattern) throws IOException {
    Path path = directory.resolve(pattern);
    NavigableMap<Long, Path> filesBySize = new TreeMap<>();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(path.resolveSibling(""), String.valueOf(path.getFileName()))) {
      files.forEach(file -> filesBySize.put(file.toFile().length(), file));
    }
    return filesBySize.sequencedValues().getLast();
  }

  private static void damageFile(Path file, Fault fault, int offset) throws IOException {
    try (RandomAccessFile access = new RandomAccessFile(file.toFile(), "rw")) {
      switch (fault) {
        case FLIP -> {
          access.seek(offset);
          int value = access.read();
          access.seek(offset);
          access.write(value ^ 1);
        }
        case TRUNCATE -> access.setLength(offset);
        case DELETE -> Files.delete(file);
      }
    }
  }

  private DiskPlanStore openStore() throws IOException {
    return DiskPlanStore.open(
        directory, StateIdentity.createStandalone(TestPlans.SHARD), TestPlans.SHARD_MAP, _ -> {});
  }
}

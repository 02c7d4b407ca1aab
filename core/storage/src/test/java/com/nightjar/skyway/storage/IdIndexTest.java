package com.nightjar.skyway.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.PlanId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class IdIndexTest {
  /** The plan at position N has the id at index N - 1. Every third has the reference hash 0. */
  private final List<PlanId> ids = new ArrayList<>();

  private final Random random = new Random(1);
  private final List<IOException> failures = new CopyOnWriteArrayList<>();

  @TempDir private Path directory;

  @AfterEach
  void requireNoFailure() {
    assertThat(failures).isEmpty();
  }

  @Test
  void findsIdsAndReferencesDuringMergesAndAfterRestart() throws Exception {
    try (IdIndex index = openIndex(0)) {
      addRun(index, 1);
      PlanId firstId = ids.getFirst();
      AtomicBoolean isWriting = new AtomicBoolean(true);
      CompletableFuture<Void> reader =
          CompletableFuture.runAsync(() -> {
            while (isWriting.get()) {
              assertThat(index.listPositions(firstId)).containsExactly(1L);
            }
          });
      for (int run = 1; run < 100; run++) {
        addRun(index, 1 + random.nextInt(1 << random.nextInt(15)));
      }
      while (listRunFiles().size() > 12) {
        Thread.sleep(1);
      }
      isWriting.set(false);
      reader.get();
    }

    try (IdIndex index = openIndex(100)) {
      assertContent(index);
    }
  }

  @Test
  void dropsUncommittedRunAndInputsOfInterruptedMerge() throws Exception {
    Path firstFile = directory.resolve("ids-1-1.run");
    byte[] firstContent;
    try (IdIndex index = openIndex(0)) {
      addRun(index, 100);
      firstContent = Files.readAllBytes(firstFile);
      for (int run = 1; run < 6; run++) {
        addRun(index, 100);
      }
      while (Files.exists(firstFile)) {
        Thread.sleep(1);
      }
      index.writeRun(createEntries(1));
    }
    PlanId uncommittedId = ids.removeLast();
    Files.write(firstFile, firstContent);

    try (IdIndex index = openIndex(6)) {
      assertContent(index);
      assertThat(index.listPositions(uncommittedId)).isEmpty();
    }
    assertThat(listRunFiles()).containsExactly(directory.resolve("ids-1-6.run"));
  }

  @Test
  void damageInAnyPageIsCorruption() throws Exception {
    try (IdIndex index = openIndex(0)) {
      addRun(index, 700);
    }
    Path file = listRunFiles().getFirst();

    for (int offset = 0; offset < Files.size(file); offset += WordPages.PAGE_BYTES) {
      int damagedOffset = offset + random.nextInt(WordPages.PAGE_BYTES);
      TestFiles.invertByte(file, damagedOffset);
      assertThatThrownBy(this::readOnlyRun).isInstanceOf(CorruptDataException.class);
      TestFiles.invertByte(file, damagedOffset);
    }
    readOnlyRun();
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 9 * WordPages.PAGE_BYTES));
    assertThatThrownBy(() -> openIndex(1)).isInstanceOf(CorruptDataException.class);
  }

  private void readOnlyRun() throws IOException {
    try (IdIndex index = openIndex(1)) {
      assertContent(index);
    }
  }

  private void assertContent(IdIndex index) {
    for (int position = 1; position <= ids.size(); position++) {
      assertThat(index.listPositions(ids.get(position - 1))).contains((long) position);
    }
    List<Long> positions = new ArrayList<>();
    index.visitLabel(0, 30, positions::add);
    assertThat(positions)
        .isEqualTo(
            LongStream.rangeClosed(31, ids.size())
                .filter(position -> position % 3 == 0)
                .boxed()
                .toList());
  }

  private void addRun(IdIndex index, int planCount) throws IOException {
    index.writeRun(createEntries(planCount));
    index.commitRun();
  }

  private IdEntries createEntries(int planCount) {
    IdEntries entries = new IdEntries(planCount);
    for (int count = 0; count < planCount; count++) {
      ids.add(
          new PlanId(
              ids.size() % 3 == 2 ? 7 : random.nextLong(), random.nextLong(), random.nextLong()));
      entries.addPlan(ids.size(), ids.getLast());
    }
    return entries;
  }

  private List<Path> listRunFiles() throws IOException {
    return TestFiles.listFiles(directory, ".run");
  }

  private IdIndex openIndex(long runCount) throws IOException {
    return new IdIndex(directory, runCount, failures::add);
  }
}

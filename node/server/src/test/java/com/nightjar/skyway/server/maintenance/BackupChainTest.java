package com.nightjar.skyway.server.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.storage.StoreBase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupChainTest {
  private final TestHistory history = TestHistory.createTraffic(30);
  @TempDir private Path directory;

  private record Increment(TestHistory whole, StoreBase base) implements History {
    @Override
    public Airspace getAirspace() {
      return whole.getAirspace();
    }

    @Override
    public long getThrough() {
      return whole.getThrough();
    }

    @Override
    public StoreBase getBase() {
      return base;
    }

    @Override
    public boolean isIncremental() {
      return true;
    }

    @Override
    public StateSummary scanPlans(Visitor visitor) throws IOException {
      return whole.scanPlans(new DigestCheck(visitor, base));
    }
  }

  @Test
  void joinsFilesInAnyOrderAndIgnoresPartialOnes() throws IOException {
    writeIncrement("a", TestHistory.createTraffic(20), history);
    writeIncrement("b", TestHistory.createTraffic(10), TestHistory.createTraffic(20));
    writeFullBackup("c", 10);
    Files.writeString(directory.resolve("d.1.partial"), "");

    BackupChain chain = new BackupChain(List.of(directory));

    assertThat(TestHistory.listPlans(chain)).isEqualTo(history.plans);
    assertThat(chain.scanPlans(_ -> {})).isEqualTo(history.scanPlans(_ -> {}));
    assertThat(chain.getThrough()).isEqualTo(history.getThrough());
  }

  @Test
  void namesTheFilesAroundMissingOrOverlappingLink() throws IOException {
    Path full = writeFullBackup("full", 10);
    Path last = writeIncrement("last", TestHistory.createTraffic(20), history);
    Path longer = writeFullBackup("longer", 25);

    assertThatThrownBy(() -> new BackupChain(List.of(last)))
        .hasMessageContainingAll(last + " is incremental", "missing");
    assertThatThrownBy(() -> new BackupChain(List.of(full, last)))
        .hasMessageContainingAll(full.toString(), last.toString(), "missing");
    assertThatThrownBy(() -> new BackupChain(List.of(longer, last)))
        .hasMessageContainingAll(longer.toString(), last.toString(), "different chains");
  }

  @Test
  void restoreRefusesOverlapThatNoFullBackupCovers() throws IOException {
    Path archive = writeFullBackup("plans-0000000000000000.archive", 20);
    Path shorter = writeFullBackup("shorter", 10);
    Path longer = writeFullBackup("longer", 25);
    Path increment = writeIncrement("increment", TestHistory.createTraffic(10), history);

    for (List<Path> paths :
        List.of(List.of(archive, shorter), List.of(shorter, longer), List.of(archive, increment))) {
      assertThatThrownBy(() -> BackupChain.openForRestore(paths))
          .hasMessageContaining("different chains");
    }
  }

  @Test
  void namesLinkOfAnotherHistoryAtTheSamePosition() throws IOException {
    TestHistory other = TestHistory.createTraffic(9);
    DecidedPlan _ = other.reserveCells(TestHistory.FIRST_CELL);
    Path full = writeFullBackup("full", 10);
    Path foreign = writeIncrement("foreign", other, history);

    assertThatThrownBy(() -> new BackupChain(List.of(full, foreign)).scanPlans(_ -> {}))
        .hasMessageContainingAll(foreign + " continues a history with digest", full.toString());
  }

  @Test
  void acceptsPositionThatSalvageHasAddedToTheArchiveUnlessItsPlanIsMissing() throws IOException {
    TestHistory first = TestHistory.createTraffic(10);
    ArchivedRange range = new ArchivedRange(first.getThrough(), 0, List.of());
    first.through--;
    Path full = directory.resolve("full");
    BackupFile.writeFile(full, first);
    StoreBase base = new StoreBase(range, 0, first.scanPlans(_ -> {}));
    Path next = directory.resolve("next");
    BackupFile.writeFile(next, new Increment(history, base));

    new BackupChain(List.of(full)).requireReach(base);
    assertThat(TestHistory.listPlans(new BackupChain(List.of(full, next))))
        .isEqualTo(history.plans);
    StoreBase withPlan = new StoreBase(range, 0, TestHistory.createTraffic(11).scanPlans(_ -> {}));
    assertThatThrownBy(() -> new BackupChain(List.of(full)).requireReach(withPlan))
        .hasMessageContaining("missing");
  }

  @Test
  void readsPlanAtPositionThatSalvageHasAddedToTheArchive() throws IOException {
    long position = history.plans.get(10).position();
    ArchivedRange range = new ArchivedRange(position, 0, List.of(position));
    StoreBase base = new StoreBase(range, 0, TestHistory.createTraffic(11).scanPlans(_ -> {}));
    Path next = directory.resolve("next");
    BackupFile.writeFile(next, new Increment(history, base));

    assertThat(TestHistory.listPlans(new BackupChain(List.of(writeFullBackup("full", 10), next))))
        .isEqualTo(history.plans);
  }

  private Path writeFullBackup(String name, int planCount) throws IOException {
    BackupFile.writeFile(directory.resolve(name), TestHistory.createTraffic(planCount));
    return directory.resolve(name);
  }

  private Path writeIncrement(String name, TestHistory previous, TestHistory whole)
      throws IOException {
    ArchivedRange range = new ArchivedRange(previous.getThrough(), 0, List.of());
    BackupFile.writeFile(
        directory.resolve(name),
        new Increment(whole, new StoreBase(range, 0, previous.scanPlans(_ -> {}))));
    return directory.resolve(name);
  }
}

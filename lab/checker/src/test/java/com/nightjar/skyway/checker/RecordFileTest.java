package com.nightjar.skyway.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.OccupancyEntry;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RecordFileTest {
  private static final HistoryEntry.Exchange EXCHANGE =
      new HistoryEntry.Exchange(Outcome.ANSWERED, 100, 190, 7);
  private static final long CELL = 0x8926cb91287ffffL;
  private static final List<HistoryEntry> ENTRIES =
      List.of(
          new HistoryEntry.Submission(
              EXCHANGE,
              new PlanId(1, 2, 3),
              9,
              8,
              Verdict.createExcluded(Conflict.createNoise(5, CELL, List.of(new PlanId(4, 5, 6))))),
          new HistoryEntry.Read(
              EXCHANGE,
              CellSet.of(CELL),
              Window.ofSeconds(60, 120),
              9,
              List.of(new OccupancyEntry(CELL, 1, 1, 2, 4))));

  private Path file;

  @BeforeEach
  void writeHistory(@TempDir Path directory) throws IOException {
    file = directory.resolve("history");
    try (RecordFile.Appender<HistoryEntry> appender = RecordFile.HISTORY.createFile(file)) {
      for (HistoryEntry entry : ENTRIES) {
        appender.appendRecord(entry);
      }
    }
  }

  @Test
  void readsWhatWasWritten() throws IOException {
    assertThat(RecordFile.HISTORY.readFile(file)).isEqualTo(ENTRIES);
  }

  @Test
  void refusesAnotherFormat() {
    assertThatThrownBy(() -> RecordFile.LISTING.readFile(file))
        .hasMessageContaining("skyway listing 2");
  }

  @Test
  void refusesEveryTruncation() throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    for (int length = 0; length < bytes.length; length++) {
      Files.write(file, Arrays.copyOf(bytes, length));
      assertThatThrownBy(() -> RecordFile.HISTORY.readFile(file))
          .hasMessageContaining("is not a complete");
    }
  }

  @Test
  void refusesWrongChecksum() throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - 6] ^= 1;
    Files.write(file, bytes);
    assertThatThrownBy(() -> RecordFile.HISTORY.readFile(file))
        .hasMessageContaining("is not a complete");
  }
}

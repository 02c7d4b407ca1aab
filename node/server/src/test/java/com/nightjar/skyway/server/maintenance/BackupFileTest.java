package com.nightjar.skyway.server.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.StateSummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupFileTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 12_000})
  void keepsPlansPositionAirspaceAndDigest(int planCount) throws IOException {
    TestHistory history = TestHistory.createTraffic(planCount);
    Path file = directory.resolve("new/backup");
    StateSummary summary = BackupFile.writeFile(file, history);

    BackupFile backup = new BackupFile(file);
    assertThat(TestHistory.listPlans(backup)).isEqualTo(history.plans);
    assertThat(backup.scanPlans(_ -> {})).isEqualTo(summary);
    assertThat(backup.getThrough()).isEqualTo(history.getThrough());
    assertThat(backup.getAirspace().getConfig()).isEqualTo(AirspaceConfig.DEFAULT);
  }

  @Test
  void refusesEveryTruncationAndEveryDamagedByte() throws IOException {
    Path file = directory.resolve("backup");
    BackupFile.writeFile(file, TestHistory.createTraffic(5));
    byte[] original = Files.readAllBytes(file);
    for (int offset = 0; offset < original.length; offset++) {
      byte[] damaged = original.clone();
      damaged[offset] ^= (byte) 0x80;
      for (byte[] content : List.of(damaged, Arrays.copyOf(original, offset))) {
        Files.write(file, content);
        assertThatThrownBy(() -> TestHistory.listPlans(new BackupFile(file)))
            .isInstanceOf(IOException.class)
            .hasMessageStartingWith(file.toString());
      }
    }
  }

  @Test
  void deletesOnlyPartialFilesOfSameOutput() throws IOException {
    Path partialFile = Files.createTempFile(directory, "backup[1].", BackupFile.PARTIAL_SUFFIX);
    Path otherFile = Files.createTempFile(directory, "backup[1].2.", BackupFile.PARTIAL_SUFFIX);

    BackupFile.writeFile(directory.resolve("backup[1]"), TestHistory.createTraffic(1));

    assertThat(partialFile).doesNotExist();
    assertThat(otherFile).exists();
  }

  @Test
  void neverOverwritesFile() throws IOException {
    Path file = Files.writeString(directory.resolve("backup"), "earlier");
    assertThatThrownBy(() -> BackupFile.writeFile(file, TestHistory.createTraffic(1)))
        .hasMessageContaining("exists");
    assertThat(file).hasContent("earlier");
  }
}

package com.nightjar.skyway.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class StartMarkersTest {
  private static final Instant CREATION_TIME = Instant.parse("2027-01-01T00:00:00Z");
  private static final Instant DEADLINE = CREATION_TIME.plus(ClusterDirectory.FIRST_START_PERIOD);
  private static final Instant EARLIER_BOOT_TIME = CREATION_TIME.minusSeconds(1);
  private static final Instant LATER_BOOT_TIME = CREATION_TIME.plusSeconds(1);

  private Path memoryDirectory;
  private Path diskDirectory;

  /** The default temporary directory can be a tmpfs. */
  @BeforeEach
  void createDirectories() throws IOException {
    memoryDirectory = Files.createTempDirectory(Path.of("/dev/shm"), "skyway-test-");
    diskDirectory = Files.createTempDirectory(Path.of("target"), "markers-");
  }

  @AfterEach
  void deleteDirectories() throws IOException {
    Directories.deleteTree(memoryDirectory);
    Directories.deleteTree(diskDirectory);
  }

  @Test
  void findsMarkerInAnyDirectoryOnlyAfterItIsWritten() {
    StartMarkers markers = openMarkers(diskDirectory, memoryDirectory);
    assertThat(markers.hasMarker()).isFalse();
    markers.writeMarkers();
    assertThat(openMarkers(diskDirectory).hasMarker()).isTrue();
    assertThat(openMarkers(diskDirectory.resolve("new"), memoryDirectory).hasMarker()).isTrue();
  }

  @Test
  void keepsDeadlineOnlyIfMarkerWouldHaveSurvived() throws IOException {
    Path unusableDirectory = Files.createFile(diskDirectory.resolve("file")).resolve("markers");
    StartMarkers inMemory = openMarkers(unusableDirectory, memoryDirectory);
    assertThat(inMemory.limitDeadline(DEADLINE, EARLIER_BOOT_TIME)).isEqualTo(DEADLINE);
    assertThat(inMemory.limitDeadline(DEADLINE, LATER_BOOT_TIME)).isEqualTo(Instant.EPOCH);
    assertThat(openMarkers(unusableDirectory).limitDeadline(DEADLINE, EARLIER_BOOT_TIME))
        .isEqualTo(Instant.EPOCH);
    assertThat(openMarkers(diskDirectory).limitDeadline(DEADLINE, LATER_BOOT_TIME))
        .isEqualTo(DEADLINE);
  }

  @Test
  void deletesOldestMarkersBeyondLimit() throws IOException {
    for (int index = 0; index < MachineFiles.MAX_FILE_COUNT; index++) {
      Files.setLastModifiedTime(
          Files.createFile(memoryDirectory.resolve("other-" + index)), FileTime.fromMillis(index));
    }
    openMarkers(memoryDirectory).writeMarkers();
    assertThat(memoryDirectory.toFile().list())
        .hasSize(MachineFiles.MAX_FILE_COUNT)
        .contains("marker")
        .doesNotContain("other-0");
  }

  private static StartMarkers openMarkers(Path... directories) {
    StartMarkers markers = new StartMarkers("marker");
    for (Path directory : directories) {
      markers.addDirectory(directory);
    }
    return markers;
  }
}

package com.nightjar.skyway.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.replication.RestartRecord;
import com.nightjar.skyway.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class RestartRecordFileTest {
  private static final RestartRecord RECORD =
      new RestartRecord(3, 2, 1, 7, new RestartRecord.Heartbeat(8, 9));

  private Path root;
  private Path directory;
  private long bootTimeMillis;

  @BeforeEach
  void writeRecord() throws IOException {
    root = Files.createTempDirectory(Path.of("/dev/shm"), "skyway-test-");
    directory = root.resolve("records");
    try (RestartRecordFile file = openFile()) {
      assertThat(file.readRecord()).isEqualTo(RestartRecord.NONE);
      file.writeRecord(RECORD);
    }
  }

  @AfterEach
  void deleteRecords() throws IOException {
    Directories.deleteTree(root);
  }

  @Test
  void keepsRecordUntilBootTimeChanges() throws IOException {
    assertThat(readRecord()).isEqualTo(RECORD);
    assertThat(readRecord()).isEqualTo(RECORD);
    bootTimeMillis += 3_000;
    assertThat(readRecord()).isEqualTo(RestartRecord.NONE);
  }

  @Test
  void readsRecordOfEarlierReleaseWithoutHeartbeat() throws IOException {
    Path file = directory.resolve("node");
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 36));
    assertThat(readRecord()).isEqualTo(new RestartRecord(3, 2, 1, 7, RestartRecord.Heartbeat.NONE));
  }

  @Test
  void ignoresDirectoryThatOtherUsersCanWrite() throws IOException {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));
    assertThat(readRecord()).isEqualTo(RestartRecord.NONE);
  }

  @Test
  void ignoresSymbolicLink() throws IOException {
    directory = Files.createSymbolicLink(root.resolve("link"), directory);
    assertThat(readRecord()).isEqualTo(RestartRecord.NONE);
  }

  @Test
  void leavesRecordToReplicaThatHasItOpen() throws IOException {
    try (RestartRecordFile owner = openFile();
        RestartRecordFile duplicate = openFile()) {
      assertThat(duplicate.readRecord()).isEqualTo(RestartRecord.NONE);
      duplicate.writeRecord(new RestartRecord(6, 5, 4, 0, RestartRecord.Heartbeat.NONE));
      assertThat(owner.readRecord()).isEqualTo(RECORD);
    }
  }

  @Test
  @Timeout(10)
  void recreatesDeletedDirectory() throws IOException {
    try (RestartRecordFile file = openFile()) {
      Directories.deleteTree(directory);
      while (Files.notExists(directory) && !Thread.currentThread().isInterrupted()) {
        file.writeRecord(RECORD);
      }
    }
    assertThat(readRecord()).isEqualTo(RECORD);
  }

  @Test
  void deletesOldestRecordsBeyondLimit() throws IOException {
    for (int index = 0; index < MachineFiles.MAX_FILE_COUNT; index++) {
      Files.setLastModifiedTime(
          Files.createFile(directory.resolve("other-" + index)), FileTime.fromMillis(index));
    }
    assertThat(readRecord()).isEqualTo(RECORD);
    assertThat(directory.resolve("other-0")).doesNotExist();
    assertThat(directory.resolve("other-1")).exists();
  }

  private RestartRecord readRecord() throws IOException {
    try (RestartRecordFile file = openFile()) {
      return file.readRecord();
    }
  }

  private RestartRecordFile openFile() throws IOException {
    return RestartRecordFile.openFile(directory, "node", () -> bootTimeMillis);
  }
}

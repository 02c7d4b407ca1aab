package com.nightjar.skyway.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MachineMarkerFileTest {
  @TempDir Path directory;
  private Path path;

  @BeforeEach
  void writeMarker() throws IOException {
    path = directory.resolve("marker");
    try (MachineMarkerFile marker = openMarker(path, "first")) {
      assertThat(marker.readIncarnation()).isZero();
      marker.storeIncarnation(7);
    }
  }

  @Test
  void keepsValueOnlyInSameFileOfSameMachine() throws IOException {
    assertThat(readMarker(path, "first")).isEqualTo(7);
    assertThat(readMarker(path, "second")).isZero();
    Path copy = Files.copy(path, directory.resolve("copy"), StandardCopyOption.COPY_ATTRIBUTES);
    assertThat(readMarker(copy, "first")).isZero();
  }

  @Test
  void ignoresDamagedFile() throws IOException {
    byte[] bytes = Files.readAllBytes(path);
    Files.write(path, Arrays.copyOf(bytes, bytes.length - 1));
    assertThat(readMarker(path, "first")).isZero();
    bytes[0] ^= 1;
    Files.write(path, bytes);
    assertThat(readMarker(path, "first")).isZero();
  }

  @Test
  void neitherReadsNorWritesLockedFile() throws IOException {
    try (MachineMarkerFile first = openMarker(path, "first");
        MachineMarkerFile second = openMarker(path, "first")) {
      assertThat(second.readIncarnation()).isZero();
      second.storeIncarnation(9);
      assertThat(first.readIncarnation()).isEqualTo(7);
    }
  }

  private static long readMarker(Path file, String machineIdentity) throws IOException {
    try (MachineMarkerFile marker = openMarker(file, machineIdentity)) {
      return marker.readIncarnation();
    }
  }

  private static MachineMarkerFile openMarker(Path file, String identity) throws IOException {
    MachineMarkerFile marker = new MachineMarkerFile();
    marker.openFile(file, identity);
    return marker;
  }
}

package com.nightjar.skyway.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFileWriterTest {
  @Test
  void syncsDirectoriesOfNewFile(@TempDir Path directory) throws IOException {
    Path eventFile = directory.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      ClusterFileWriter.writePrivateFile(directory.resolve("private/key"), "content");
      recording.dump(eventFile);
    }
    assertThat(RecordingFile.readAllEvents(eventFile))
        .map(event -> Path.of(event.getString("path")).normalize())
        .contains(directory, directory.resolve("private"));
  }
}

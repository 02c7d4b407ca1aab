package com.nightjar.skyway.cli.dev;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
final class NodeStallTest {
  /** Each exit takes about 30 s, so one test has both nodes. */
  @Test
  void reportsStallAndExitsWithStalledDiskOrThread(
      @TempDir Path diskDirectory, @TempDir Path threadDirectory) throws Exception {
    try (var stalledDisk = new DebuggedNode(diskDirectory);
        var stalledThread = new DebuggedNode(threadDirectory)) {
      stalledDisk.waitForHealth(200, "serving");
      stalledDisk.blockStandardError();
      stalledDisk.stallLogWrites();
      stalledThread.waitForHealth(200, "serving");
      stalledThread.findThread("partition-0").suspend();

      stalledDisk.waitForHealth(503, "the log's disk has stalled");
      stalledThread.waitForHealth(503, "the partition-0 thread has stalled");
      stalledThread.findThread("partition-0").resume();
      stalledThread.waitForHealth(200, "serving");
      stalledThread.findThread("protocol").suspend();
      stalledThread.waitForHealth(503, "the protocol thread has stalled");
      stalledThread.process.toHandle().destroy();

      assertThat(stalledDisk.waitForExit()).isOne();
      assertThat(stalledThread.waitForExit()).isOne();
      assertThat(stalledThread.readStandardError()).contains("has stalled", "halting");
    }
  }
}

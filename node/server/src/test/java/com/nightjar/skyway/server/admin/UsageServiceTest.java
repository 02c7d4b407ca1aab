package com.nightjar.skyway.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.sharding.NodeUsage;
import com.nightjar.skyway.sharding.SampledPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UsageServiceTest {
  @TempDir Path directory;

  @Test
  void loadsASavedSampleWholeOrNotAtAll() throws IOException {
    SampledPlan plan = new SampledPlan(System.currentTimeMillis(), List.of(1_234_567), 1);
    byte[] content = UsageService.encodeSample(new SampledPlan[][] {{plan}});
    assertThat(measureUsage(content).plans()).containsExactly(plan);
    assertThat(measureUsage(content).isStarting()).isTrue();

    for (int index = 0; index < content.length; index++) {
      byte[] damaged = content.clone();
      damaged[index] ^= 1;
      assertThat(measureUsage(damaged).plans()).as("byte %d", index).isSubsetOf(plan);
    }
  }

  private NodeUsage measureUsage(byte[] content) throws IOException {
    try (UsageService service =
        new UsageService(Files.write(directory.resolve("sample"), content))) {
      return service.measureUsage(3600, 10).join();
    }
  }
}

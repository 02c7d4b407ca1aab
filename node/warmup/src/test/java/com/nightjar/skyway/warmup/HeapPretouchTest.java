package com.nightjar.skyway.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Checks the assumptions about the JVM, in a process with a node's options. */
final class HeapPretouchTest {
  private static final int ARRAY_BYTES = (4 << 20) - 64;

  @Test
  void allocationsUseOnlyTouchedPages() throws Exception {
    Path optionDirectory = Path.of(System.getProperty("skyway.home"), "bin", "jvm");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + optionDirectory.resolve("common.options"),
                "@" + optionDirectory.resolve("node.options"),
                "-Xmx4g",
                "-Xmn256m",
                // Each small page is then one fault.
                "-XX:-UseTransparentHugePages",
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName())
            .redirectErrorStream(true)
            .start();

    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  public static void main(String[] arguments) throws Exception {
    HeapPretouch.startThread(1).waitForFirstPass(new Deadline(Duration.ofMinutes(5)));
    long startFaultCount = readFaultCount();
    List<byte[]> liveArrays = new ArrayList<>();
    byte[][] youngArrays = new byte[16][];

    for (int index = 0; index < 96; index++) {
      liveArrays.add(new byte[ARRAY_BYTES]);
      for (int slot = 0; slot < youngArrays.length; slot++) {
        youngArrays[slot] = new byte[512 << 10];
      }
    }

    // Untouched pages would be 160,000 faults.
    assertThat(readFaultCount() - startFaultCount).isLessThan(5_000);
    assertThat(Runtime.getRuntime().totalMemory()).isEqualTo(4L << 30);
    Reference.reachabilityFence(liveArrays);
  }

  private static long readFaultCount() throws IOException {
    String statistics = Files.readString(Path.of("/proc/thread-self/stat"));
    return Long.parseLong(statistics.substring(statistics.lastIndexOf(')') + 2).split(" ", -1)[7]);
  }
}

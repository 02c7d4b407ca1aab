package com.nightjar.skyway.engine.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RunDirectoriesTest {
  /** The list outgrows the arena's longest run. */
  @Test
  void keepsRunsEqualToPlainListUnderGrowthAndRemoval() {
    Random random = new Random(1);
    WordArena arena = new WordArena();
    RunDirectories directories = new RunDirectories(arena);
    long directory = directories.createDirectory();
    List<Long> expectedRuns = new ArrayList<>();
    for (long run = 0; run < 3 * WordArena.MAX_RUN_SIZE; run++) {
      directory = directories.addRun(directory, run, 1L << run);
      expectedRuns.add(run);
      if (random.nextInt(4) == 0) {
        int index = random.nextInt(expectedRuns.size());
        directory = directories.removeRun(directory, index);
        expectedRuns.remove(index);
      }
      if (run % 1000 == 0) {

        checkDirectory(directories, directory, expectedRuns);
      }
    }
    checkDirectory(directories, directory, expectedRuns);
  }

  private static void checkDirectory(
      RunDirectories directories, long directory, List<Long> expectedRuns) {
    assertThat(
            IntStream.range(0, RunDirectories.getRunCount(directory))
                .mapToObj(index -> directories.getRun(directory, index))
                .toList())
        .isEqualTo(expectedRuns);
    int startIndex = expectedRuns.size() / 2;
    long skippedCount =
        expectedRuns.stream().skip(startIndex).takeWhile(run -> run % Long.SIZE != 7).count();
    assertThat(directories.findRunIndex(directory, startIndex, 1L << 7))
        .isEqualTo(startIndex + skippedCount);
  }
}

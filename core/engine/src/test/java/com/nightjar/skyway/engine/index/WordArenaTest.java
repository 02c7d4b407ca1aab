package com.nightjar.skyway.engine.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class WordArenaTest {
  private static final int BLOCK_SIZE = 1 << 18;

  @Test
  void countsFreedRunsAndBlocksUntilTheyAreReused() {
    WordArena arena = new WordArena();
    int address = arena.allocateRun(16);
    WordArena.Block block = arena.allocateBlock(64);
    long freeBytes = arena.getFreeByteCount();

    arena.freeRun(Runs.createRun(address, 0, 16));
    arena.freeBlock(block);
    assertThat(arena.getFreeByteCount()).isEqualTo(freeBytes + 80 * Long.BYTES);

    arena.allocateRun(16);
    arena.allocateBlock(64);
    assertThat(arena.getFreeByteCount()).isEqualTo(freeBytes);
  }

  @Test
  void usesAllAddresses() {
    WordArena arena = new WordArena(WordArena.MAX_CHUNK_COUNT - 2);
    arena.allocateBlock(BLOCK_SIZE);
    WordArena.Block block = arena.allocateBlock(BLOCK_SIZE);
    block.words()[block.offset() + BLOCK_SIZE - 1] = 7;

    assertThat(arena.getWord(block.address() + BLOCK_SIZE - 1)).isEqualTo(7);
    assertThatIllegalStateException().isThrownBy(() -> arena.allocateBlock(BLOCK_SIZE));
  }

  @Test
  void reusesFreedShortRunsForLongRunsAndBlocks() {
    WordArena arena = new WordArena();
    List<Integer> addresses = new ArrayList<>();
    while (arena.getByteCount() < 64 << 20) {
      addresses.add(arena.allocateRun(8));
    }
    long byteCount = arena.getByteCount();
    Collections.shuffle(addresses, new Random(1));
    addresses.forEach(address -> arena.freeRun(Runs.createRun(address, 0, 8)));

    while (arena.getByteCount() - arena.getFreeByteCount() < 0.9 * byteCount) {
      arena.allocateRun(24);
      arena.allocateBlock(64);
    }

    assertThat(arena.getByteCount()).isEqualTo(byteCount);
  }

  /** Expects the known issue memory-limits-refuse-early. The free half should serve long runs. */
  @Test
  void growsAlthoughEveryOtherShortRunIsFree() {
    WordArena arena = new WordArena();
    List<Integer> addresses = new ArrayList<>();
    while (arena.getByteCount() < 64 << 20) {
      addresses.add(arena.allocateRun(8));
    }
    long byteCount = arena.getByteCount();
    for (int index = 0; index < addresses.size(); index += 2) {
      arena.freeRun(Runs.createRun(addresses.get(index), 0, 8));
    }

    while (arena.getByteCount() - arena.getFreeByteCount() < 0.9 * byteCount) {
      arena.allocateRun(24);
    }

    assertThat(arena.getByteCount()).isGreaterThan(byteCount * 5 / 4);
  }

  @Test
  void givesNoWordToTwoOwnersWhileItMergesFreeRuns() {
    WordArena arena = new WordArena();
    Random random = new Random(1);
    List<Long> runs = new ArrayList<>();
    long usedBytes = arena.getByteCount() - arena.getFreeByteCount();
    for (int step = 0; step < 2_000_000; step++) {
      boolean isGrowing = step / 200_000 % 2 == 0;
      if (runs.isEmpty() || random.nextInt(10) < (isGrowing ? 8 : 2)) {
        int size = WordArena.SIZE_STEP * (1 + random.nextInt(1 + step / 100_000));
        long run =
            Runs.createRun(
                step % 9 == 0 ? arena.allocateBlock(size).address() : arena.allocateRun(size),
                0,
                size);
        int offset = WordArena.getOffset(Runs.getAddress(run));
        Arrays.fill(arena.getChunk(Runs.getAddress(run)), offset, offset + size, run);
        runs.add(run);
        usedBytes += (long) Long.BYTES * size;
      } else {
        Collections.swap(runs, random.nextInt(runs.size()), runs.size() - 1);
        long run = runs.removeLast();
        assertThat(
                IntStream.range(0, Runs.getCapacity(run))
                    .allMatch(index -> arena.getWord(Runs.getAddress(run) + index) == run))
            .isTrue();
        arena.freeRun(run);
        usedBytes -= (long) Long.BYTES * Runs.getCapacity(run);
      }
    }
    assertThat(arena.getByteCount() - arena.getFreeByteCount())
        .isBetween(usedBytes, usedBytes + 4096);
  }
}

package com.nightjar.skyway.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PackedEntriesTest {
  @Test
  void equalsAListUnderAppendsTruncationsAndDrops() {
    Random random = new Random(1);
    long baseIndex = 1_000;
    PackedEntries packed = new PackedEntries(new ChunkPool(), baseIndex);
    List<LogEntry> expected = new ArrayList<>();
    for (int step = 0; step < 4_000; step++) {
      int choice = random.nextInt(40);
      int count = random.nextInt(expected.size() + 1);
      if (choice == 0) {
        expected.subList(count, expected.size()).clear();
        packed.truncateAfter(baseIndex + count);
      } else if (choice == 1) {
        expected.subList(0, count).clear();
        baseIndex += count;
        packed.dropThrough(baseIndex);
      } else {
        expected.add(createEntry(random));
        packed.appendEntry(expected.getLast());
      }
      assertThat(packed.getByteCountAfter(baseIndex))
          .isEqualTo(expected.stream().mapToLong(LogEntry::getByteCount).sum());
      if (!expected.isEmpty()) {
        int offset = random.nextInt(expected.size());
        LogEntry copy = packed.copyEntry(baseIndex + offset + 1);
        LogEntry entry = expected.get(offset);
        assertThat(List.of(copy.ballot, copy.kind, copy.position))
            .isEqualTo(List.of(entry.ballot, entry.kind, entry.position));
        assertThat(copy.payload).isEqualTo(entry.payload);
      }
    }
  }

  @Test
  void streamsShareOnePoolThatShrinksAfterABacklog() {
    Random random = new Random(1);
    ChunkPool pool = new ChunkPool();
    List<PackedEntries> streams = List.of(new PackedEntries(pool, 0), new PackedEntries(pool, 0));
    List<LogEntry> entries = Stream.generate(() -> createEntry(random)).limit(2_000).toList();
    for (int index = 0; index < entries.size(); index++) {
      streams.get(index % 2).appendEntry(entries.get(index));
    }
    assertThat(pool.getByteCount()).isGreaterThan(32 << 20);

    streams.getFirst().freeEntries();
    PackedEntries remaining = streams.getLast();
    for (int index = 1; index < entries.size(); index += 2) {
      remaining.appendEntry(createEntry(random));
      assertThat(remaining.copyEntry(index / 2 + 1).payload).isEqualTo(entries.get(index).payload);
    }
    remaining.dropThrough(remaining.getLastIndex());

    assertThat(pool.getByteCount()).isLessThan(10 << 20);
  }

  @Test
  void refusesAnIndexOutsideTheLog() {
    PackedEntries packed = new PackedEntries(new ChunkPool(), 7);
    packed.appendEntry(LogEntry.createSeal(1, 2));

    assertThatIllegalStateException().isThrownBy(() -> packed.getBallot(7));
    assertThatIllegalStateException().isThrownBy(() -> packed.copyEntry(9));
  }

  /** Sizes that are multiples of 4 KiB often end exactly at the end of a chunk. */
  private static LogEntry createEntry(Random random) {
    byte[] payload = new byte[4096 * random.nextInt(10) + (random.nextInt(50) == 0 ? 2048 : 0)];
    random.nextBytes(payload);
    EntryKind kind = EntryKind.values()[random.nextInt(EntryKind.values().length)];
    return new LogEntry(random.nextInt(100), kind, random.nextLong(Long.MAX_VALUE), payload);
  }
}

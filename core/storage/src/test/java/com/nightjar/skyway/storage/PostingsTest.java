package com.nightjar.skyway.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.agrona.collections.LongArrayList;
import org.junit.jupiter.api.Test;

class PostingsTest {
  @Test
  void sortsCollidingKeysAndLatePositionsIntoOneListForEachBucket() {
    Random random = new Random(1);
    long[] prefixes = random.longs(200).toArray();
    long bucketWidth = -Postings.BUCKET_MASK;
    Postings postings = new Postings(0, _ -> 0, _ -> null);
    Map<Long, SortedSet<Long>> expected = new TreeMap<>(Long::compareUnsigned);
    for (int index = 1; index <= 3_000; index++) {
      long position =
          (random.nextInt(50) == 0 ? random.nextInt(index) : index) * (bucketWidth / 1_000);
      long operatorKey = postings.addFlight(position, 0, new LongArrayList(), 0, 0);
      expected.computeIfAbsent(operatorKey, _ -> new TreeSet<>()).add(position);
      for (int count = 0; count < 5; count++) {
        int prefixIndex = random.nextInt(prefixes.length);
        long key = prefixes[prefixIndex] ^ random.nextInt(1 + prefixIndex % 3);
        postings.addKey(key);
        expected.computeIfAbsent(key, _ -> new TreeSet<>()).add(position);
      }
    }

    List<List<Long>> pairs = new ArrayList<>();
    List<List<Long>> buckets = new ArrayList<>();
    postings.visitLists(list -> {
      buckets.add(List.of(list.key(), list.firstPosition() / bucketWidth));
      list.visitPositions(position -> {
        assertThat(position / bucketWidth).isEqualTo(list.firstPosition() / bucketWidth);
        return pairs.add(List.of(list.key(), position));
      });
    });

    List<List<Long>> expectedPairs = new ArrayList<>();
    expected.forEach((key, positions) ->
        positions.forEach(position -> expectedPairs.add(List.of(key, position))));
    assertThat(pairs).isEqualTo(expectedPairs);
    assertThat(Set.copyOf(buckets)).hasSameSizeAs(buckets);
  }
}

package com.nightjar.skyway.replica.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.nightjar.skyway.engine.Attempt;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class OpenEntriesTest {
  private final OpenEntries entries = new OpenEntries();

  @Test
  void equalsAMapWhileBacklogsGrowAndDrain() {
    Random random = new Random(1);
    Map<Long, Attempt> expected = new HashMap<>();
    List<Long> openIds = new ArrayList<>();
    long lastId = 0;
    for (int step = 0; step < 200_000; step++) {
      boolean isGrowing = step % 50_000 < 20_000;
      if (openIds.isEmpty() || random.nextInt(10) < (isGrowing ? 6 : 3)) {
        lastId += 1 + random.nextInt(random.nextInt(1_000) == 0 ? 50_000 : 8);
        openIds.add(lastId);
        expected.put(lastId, createAttempt());
        entries.addEntry(lastId, expected.get(lastId));
      } else {
        long id = openIds.remove(random.nextInt(Math.min(openIds.size(), 100)));
        // Most other ids are those of other partitions.
        for (long removedId : List.of(id, id, id + random.nextInt(-2_000, 2_000))) {
          assertThat(entries.removeEntry(removedId) == expected.remove(removedId)).isTrue();
        }
      }
    }
  }

  @Test
  void refusesAnIdBelowAnOpenOne() {
    entries.addEntry(7, createAttempt());

    assertThatIllegalArgumentException().isThrownBy(() -> entries.addEntry(6, createAttempt()));
  }

  private static Attempt createAttempt() {
    return (Attempt)
        Proxy.newProxyInstance(
            Attempt.class.getClassLoader(), new Class<?>[] {Attempt.class}, (_, _, _) -> null);
  }
}

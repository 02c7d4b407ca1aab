package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replica.message.AttemptKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Shared attempts by key, and in unsorted groups of nearby positions, which are far fewer. */
final class SharedAttemptTable {
  private static final long GROUP_WIDTH = Positions.createPosition(4_096, 0);

  private final Map<AttemptKey, SharedAttempt> attemptByKey = new HashMap<>();
  private final TreeMap<Long, List<SharedAttempt>> groupByIndex = new TreeMap<>();

  @Nullable SharedAttempt findAttempt(AttemptKey key) {
    return attemptByKey.get(key);
  }

  SharedAttempt getOrCreateAttempt(AttemptKey key, int stream) {
    SharedAttempt shared = attemptByKey.get(key);
    if (shared == null) {
      shared = new SharedAttempt(key, stream);
      attemptByKey.put(key, shared);
      groupByIndex
          .computeIfAbsent(key.position() / GROUP_WIDTH, _ -> new ArrayList<>())
          .add(shared);
    }
    return shared;
  }

  @Nullable SharedAttempt removeAttempt(AttemptKey key) {
    SharedAttempt shared = attemptByKey.remove(key);
    if (shared != null) {
      Objects.requireNonNull(groupByIndex.get(key.position() / GROUP_WIDTH)).remove(shared);
    }
    return shared;
  }

  void removeThrough(long position, Consumer<SharedAttempt> onRemoved) {
    for (var first = groupByIndex.firstEntry();
        first != null && first.getKey() <= position / GROUP_WIDTH;
        first = groupByIndex.firstEntry()) {
      List<SharedAttempt> group = first.getValue();
      int keptCount = 0;
      for (int index = 0; index < group.size(); index++) {
        SharedAttempt shared = group.get(index);
        if (shared.key.position() > position) {
          group.set(keptCount++, shared);
        } else {
          attemptByKey.remove(shared.key);
          onRemoved.accept(shared);
        }
      }
      if (keptCount > 0) {
        group.subList(keptCount, group.size()).clear();
        return;
      }
      groupByIndex.pollFirstEntry();
    }
  }

  /** Visits the attempts, lower groups first, until {@code visitor} returns false. */
  void visitAttempts(Predicate<SharedAttempt> visitor) {
    for (List<SharedAttempt> group : groupByIndex.values()) {
      for (int index = 0; index < group.size(); index++) {
        if (!visitor.test(group.get(index))) {
          return;
        }
      }
    }
  }
}

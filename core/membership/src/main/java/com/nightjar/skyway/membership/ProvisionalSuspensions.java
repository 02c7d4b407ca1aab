package com.nightjar.skyway.membership;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * The suspensions that nodes store and pass on themselves, while a shard's outage prevents a change
 * of the configuration. They only add to that configuration's, and no verdict depends on them.
 * Merging is commutative and idempotent.
 */
public record ProvisionalSuspensions(List<Entry> entries) {
  public static final ProvisionalSuspensions NONE = new ProvisionalSuspensions(List.of());

  /** An operator's entry with the highest {@code version} counts, and among equals a suspension. */
  public record Entry(String operator, long version, boolean suspended) {}

  public ProvisionalSuspensions {
    Map<String, Entry> entryByOperator = new TreeMap<>();
    entries.forEach(entry ->
        entryByOperator.merge(
            entry.operator(),
            entry,
            BinaryOperator.maxBy(
                Comparator.comparingLong(Entry::version).thenComparing(Entry::suspended))));
    entries = List.copyOf(entryByOperator.values());
  }

  public ProvisionalSuspensions mergeSuspensions(ProvisionalSuspensions other) {
    return new ProvisionalSuspensions(
        Stream.concat(entries.stream(), other.entries.stream()).toList());
  }

  /** Each request calls it. */
  public boolean isSuspended(String operator) {
    return !entries.isEmpty() && getEntry(operator).suspended();
  }

  /** Returns the entry of version 0 for an operator without one. */
  public Entry getEntry(String operator) {
    for (Entry entry : entries) {
      if (entry.operator().equals(operator)) {
        return entry;
      }
    }
    return new Entry(operator, 0, false);
  }
}

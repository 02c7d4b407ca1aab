package com.nightjar.skyway.model;

import java.util.List;
import java.util.stream.Stream;

/**
 * The active plans that would break the rules of a {@link RuleEdit}.
 *
 * @param ids their sorted ids, or one more than {@link #MAX_LISTED_COUNT} of them
 * @param endSlot the slot after the last violation, or 0 if there is none
 */
public record RuleViolations(List<PlanId> ids, long endSlot) {
  public static final int MAX_LISTED_COUNT = 10_000;

  public static RuleViolations readFrom(BinaryReader reader) {
    return new RuleViolations(reader.readList(PlanId::readFrom), reader.readVarint());
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeList(ids, PlanId::writeTo).writeVarint(endSlot);
  }

  public RuleViolations mergeViolations(RuleViolations other) {
    return new RuleViolations(
        Stream.concat(ids.stream(), other.ids.stream())
            .sorted()
            .distinct()
            .limit(MAX_LISTED_COUNT + 1)
            .toList(),
        Math.max(endSlot, other.endSlot));
  }
}

package com.nightjar.skyway.server.read;

import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.server.cluster.Lineage;
import org.jspecify.annotations.Nullable;

/**
 * The first {@code limit} plans above position {@code after}.
 *
 * @param omitsArchived whether the page leaves out archived plans, instead of failing
 */
public record PageRequest(long after, int limit, boolean omitsArchived) {
  public static final int DEFAULT_LIMIT = 1000;
  public static final int MAX_LIMIT = 10_000;

  public PageRequest(long after, int limit) {
    this(after, limit, /* omitsArchived= */ false);
  }

  public PageRequest omitArchived(boolean shouldOmit) {
    return new PageRequest(after, limit, shouldOmit);
  }

  /** Validates the parameters {@code after}, which may be absent or empty, and {@code limit}. */
  public static PageRequest parsePage(@Nullable String after, long limit) {
    PlanValidator.requireRange("limit", limit, 1, MAX_LIMIT);
    return new PageRequest(
        after == null || after.isEmpty()
            ? Positions.ORIGIN
            : Positions.parsePosition("after", after.split(Lineage.CURSOR_SEPARATOR, 2)[0]),
        (int) limit);
  }
}

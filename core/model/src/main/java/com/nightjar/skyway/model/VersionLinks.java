package com.nightjar.skyway.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A salvage's cancellation of a version whose replacement is lost. Its reference names a later
 * version that is kept, so that readers can follow the flight across the loss.
 */
public final class VersionLinks {
  private static final String OPERATOR = "authority";
  private static final String REFERENCE_PREFIX = "salvage: continued as ";

  private VersionLinks() {}

  public static Plan createLink(PlanId earlierId, PlanId laterId) {
    return Plan.ofCancellation(OPERATOR, REFERENCE_PREFIX + laterId, List.of(earlierId));
  }

  /** Returns the id that {@code plan} names. Its filer may be no salvage, so it proves nothing. */
  public static @Nullable PlanId findLaterId(EncodedPlan plan) {
    PlanCodec.Header header = PlanCodec.decodeHeader(plan.content());
    if (!header.operator().equals(OPERATOR) || !header.reference().startsWith(REFERENCE_PREFIX)) {
      return null;
    }
    try {
      return PlanId.parseId(header.reference().substring(REFERENCE_PREFIX.length()));
    } catch (RequestException _) {
      return null;
    }
  }
}

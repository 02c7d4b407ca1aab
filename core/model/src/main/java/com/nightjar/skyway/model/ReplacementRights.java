package com.nightjar.skyway.model;

import org.jspecify.annotations.Nullable;

/**
 * The plans that a caller may replace. Replacing a plan needs the scope that filing it does.
 *
 * @param operator the owner of those plans, or null for every operator
 */
public record ReplacementRights(
    @Nullable String operator, boolean includesFlights, boolean includesConstraints) {

  public static final ReplacementRights ALL = new ReplacementRights(null, true, true);

  public boolean includesOtherOperators() {
    return operator == null;
  }

  /** Raises {@link ErrorCode#FORBIDDEN} unless the caller may replace {@code target}. */
  public void authorizeTarget(EncodedPlan target) {
    if (operator != null && !operator.equals(PlanCodec.decodeOperator(target.content()))) {
      throw createRefusal(target, "is another operator's plan", "authority");
    }
    if (includesFlights && includesConstraints) {
      return;
    }
    Plan plan = target.decodePlan();
    if (!includesFlights && (plan.isFlight() || !includesConstraints)) {
      throw createRefusal(target, "is a flight", "plans").toStateIndependent();
    }
    if (!includesConstraints && !plan.constraints().isEmpty() && !plan.isContingency()) {
      throw createRefusal(target, "has constraints", "constraints").toStateIndependent();
    }
  }

  private static RequestException createRefusal(EncodedPlan target, String reason, String scope) {
    return new RequestException(
        ErrorCode.FORBIDDEN,
        "%s %s; replacing it needs scope %s".formatted(target.id(), reason, scope));
  }
}

package com.nightjar.skyway.analysis;

import com.nightjar.skyway.api.AppliedSet;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Verdict;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A plan's certificate, with what a check of it needs.
 *
 * @param related the {@link RelatedPlans}, for a caller who may read every plan
 */
public record CertificateAnswer(
    InstanceCertificate certificate, @Nullable List<Member> related, AppliedSet appliedSet) {
  /** A plan that was admitted, and may have been replaced since. */
  public record Member(PlanId id, String position, Plan plan) {
    public static Member of(DecidedPlan decided) {
      return new Member(
          decided.getId(),
          Positions.formatPosition(decided.position()),
          decided.plan().decodePlan());
    }

    public DecidedPlan toDecidedPlan(Airspace airspace) {
      return new DecidedPlan(
          new EncodedPlan(id, PlanCodec.encodeSavedPlan(plan, airspace).content()),
          Positions.parsePosition("position", position),
          Verdict.ADMITTED,
          Evidence.EMPTY);
    }
  }
}

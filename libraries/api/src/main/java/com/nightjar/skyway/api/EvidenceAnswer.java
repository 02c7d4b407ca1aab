package com.nightjar.skyway.api;

import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Positions;

/** An {@link Evidence} as the API shows it. */
public record EvidenceAnswer(Evidence.Path path, String frontier, long worstCaseUnits) {
  public static EvidenceAnswer of(Evidence evidence) {
    return new EvidenceAnswer(
        evidence.path(), Positions.formatPosition(evidence.frontier()), evidence.worstCaseUnits());
  }

  public Evidence toEvidence() {
    return new Evidence(path, Positions.parsePosition("frontier", frontier), worstCaseUnits);
  }
}

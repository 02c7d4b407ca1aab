package com.nightjar.skyway.analysis.explanation;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.nightjar.skyway.api.AnswerJson;

/** The JSON form of an {@link Explanation}, to which the server adds {@code applied_set}. */
public final class ExplanationJson {
  private ExplanationJson() {}

  public static ObjectNode createJson(Explanation explanation) {
    return AnswerJson.MAPPER.valueToTree(explanation);
  }
}

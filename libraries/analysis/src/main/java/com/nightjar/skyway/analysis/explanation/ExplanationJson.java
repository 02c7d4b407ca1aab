package com.nightjar.skyway.analysis.explanation;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.nightjar.skyway.api.ResponseJson;

/** The JSON form of an {@link Explanation}, to which the server adds {@code applied_set}. */
public final class ExplanationJson {
  private ExplanationJson() {}

  public static ObjectNode createJson(Explanation explanation) {
    return ResponseJson.MAPPER.valueToTree(explanation);
  }
}

package com.nightjar.skyway.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.model.PlanId;
import org.jspecify.annotations.Nullable;

/**
 * The plan was admitted earlier, but has been cancelled, amended or withdrawn since: it holds no
 * airspace and constrains nothing. Its verdict is not returned, so that it cannot pass for a
 * clearance.
 */
public final class InactivePlanException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient PlanId id;
  private final transient PlanId replacedBy;
  private final transient @Nullable PlanId current;
  private final transient Record answer;

  InactivePlanException(PlanId id, PlanId replacedBy, @Nullable PlanId current, Record answer) {
    super("plan %s is no longer active: it was replaced by %s".formatted(id, replacedBy));
    this.id = id;
    this.replacedBy = replacedBy;
    this.current = current;
    this.answer = answer;
  }

  public PlanId getId() {
    return id;
  }

  public PlanId getReplacedBy() {
    return replacedBy;
  }

  /**
   * Returns the active amendment of the plan, or null if it was cancelled or withdrawn. It is
   * {@link PlanId#REDACTED} if an outage keeps the node from determining it, or the token may not
   * read it.
   */
  public @Nullable PlanId findCurrent() {
    return current;
  }

  /** Returns the node's answer as JSON. */
  public JsonNode getAnswerJson() {
    return ResponseJson.MAPPER.valueToTree(answer);
  }
}

package com.nightjar.skyway.api;

import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.RequestException;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of a review. {@code revision} is null for a dismissal. */
public record ReviewRequest(@Nullable Plan revision) {
  private static final List<String> FIELDS = List.of("action", "plan");

  /**
   * Raises {@link RequestException} unless {@code plan} is present exactly for the action revise.
   */
  public static ReviewRequest of(String action, @Nullable Plan plan) {
    if (!action.equals(plan == null ? "dismiss" : "revise")) {
      throw RequestException.createInvalid(
          "action is \"%.64s\", expected dismiss without a plan, or revise with one", action);
    }
    return new ReviewRequest(plan);
  }

  public static ReviewRequest readRequest(JsonInput input, PlanReader planReader)
      throws IOException {
    String action = "";
    Plan plan = null;
    JsonInput.Fields fields = input.startObject(FIELDS);
    while (fields.advanceField()) {
      if (fields.getName().equals("action")) {
        action = input.readString();
      } else {
        plan = planReader.readPlan(input);
      }
    }
    return of(action, plan);
  }
}

package com.nightjar.skyway.api;

import com.nightjar.skyway.membership.ProvisionalSuspensions;
import com.nightjar.skyway.model.OperatorSettings;
import java.io.IOException;
import java.util.List;

/** The body of {@code POST /v1/suspensions}. */
public final class SuspensionJson {
  public static final String PATH = "/v1/suspensions";

  private static final List<String> FIELDS = List.of("operator", "version", "suspended");

  private SuspensionJson() {}

  public static ProvisionalSuspensions.Entry readEntry(JsonInput input) throws IOException {
    String operator = "";
    long version = 0;
    boolean isSuspended = false;
    JsonInput.Fields fields = input.startObject(FIELDS);
    while (fields.advanceField()) {
      switch (fields.getName()) {
        case "operator" -> operator = input.readString();
        case "version" -> version = input.readLong(1, Long.MAX_VALUE);
        case "suspended" -> isSuspended = input.readBoolean();
        default -> throw fields.createUnhandled();
      }
    }
    fields.requireFields(FIELDS);
    OperatorSettings.requireName(operator);
    return new ProvisionalSuspensions.Entry(operator, version, isSuspended);
  }
}

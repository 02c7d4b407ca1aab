package com.nightjar.skyway.api;

import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Status;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The field {@code status} of an answer: a verdict, or pending. */
public enum PlanStatus {
  PENDING,
  ADMITTED,
  EXCLUDED,
  QUARANTINED;

  public static PlanStatus of(Status status) {
    return switch (status) {
      case ADMITTED -> ADMITTED;
      case EXCLUDED -> EXCLUDED;
      case QUARANTINED -> QUARANTINED;
    };
  }

  public String getApiName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the field {@code active}, which only an admitted plan has. */
  public @Nullable Boolean getActiveField(@Nullable PlanId replacedBy) {
    return this == ADMITTED ? replacedBy == null : null;
  }
}

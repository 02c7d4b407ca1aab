package com.nightjar.skyway.simulator;

import com.nightjar.skyway.checker.Violation;

/** A broken promise, or a lack of progress after the faults have ended. */
public final class PromiseViolation extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Violation kind;

  PromiseViolation(Violation kind, String format, Object... arguments) {
    super(kind + ": " + format.formatted(arguments));
    this.kind = kind;
  }

  static void requirePromise(boolean isKept, Violation kind, String format, Object... arguments) {
    if (!isKept) {
      throw new PromiseViolation(kind, format, arguments);
    }
  }

  /** Returns a violation of the same kind whose message starts with {@code hint}. */
  PromiseViolation addHint(String hint) {
    PromiseViolation violation =
        new PromiseViolation(kind, "%s: %s", hint, String.valueOf(getMessage()));
    violation.setStackTrace(getStackTrace());
    return violation;
  }

  public Violation getKind() {
    return kind;
  }
}

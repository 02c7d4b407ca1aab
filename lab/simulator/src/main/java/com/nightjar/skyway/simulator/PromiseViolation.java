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

  public Violation getKind() {
    return kind;
  }
}

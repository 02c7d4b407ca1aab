package com.nightjar.skyway.checker;

import java.util.Locale;

/** The ways in which a promise can break. */
public enum Violation {
  /** An acknowledged plan, or one on which a listed verdict rests, is not listed. */
  LOST_PLAN,
  /** A plan is listed although every attempt was refused. */
  REFUSED_BUT_SAVED,
  /** A request of the workload got a 4xx other than 429. */
  REJECTED_REQUEST,
  /** Positions do not rise, a plan is listed twice, or an id is not that of its content. */
  WRONG_LISTING,
  /** A client got another status, position or conflict than the listing has. */
  CHANGED_VERDICT,
  /** A status is not the serial rule's. */
  WRONG_VERDICT,
  /** A conflict names no real failure, or its core is not minimal. */
  INVALID_CONFLICT,
  /** An instance certificate does not hold in its worst case. */
  INVALID_CERTIFICATE,
  /** A read differs from the replay of its applied set. */
  WRONG_OCCUPANCY,
  /** A region's counts or digest differ from the replay of its applied set. */
  WRONG_STATE,
  /** A request does not reflect a plan that its session covers. */
  STALE_SESSION,
  /** A plan is below one on a common cell or corridor that was decided before it was sent. */
  REAL_TIME_ORDER,
  /** In a simulation, any other query differs from the replay. */
  WRONG_READ,
  /** In a simulation, a current plan was called invalid, or an expired one was saved. */
  WRONG_VALIDATION,
  /** A simulation makes no progress after its faults have ended. */
  NO_PROGRESS;

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}

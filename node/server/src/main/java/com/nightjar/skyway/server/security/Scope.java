package com.nightjar.skyway.server.security;

import java.util.Locale;

/** The rights that a token grants. Every valid token reads the status, metrics and airspace. */
public enum Scope {
  /** Files, replaces and reads the subject's own plans, and reads occupancy and constraints. */
  PLANS,
  /** Files, replaces and reads the subject's own constraints, and reads those of others. */
  CONSTRAINTS,
  /** Adds emergency flights to the rights of {@link #PLANS}. */
  EMERGENCY,
  /** Replaces and reads any operator's plans, and marks flights as emergencies. */
  AUTHORITY,
  /** Reads and changes the configuration, which includes whose tokens are valid. */
  CONFIGURATION,
  /** Makes the statements of a recovery, of which a false one can lose plans. */
  RECOVERY,
  /** Reads any operator's plans, and changes nothing. */
  READ,
  /** Grants only what every valid token has. */
  MONITOR;

  public String getApiName() {
    return name().toLowerCase(Locale.ROOT);
  }
}

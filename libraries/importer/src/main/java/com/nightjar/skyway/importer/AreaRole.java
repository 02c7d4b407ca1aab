package com.nightjar.skyway.importer;

/** What a plan does with an area. */
public enum AreaRole {
  /** Keeps flights out of the area. */
  CLOSURE,
  /** Reserves the area for a flight. */
  RESERVATION
}

package com.nightjar.skyway.importer;

/** The kinds of aircraft that fly one MAVLink mission on different paths. */
public enum Airframe {
  ROTORCRAFT,
  FIXED_WING,
  /** May fly each item like either of the others, so it also covers an unknown airframe. */
  VTOL;

  boolean hasWings() {
    return this != ROTORCRAFT;
  }
}

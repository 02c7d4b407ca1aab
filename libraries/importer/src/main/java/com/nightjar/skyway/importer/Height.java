package com.nightjar.skyway.importer;

/** A height and the surface from which it is measured. */
record Height(double meters, Reference reference) {
  static final double METERS_PER_FOOT = 0.3048;
  static final Height GROUND_LEVEL = new Height(0, Reference.GROUND);

  /** The surfaces from which heights are measured. */
  enum Reference {
    GROUND("the ground"),
    SEA_LEVEL("mean sea level"),
    ELLIPSOID("the WGS84 ellipsoid");

    private final String description;

    Reference(String description) {
      this.description = description;
    }

    String getDescription() {
      return description;
    }
  }
}

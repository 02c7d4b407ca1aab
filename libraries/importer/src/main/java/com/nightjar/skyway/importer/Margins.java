package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.RequestException;

/**
 * The allowances for navigation error that are added on each side of a flight.
 * journal/import-margins.md derives the defaults.
 */
public record Margins(double horizontalMeters, double verticalMeters, double seconds) {
  public static final Margins DEFAULT = new Margins(15, 10, 5);

  /** Raises {@link RequestException} for a value out of range. */
  public Margins {
    ImportOptions.requireRange("--horizontal-margin-m", horizontalMeters, 0, 10_000);
    ImportOptions.requireRange("--vertical-margin-m", verticalMeters, 0, 10_000);
    ImportOptions.requireRange("--time-margin-s", seconds, 0, 3600);
  }
}

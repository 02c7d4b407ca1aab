package com.nightjar.skyway.workload;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The kinds of generated workload. docs/benchmarking.md describes each. */
public enum Profile {
  RUSH,
  LOCAL_RUSH,
  CONFLICTS,
  PERCOLATION,
  INCIDENT,
  LONG_ROUTES,
  HOT_HUB,
  HOT_PAIR,
  CHAIN,
  DENSE_CONFLICTS,
  BOOKINGS,
  CROWD,
  MIXED,
  LARGE_PLANS;

  /** Returns the profile whose {@link #toString} is {@code name}. */
  public static Profile parseProfile(String name) {
    return Stream.of(values())
        .filter(profile -> profile.toString().equals(name))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "profile is \"%s\", expected one of %s".formatted(name, List.of(values()))));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}

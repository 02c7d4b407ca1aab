package com.nightjar.skyway.membership;

/**
 * The cluster versions that a node states when it connects.
 *
 * @param oldest the lowest that it reads
 * @param active the one that it writes
 * @param highest the highest that it may receive, because its disk refuses a release without it
 */
public record VersionRange(int oldest, int active, int highest) {
  public static VersionRange ofSingle(int version) {
    return new VersionRange(version, version, version);
  }

  /** Returns whether each of the two nodes may receive what the other writes. */
  public boolean isCompatibleWith(VersionRange other) {
    return containsVersion(other.active) && other.containsVersion(active);
  }

  public String formatRange() {
    return "writes cluster version %d and reads %d to %d".formatted(active, oldest, highest);
  }

  private boolean containsVersion(int version) {
    return version >= oldest && version <= highest;
  }
}

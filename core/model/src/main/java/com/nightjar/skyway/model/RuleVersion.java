package com.nightjar.skyway.model;

import java.util.List;

/**
 * The rules that judge a plan. A saved plan keeps its version, and so its meaning. The version is
 * stored with the content but is not part of the id.
 */
public enum RuleVersion {
  /**
   * A flight without a noise level is silent, a freeze binds amendments too, and an emergency
   * passes only freezes. {@code max_linked_corridors} has no upper limit.
   */
  V1,
  V2;

  /**
   * The version of a plan that states none, in every release. A node files a new plan with the
   * version that its {@link ClusterVersion} selects.
   */
  public static final RuleVersion DEFAULT = V2;

  public static final List<RuleVersion> ALL = List.of(values());

  public static RuleVersion ofNumber(long number) {
    if (number < 1 || number > ALL.size()) {
      throw new MalformedDataException(
          "plan encoding version is %d, expected 1 to %d".formatted(number, ALL.size()));
    }
    return ALL.get((int) number - 1);
  }

  public int getNumber() {
    return ordinal() + 1;
  }

  /** Returns whether a plan is exempt from a freeze where a plan that it replaces already is. */
  public boolean exemptsAmendments() {
    return this != V1;
  }

  /** Returns whether a plan is exempt from noise caps and from capacity caps of 0. */
  public boolean isExemptFromClosures(boolean isEmergency) {
    return isEmergency && this != V1;
  }

  /** Returns the size of the largest component that the corridor rule solves. */
  public int getMaxLinkedCorridors(Airspace airspace) {
    int limit = airspace.getConfig().maxLinkedCorridors();
    return this == V1 ? limit : Math.min(limit, Airspace.MAX_LINKED_CORRIDOR_COUNT);
  }

  /** Returns the level at which the noise rule counts a plan. */
  public int getCountedNoiseDb(int statedNoiseDb, boolean isEmergency, Airspace airspace) {
    if (isExemptFromClosures(isEmergency)) {
      return Noise.EXEMPT;
    }
    if (statedNoiseDb != Noise.UNSTATED) {
      return statedNoiseDb;
    }
    return this == V1 ? Noise.SILENT : airspace.getConfig().defaultNoiseDb();
  }
}

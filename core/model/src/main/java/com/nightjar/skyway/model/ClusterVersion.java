package com.nightjar.skyway.model;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The formats, rules and covers that all nodes of a cluster can use. A node reads every version of
 * its release, and writes the active one, which a {@link VersionEdit} raises. See "Cluster
 * versions" in docs/protocol.md before adding a constant.
 */
@SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
public enum ClusterVersion {
  V4(4, RuleVersion.V2, 1, _ -> null),

  /** No rule changes for a plan without the new fields, so plans keep their rule version. */
  V5(5, RuleVersion.V2, 1, ClusterVersion::findVersion5Field),

  /** The messages, files and plan fields that release 0.4.0 cannot read. */
  V6(6, RuleVersion.V2, 1, _ -> null);

  private static final List<ClusterVersion> ALL = List.of(values());

  /** The version of every cluster that a release before 0.4.0 created. */
  public static final int FIRST_NUMBER = 4;

  public static final ClusterVersion OLDEST = ALL.getFirst();

  /** The version of a new cluster. */
  public static final ClusterVersion LATEST = ALL.getLast();

  private final int number;
  private final RuleVersion ruleVersion;
  private final int maxCoverVersion;
  private final Function<Plan, @Nullable String> findNewField;

  /** {@code findNewField} names a field of a plan that the preceding version lacks. */
  ClusterVersion(
      int number,
      RuleVersion ruleVersion,
      int maxCoverVersion,
      Function<Plan, @Nullable String> findNewField) {
    this.number = number;
    this.ruleVersion = ruleVersion;
    this.maxCoverVersion = maxCoverVersion;
    this.findNewField = findNewField;
  }

  /** Returns the version of this release that is nearest to {@code number}. */
  public static ClusterVersion findNearest(int number) {
    return ALL.get(Math.clamp(number, OLDEST.number, LATEST.number) - OLDEST.number);
  }

  /** Returns the oldest version that has every field of {@code plan}. */
  public static ClusterVersion findOldest(Plan plan) {
    int index = ALL.size() - 1;
    while (index > 0 && ALL.get(index).findNewField.apply(plan) == null) {
      index--;
    }
    return ALL.get(index);
  }

  public int getNumber() {
    return number;
  }

  /** Returns the rules of the plans that are filed under this version. */
  public RuleVersion getRuleVersion() {
    return ruleVersion;
  }

  /** Raises {@link RequestException} unless every node can compute {@code coverVersion}. */
  public void requireCover(int coverVersion) {
    PlanValidator.requireRange("cover_version", coverVersion, 1, maxCoverVersion);
  }

  void requireFields(Plan plan) {
    ClusterVersion required = findOldest(plan);
    if (required.number > number) {
      throw RequestException.createInvalid(
          "%s needs cluster version %d, but version %d is active; the administrator must run 'skyway cluster finalize'",
          String.valueOf(required.findNewField.apply(plan)), required.number, number);
    }
  }

  private static @Nullable String findVersion5Field(Plan plan) {
    if (plan.options().aircraft() instanceof Aircraft aircraft) {
      return aircraft.id().isEmpty() ? "contact" : "aircraft_id";
    }
    for (int index = 0; index < plan.constraints().size(); index++) {
      Permits permits = Closures.getPermits(plan.constraints().get(index));
      if (!permits.isDefault()) {
        return permits.bindsEmergencies() ? "binds_emergencies" : "exempt_operators";
      }
    }
    return null;
  }
}

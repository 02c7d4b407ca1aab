package com.nightjar.skyway.model;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The admitted {@link ConfigurationChange}s. Version 0 has none, and is what the cluster directory
 * states. It is immutable and thread-safe.
 */
public final class Configuration {
  public static final Configuration INITIAL = new Configuration(List.of());

  /** The admitted change that created version {@code number}. */
  public record Version(
      long number,
      long position,
      Instant filedAt,
      PlanId id,
      String operator,
      String reference,
      ConfigurationEdit edit) {
    /** Returns the version that {@code plan}, which has a change, creates if it is admitted. */
    public static Version of(PlanId id, Plan plan, long position, long filedMicros) {
      ConfigurationChange change = Objects.requireNonNull(plan.options().change());
      return new Version(
          change.baseVersion() + 1,
          position,
          Instant.EPOCH.plus(filedMicros, ChronoUnit.MICROS),
          id,
          plan.operator(),
          plan.reference(),
          change.edit());
    }

    public static Version of(DecidedPlan plan) {
      return of(plan.getId(), plan.plan().decodePlan(), plan.position(), plan.getFiledMicros());
    }

    public Plan toPlan() {
      return new ConfigurationChange(number - 1, edit).toPlan(operator, reference);
    }
  }

  private final List<Version> versions;
  private final DamagedZones damagedZones;
  private final int finalizedClusterVersion;
  private final Set<PlanId> replacedLostIds = new HashSet<>();
  private final Set<Integer> replacedLostZones = new HashSet<>();
  private final Map<String, OperatorSettings> settingsByOperator = new LinkedHashMap<>();

  /** Computed at its first use. Threads that race compute equal values. */
  private volatile @Nullable Archive archive;

  private volatile @Nullable AirspaceRules rules;

  /** Creates the configuration after {@code versions}, whose numbers count up from 1. */
  public Configuration(List<Version> versions) {
    this.versions = List.copyOf(versions);
    damagedZones = Objects.requireNonNullElse(findLatest(DamagedZones.class), DamagedZones.NONE);
    finalizedClusterVersion =
        versions.stream()
            .mapToInt(version -> version.edit() instanceof VersionEdit edit ? edit.number() : 0)
            .max()
            .orElse(0);
    for (int index = 0; index < versions.size(); index++) {
      Version version = versions.get(index);
      if (version.number() != index + 1) {
        throw new IllegalArgumentException(
            "configuration version is %d, expected %d".formatted(version.number(), index + 1));
      }
      if (version.edit() instanceof OperatorSettings settings) {
        settingsByOperator.put(settings.operator(), settings);
      } else if (version.edit() instanceof DamagedZones damage) {
        replacedLostIds.addAll(damage.replacedPlans());
        damage.replacedPlans().forEach(id -> replacedLostZones.add(id.getHomeZone()));
      }
    }
    settingsByOperator
        .values()
        .removeIf(settings -> settings.equals(OperatorSettings.createDefault(settings.operator())));
  }

  public long getVersion() {
    return versions.size();
  }

  /** Returns the highest number of a {@link VersionEdit}, or 0. */
  public int getFinalizedClusterVersion() {
    return finalizedClusterVersion;
  }

  public List<Version> listVersions() {
    return versions;
  }

  /** Returns the configuration after the changes at or below {@code position}. */
  public Configuration truncateAt(long position) {
    return versions.isEmpty() || versions.getLast().position() <= position
        ? this
        : new Configuration(
            versions.stream().filter(version -> version.position() <= position).toList());
  }

  public Archive getArchive() {
    Archive result = archive;
    if (result == null) {
      result = Archive.of(versions);
      archive = result;
    }
    return result;
  }

  /** Returns the rules of these versions, which are computed once for one {@code airspace}. */
  public AirspaceRules getRules(Airspace airspace) {
    AirspaceRules result = rules;
    if (result == null || !result.getAirspace().equals(airspace)) {
      result = new AirspaceRules(airspace, versions);
      rules = result;
    }
    return result;
  }

  /** Returns the last edit of {@code type}, or null if there is none. */
  public <T extends ConfigurationEdit> @Nullable T findLatest(Class<T> type) {
    for (Version version : versions.reversed()) {
      if (type.isInstance(version.edit())) {
        return type.cast(version.edit());
      }
    }
    return null;
  }

  public DamagedZones getDamagedZones() {
    return damagedZones;
  }

  /** Returns whether a salvage may have lost a target of a saved plan. */
  public boolean mayLackTargets() {
    return findLatest(DamagedZones.class) != null;
  }

  /** Returns whether any version has {@code id} among its {@link DamagedZones#replacedPlans}. */
  public boolean isLostAndReplaced(PlanId id) {
    return replacedLostIds.contains(id);
  }

  /** Returns whether {@link #isLostAndReplaced} holds for any plan with this home zone. */
  public boolean hasLostAndReplacedPlans(int homeZone) {
    return replacedLostZones.contains(homeZone);
  }

  /** Refuses a plan for which {@link #isLostAndReplaced} holds. */
  public void requireNotLostAndReplaced(PlanId id) {
    if (isLostAndReplaced(id)) {
      throw RequestException.createInvalid(
          "a salvage lost plan %s but kept a plan that replaces it, so it is not filed again", id);
    }
  }

  /** Returns the settings of {@code operator}, or null if it has the defaults. */
  public @Nullable OperatorSettings findOperatorSettings(String operator) {
    return settingsByOperator.isEmpty() ? null : settingsByOperator.get(operator);
  }

  /** Returns whether {@link ConfigurationEdit#mayWithdrawAccess} holds after {@code version}. */
  public boolean mayWithdrawAccess(String operator, long version) {
    return version < getVersion()
        && versions.subList((int) version, versions.size()).stream()
            .anyMatch(later -> later.edit().mayWithdrawAccess(operator));
  }

  /** Returns the settings that differ from the defaults. */
  public Map<String, OperatorSettings> getSettingsByOperator() {
    return Collections.unmodifiableMap(settingsByOperator);
  }

  /**
   * Returns the conflict of {@code change} if its base is another version than this. The target is
   * the latest change, if there is one.
   */
  public @Nullable Conflict findVersionConflict(ConfigurationChange change) {
    if (change.baseVersion() == getVersion()) {
      return null;
    }
    PlanId latestId = versions.isEmpty() ? null : versions.getLast().id();
    return new Conflict(Rule.TARGET_INACTIVE, 0, 0, 0, 0, latestId, List.of());
  }
}

package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.TileTable;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceRules;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ConfigurationEdit;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.RuleChange;
import com.nightjar.skyway.model.RuleEdit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The admitted changes of the configuration, and the attempts that may still be admitted. Other
 * partitions' votes can decide them in any order.
 */
final class ChangeLog {
  /** A change that may be admitted. {@code ruleChange} is null if no verdict can depend on it. */
  record PendingChange(
      TrackedAttempt attempt, ConfigurationEdit edit, @Nullable RuleChange ruleChange) {}

  private final Airspace airspace;
  private final TileTable tileTable;
  private final TreeMap<Long, Configuration.Version> versionByNumber = new TreeMap<>();
  private final List<PendingChange> pendingChanges = new ArrayList<>();
  private final List<RuleChange> pendingRuleChanges = new ArrayList<>();
  private Configuration configuration = Configuration.INITIAL;
  private AirspaceRules rules;

  // The tile table's capacities apply from this slot on, above this position.
  private long firstTableSlot = Long.MIN_VALUE;
  private long lastRulePosition = Long.MIN_VALUE;

  ChangeLog(Airspace airspace, TileTable tileTable, List<DecidedPlan> admittedChanges) {
    this.airspace = airspace;
    this.tileTable = tileTable;
    rules = new AirspaceRules(airspace, List.of());
    addVersions(admittedChanges.stream().map(Configuration.Version::of).toList());
  }

  void addAttempt(TrackedAttempt attempt) {
    Plan.Options options = PlanCodec.decodeOptions(attempt.plan.content());
    pendingChanges.add(
        new PendingChange(
            attempt,
            Objects.requireNonNull(options.change()).edit(),
            RuleChange.findChange(options, attempt.position, airspace)));
    updateBounds();
  }

  void removeAttempt(TrackedAttempt attempt) {
    pendingChanges.removeIf(pending -> pending.attempt().equals(attempt));
    updateBounds();
  }

  void admitAttempt(TrackedAttempt attempt, DecidedPlan plan) {
    removeAttempt(attempt);
    addVersions(List.of(Configuration.Version.of(plan)));
  }

  /** Returns the versions up to the first that is not decided here. */
  Configuration getConfiguration() {
    return configuration;
  }

  /** Returns the rules of the admitted changes. */
  AirspaceRules getRules() {
    return rules;
  }

  List<PendingChange> listPendingChanges() {
    return pendingChanges;
  }

  List<RuleChange> listPendingRuleChanges() {
    return pendingRuleChanges;
  }

  /** Returns the lowest attempt that may be admitted. */
  @Nullable TrackedAttempt findFirstPendingAttempt() {
    return pendingChanges.isEmpty()
        ? null
        : pendingChanges.stream()
            .map(PendingChange::attempt)
            .min(TrackedAttempt::compareTo)
            .orElseThrow();
  }

  /** Returns the highest position of a rule change that is or may be admitted. */
  long getLastRulePosition() {
    return lastRulePosition;
  }

  /** Returns whether the tile table has the exact capacities from {@code startSlot} on. */
  boolean isTableExact(long startSlot, long endPosition) {
    return startSlot >= firstTableSlot && endPosition > lastRulePosition;
  }

  private void addVersions(List<Configuration.Version> versions) {
    versions.forEach(version -> versionByNumber.put(version.number(), version));
    long nextNumber = configuration.getVersion() + 1;
    while (versionByNumber.containsKey(nextNumber)) {
      nextNumber++;
    }
    configuration = new Configuration(List.copyOf(versionByNumber.headMap(nextNumber).values()));
    if (versions.stream().anyMatch(version -> version.edit() instanceof RuleEdit)) {
      rules = rules.withVersions(versionByNumber.values());
      tileTable.setCapacities(rules.createConfig(AirspaceRules.LATEST, AirspaceRules.LATEST));
      updateBounds();
    }
  }

  private void updateBounds() {
    firstTableSlot = rules.getLastStartSlot();
    lastRulePosition = rules.getLastPosition();
    pendingRuleChanges.clear();
    for (PendingChange pending : pendingChanges) {
      if (pending.ruleChange() != null) {
        pendingRuleChanges.add(pending.ruleChange());
        firstTableSlot = Long.MAX_VALUE;
        lastRulePosition = Math.max(lastRulePosition, pending.attempt().position);
      }
    }
  }
}

package com.nightjar.skyway.api;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanParts;
import com.nightjar.skyway.model.References;
import java.util.Objects;
import java.util.Set;

/** An unreplaced closure of a source. */
final class StoredClosure {
  final ListedPlan listed;
  final Plan plan;

  /** The {@link SourceZone#reference} of the zone for which it was filed. */
  final String zoneReference;

  final boolean hasEnded;
  final Set<Constraint> geometry;
  final Permits permits;

  StoredClosure(ListedPlan listed, String zoneReference, FreezeComparison comparison) {
    this.listed = listed;
    this.zoneReference = zoneReference;
    plan = Objects.requireNonNull(listed.plan());
    hasEnded = comparison.listRemainingFreezes(plan).isEmpty();
    geometry = comparison.getGeometry(plan);
    permits = getPermits(plan);
  }

  private StoredClosure(StoredClosure other, Permits permits) {
    listed = other.listed;
    zoneReference = other.zoneReference;
    plan = other.plan;
    hasEnded = other.hasEnded;
    geometry = other.geometry;
    this.permits = permits;
  }

  /** Returns this closure with the permits that a sync is to give it. Its plan is unchanged. */
  StoredClosure withPermits(Permits newPermits) {
    return new StoredClosure(this, newPermits);
  }

  /** Returns what all freezes of {@code plan} permit. */
  static Permits getPermits(Plan plan) {
    return plan.constraints().stream()
        .map(Closures::getPermits)
        .reduce(Permits::intersectPermits)
        .orElseThrow();
  }

  /** Returns the {@link SourceZone#label} of the zone for which it was filed. */
  String getLabel() {
    return References.removeQualifier(zoneReference);
  }

  CellSet listCells() {
    return PlanParts.listCells(plan);
  }

  /** Returns whether only the order of the files separated its legacy reference from another. */
  boolean hasOrderNumber() {
    return !References.removeOrderNumber(plan.reference()).equals(plan.reference())
        && !plan.reference().startsWith(zoneReference);
  }

  long getEndSeconds() {
    return Objects.requireNonNull(plan.findEnclosingWindow()).getEndSeconds();
  }

  /**
   * Returns whether a sync added this closure beside {@code other}, of the same zone. It then lacks
   * the zone's exemptions, although nobody has revoked them. To release 0.4.0, one with an order
   * number was another zone, with its own permits.
   */
  boolean wasAddedBeside(StoredClosure other) {
    return plan.replaces().isEmpty()
        && !other.plan.replaces().isEmpty()
        && (plan.reference().equals(other.plan.reference())
            || (!hasOrderNumber() && listed.position().compareTo(other.listed.position()) > 0));
  }
}

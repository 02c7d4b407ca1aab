package com.nightjar.skyway.api;

import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the permits of a new part whose run ended after it had confirmed the siblings. Those then
 * lie above it, as after a grant for only them, so only their earlier versions show the difference.
 */
final class PendingGrants {
  private static final int MAX_VERSION_COUNT = 8;

  /**
   * A sibling's version at the time when the part was added.
   *
   * @param permits what that version and all later ones permit
   */
  private record Version(String position, boolean hasTarget, Permits permits) {}

  private final Function<PlanId, PlanAnswer> readPlan;

  PendingGrants(Function<PlanId, PlanAnswer> readPlan) {
    this.readPlan = readPlan;
  }

  /** Returns the {@code closures} of one zone, with the permits that each is still to get. */
  List<StoredClosure> applyGrants(List<StoredClosure> closures) {
    return closures.stream()
        .map(closure -> mayAwaitGrant(closure, closures) ? applyGrant(closure, closures) : closure)
        .toList();
  }

  private static boolean mayAwaitGrant(StoredClosure closure, List<StoredClosure> closures) {
    return closure.plan.replaces().isEmpty()
        && !closure.hasEnded
        && !closure.hasOrderNumber()
        && closures.stream().noneMatch(closure::wasAddedBeside)
        && closures.stream().anyMatch(other -> !other.permits.exemptOperators().isEmpty());
  }

  private StoredClosure applyGrant(StoredClosure closure, List<StoredClosure> closures) {
    String position = closure.listed.position();
    List<Version> versions = new ArrayList<>();
    for (StoredClosure sibling : closures) {
      if (!(findVersion(sibling, position) instanceof Version version)) {
        return closure;
      }
      if (version.position().compareTo(position) < 0) {
        versions.add(version);
      }
    }
    if (versions.stream().noneMatch(Version::hasTarget)) {
      return closure;
    }
    Permits permits =
        versions.stream()
            .filter(version -> !isNewPart(version, versions))
            .map(Version::permits)
            .reduce(Permits::intersectPermits)
            .orElseThrow();
    return closure.withPermits(
        new Permits(permits.exemptOperators(), closure.permits.bindsEmergencies()));
  }

  private static boolean isNewPart(Version version, List<Version> versions) {
    return !version.hasTarget()
        && versions.stream()
            .filter(Version::hasTarget)
            .allMatch(other -> other.position().compareTo(version.position()) < 0);
  }

  /** Returns the last version below {@code position}, or else the first. Null means unknown. */
  private @Nullable Version findVersion(StoredClosure closure, String position) {
    Plan plan = closure.plan;
    Version version =
        new Version(closure.listed.position(), !plan.replaces().isEmpty(), closure.permits);
    for (int count = 0;
        version.hasTarget() && version.position().compareTo(position) > 0;
        count++) {
      if (count == MAX_VERSION_COUNT
          || plan.replaces().size() > 1
          || !(findPlan(plan.replaces().getFirst()) instanceof PlanAnswer answer)
          || !(answer.plan() instanceof Plan target)
          || !Closures.hasOnlyFreezes(target)) {
        return null;
      }
      plan = target;
      version =
          new Version(
              Objects.requireNonNull(answer.position()),
              !plan.replaces().isEmpty(),
              version.permits().intersectPermits(StoredClosure.getPermits(plan)));
    }
    return version;
  }

  /** Returns null for an archived or lost plan. */
  private @Nullable PlanAnswer findPlan(PlanId id) {
    try {
      return readPlan.apply(id);
    } catch (RequestException error) {
      if (error.getCode() == ErrorCode.NOT_FOUND || error.getCode() == ErrorCode.ARCHIVED) {
        return null;
      }
      throw error;
    }
  }
}

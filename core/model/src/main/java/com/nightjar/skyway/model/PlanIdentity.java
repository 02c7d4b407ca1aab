package com.nightjar.skyway.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the saved plan that a submitted one repeats. An id omits a stated default noise level, and
 * the default can change. So one plan may be saved under several ids, and one id may suit several
 * plans.
 */
public final class PlanIdentity {
  private PlanIdentity() {}

  /** Returns the ids under which {@code plan} may be saved. The first that has it counts. */
  public static List<PlanId> listIds(EncodedPlan plan, Airspace airspace) {
    int noiseDb = PlanCodec.decodeNoiseDb(plan.content());
    AirspaceConfig config = airspace.getConfig();
    if (noiseDb == Noise.UNSTATED) {
      List<PlanId> ids = new ArrayList<>(List.of(plan.id()));
      ids.addAll(listEarlierDefaultIds(plan, airspace));
      ids.add(PlanCodec.computeStatedId(plan, config.defaultNoiseDb(), airspace));
      return ids;
    }
    PlanId aliasId = PlanCodec.findAliasId(plan, airspace);
    if (aliasId == null) {
      return List.of(plan.id());
    }
    // The id that hashes the level comes first, because only this plan can have it.
    return noiseDb == config.defaultNoiseDb()
        ? List.of(aliasId, plan.id())
        : List.of(plan.id(), aliasId);
  }

  /** Returns whether {@code plan} repeats {@code saved}, which has one of its {@link #listIds}. */
  public static boolean isSamePlan(
      EncodedPlan plan, EncodedPlan saved, long savedPosition, Airspace airspace) {
    int noiseDb = PlanCodec.decodeNoiseDb(plan.content());
    int savedNoiseDb = PlanCodec.decodeNoiseDb(saved.content());
    if (noiseDb == Noise.UNSTATED) {
      return saved.id().equals(plan.id()) || wasDefaultSince(savedNoiseDb, savedPosition, airspace);
    }
    return noiseDb == savedNoiseDb
        || (dependsOnEarlierDefault(saved) && wasDefaultSince(noiseDb, savedPosition, airspace));
  }

  /** Returns whether a plan that states an earlier default can repeat {@code saved}. */
  public static boolean dependsOnEarlierDefault(EncodedPlan saved) {
    return PlanCodec.decodeNoiseDb(saved.content()) == Noise.UNSTATED
        && !PlanCodec.hasRuleVersion(saved.content(), RuleVersion.V1);
  }

  public static @Nullable DecidedPlan findSavedPlan(
      EncodedPlan plan, Airspace airspace, Function<PlanId, @Nullable DecidedPlan> findById) {
    for (PlanId id : listIds(plan, airspace)) {
      DecidedPlan saved = findById.apply(id);
      if (saved != null && isSamePlan(plan, saved.plan(), saved.position(), airspace)) {
        return saved;
      }
    }
    return null;
  }

  /**
   * Returns the id for a {@code plan} that is not saved. It hashes the level if its own is taken,
   * or would hide the saved plan that a submission without a level repeats.
   */
  public static PlanId selectNewId(
      EncodedPlan plan, Airspace airspace, Function<PlanId, @Nullable DecidedPlan> findById) {
    return PlanCodec.decodeNoiseDb(plan.content()) == airspace.getConfig().defaultNoiseDb()
            && ((findById.apply(plan.id()) instanceof DecidedPlan other
                    && !isSamePlan(plan, other.plan(), other.position(), airspace))
                || hasEarlierDefaultVariant(plan, airspace, findById))
        ? Objects.requireNonNull(PlanCodec.findAliasId(plan, airspace))
        : plan.id();
  }

  /** Returns every id that {@link #findSavedPlan} and {@link #selectNewId} may look up. */
  public static List<PlanId> listLookupIds(EncodedPlan plan, Airspace airspace) {
    List<PlanId> ids = new ArrayList<>(listIds(plan, airspace));
    if (PlanCodec.decodeNoiseDb(plan.content()) == airspace.getConfig().defaultNoiseDb()) {
      ids.addAll(listEarlierDefaultIds(plan, airspace));
    }
    return ids;
  }

  private static List<PlanId> listEarlierDefaultIds(EncodedPlan plan, Airspace airspace) {
    return airspace.getConfig().earlierNoiseDefaults().stream()
        .map(earlier -> PlanCodec.computeStatedId(plan, earlier.noiseDb(), airspace))
        .toList();
  }

  private static boolean hasEarlierDefaultVariant(
      EncodedPlan plan, Airspace airspace, Function<PlanId, @Nullable DecidedPlan> findById) {
    return listEarlierDefaultIds(plan, airspace).stream()
        .anyMatch(id ->
            findById.apply(id) instanceof DecidedPlan saved
                && wasDefaultSince(
                    PlanCodec.decodeNoiseDb(saved.plan().content()), saved.position(), airspace));
  }

  private static boolean wasDefaultSince(int noiseDb, long position, Airspace airspace) {
    return noiseDb == airspace.getConfig().defaultNoiseDb()
        || airspace.getConfig().earlierNoiseDefaults().stream()
            .anyMatch(
                earlier -> earlier.noiseDb() == noiseDb && position <= earlier.parseThrough());
  }
}

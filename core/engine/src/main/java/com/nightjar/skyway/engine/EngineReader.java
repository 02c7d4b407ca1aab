package com.nightjar.skyway.engine;

import com.nightjar.skyway.model.AreaSelection;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ConfigurationEdit;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.OccupancyEntry;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanIdentity;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The reads of an {@link Engine}, on its thread. A window starts at most {@link
 * PlanValidator#MAX_PAST_SECONDS} before the append position.
 */
public interface EngineReader {
  /** Reads work at positions up to this far below {@link #getAppliedPosition}. */
  long READ_RETENTION_MICROS = 5_000_000;

  /** Returns the position at or below which every plan is decided and applied. */
  long getAppliedPosition();

  /**
   * Returns the position at or below which every attempt is applied, dropped or deferred. It equals
   * {@link #getAppliedPosition} while none is deferred.
   */
  long getAppendPosition();

  /** Returns the position at or below which every attempt is in the index. */
  long getIndexedPosition();

  /** Returns the admitted changes, which include those through {@link #getConfigurationThrough}. */
  Configuration getConfiguration();

  /** Returns the position through which the outcome of every change is known. */
  long getConfigurationThrough();

  /** Returns whether a matching change above {@code position} may still be admitted. */
  boolean hasPendingChange(long position, Predicate<ConfigurationEdit> filter);

  /** Finds a decided plan, even if it is not applied. It reads the history only for an old plan. */
  @Nullable DecidedPlan findDecidedPlan(EncodedPlan plan);

  /** See {@link PlanIdentity#selectNewId}. */
  PlanId selectNewId(EncodedPlan plan);

  /** Returns whether {@link #findDecidedPlan} may read a part of the history that is not cached. */
  boolean isColdPlan(EncodedPlan plan);

  /** Returns whether {@link #readPlan} may read a part of the history that is not cached. */
  boolean isColdId(PlanId id);

  /** Returns whether the plan has an attempt that is neither decided nor dropped. */
  boolean hasUndecidedAttempt(PlanId id);

  /**
   * Returns whether it has one under {@link PlanCodec#findAliasId}, or another plan has one under
   * its id.
   */
  boolean hasUndecidedAlias(EncodedPlan plan);

  /**
   * Reads a plan at {@code position}. Returns null until that is indexed, and the plan's attempts
   * and replacements at or below it are decided.
   */
  @Nullable PlanState readPlan(PlanId id, long position);

  /**
   * Reads this partition's part of {@code cells} at {@code position}. Returns null until that is
   * indexed, and the attempts at or below it that affect the area are decided. Raises {@link
   * RequestException} above {@link PlanValidator#MAX_QUERY_ENTRY_COUNT} entries.
   */
  @Nullable List<OccupancyEntry> readOccupancy(CellSet cells, Window window, long position);

  /**
   * Lists the rising positions of the selected plans in this partition's part of the area that are
   * active at {@code position}. Returns null until those are applied.
   */
  @Nullable List<Long> listActivePositions(
      CellSet cells, Window window, long position, AreaSelection selection);

  /** Returns whether the index has a freeze or a cap of 0 on the area, in force or not. */
  boolean mayBeClosed(CellSet cells, Window window);

  /**
   * Returns a slot in [startSlot, endSlot] from which no slot up to {@code endSlot} is reserved.
   */
  long findReservedEndSlot(long startSlot, long endSlot);

  /**
   * Returns the admitted plan at or below {@code position} that replaces the decided plan {@code
   * id}.
   */
  @Nullable PlanId findReplacement(PlanId id, long position);

  /**
   * Returns this partition's vote on {@code plan} as if it directly followed {@code position},
   * which is indexed, without keeping it. Returns null while the vote depends on an undecided
   * attempt.
   */
  default @Nullable Verdict checkPlan(EncodedPlan plan, long position) {
    return startDryRun(plan, position).checkAllRules();
  }

  /** Prepares the evaluation of {@link #checkPlan}, for a caller that runs it in slices. */
  DryRun startDryRun(EncodedPlan plan, long position);

  /** Judges a new plan with about the work of indexing it, whatever the index holds. */
  DeferralForecast forecastDeferral(EncodedPlan plan);

  /**
   * Returns the quota for which {@code plan} should be refused, if there is one. An emergency
   * flight exceeds none, and nor does a plan that adds no more than it replaces.
   *
   * @param maxBytes the memory that one operator may hold in this partition
   */
  @Nullable ExceededQuota findExceededQuota(
      EncodedPlan plan, long maxBytes, @Nullable Long maxZoneAmount);
}

package com.nightjar.skyway.server.configuration;

import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.LayoutEdit;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.RetentionEdit;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.server.request.Futures;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Refuses a {@link RetentionEdit} that removes a needed plan, or whose archive is not this
 * cluster's history. It judges the edit at its base version, the only one at which it can be
 * admitted. See journal/retention.md.
 */
public final class RetentionGuard {
  private final ReplicaCalls replica;
  private final ConfigurationService configurations;
  private final LayoutService layouts;

  public RetentionGuard(
      ReplicaCalls replica, ConfigurationService configurations, LayoutService layouts) {
    this.replica = replica;
    this.configurations = configurations;
    this.layouts = layouts;
  }

  public CompletableFuture<Void> checkEdit(
      RequestContext context, long baseVersion, RetentionEdit edit) {
    return replica
        .awaitPosition(
            context,
            PlanFilter.ALL,
            Positions.ORIGIN,
            new ReadBound(context.session(), ReadBound.Mode.LATEST))
        .thenCompose(latest -> configurations.awaitConfiguration(latest.through()))
        .thenCompose(configuration -> {
          PlanValidator.requireRange("base_version", baseVersion, 0, configuration.getVersion());
          ArchivedRange previous = configuration.getArchive().range();
          if (baseVersion < configuration.getVersion() || !edit.extendsRange(previous)) {
            return CompletableFuture.allOf();
          }
          requireAge(edit);
          requireNoLayoutChange(configuration);
          ArchivedRange range = edit.applyTo(previous);
          requireStoredPositions(range, previous);
          for (Configuration.Version version : configuration.listVersions()) {
            requireKept(range, version.id(), version.position(), "changes the configuration");
          }
          return checkSummary(context, edit)
              .thenCompose(_ -> checkRemovedPlans(context, range))
              .thenCompose(_ -> checkKeptPlans(context, range));
        });
  }

  /** An engine evicts whole slots, by the position clock. */
  private void requireAge(RetentionEdit edit) {
    Airspace airspace = layouts.getAirspace();
    long cutoffSeconds = edit.cutoff().getEpochSecond();
    long latestSeconds =
        Math.max(
            airspace.getSlotStartSeconds(airspace.getEndSlot(cutoffSeconds)),
            convertToSeconds(edit.parseThrough()));
    long nowSeconds =
        Math.min(
            TimeUnit.NANOSECONDS.toSeconds(replica.getTimeNanos()),
            convertToSeconds(replica.getConfigurationThrough()));
    if (cutoffSeconds < 0 || latestSeconds > nowSeconds - ArchivedRange.MIN_AGE_SECONDS) {
      throw RequestException.createInvalid(
          "cutoff is %s and through is %s, expected both, and the end of the cutoff's slot, at least %d s old",
          edit.cutoff(), edit.through(), ArchivedRange.MIN_AGE_SECONDS);
    }
  }

  /** The successor's nodes would start from different bases. */
  private void requireNoLayoutChange(Configuration configuration) {
    ClusterLayouts known = layouts.getLayouts();
    if (known.successor() != null
        || LayoutEdit.findHandover(configuration, known.current().id().toString()) != null) {
      throw RequestException.createInvalid(
          "a layout change is in progress; archive the plans after it");
    }
  }

  private static void requireStoredPositions(ArchivedRange range, ArchivedRange previous) {
    for (long position : range.keptPositions()) {
      if (previous.isRemoved(position)) {
        throw RequestException.createInvalid(
            "kept_positions has %s, which is already removed", Positions.formatPosition(position));
      }
    }
  }

  private CompletableFuture<Boolean> checkRemovedPlans(
      RequestContext context, ArchivedRange range) {
    Window afterCutoff =
        new Window(TimeUnit.SECONDS.toNanos(range.cutoffSeconds()), Long.MAX_VALUE);
    return Futures.visitAll(
        List.<PlanFilter>of(
                new PlanFilter.EndingAfter(range.cutoffSeconds()),
                new PlanFilter.ByFields(null, null, null, afterCutoff))
            .iterator(),
        filter ->
            replica.scanListing(
                context,
                new Query.Listing(
                    filter, Positions.ORIGIN, range.through(), ReplicaCalls.STEP_PLAN_COUNT),
                ReadBound.ofExact(range.through()),
                createKeptCheck(range, "ends or was filed after the cutoff")));
  }

  /**
   * Without the plans that name it, a kept plan would be active again, or they be decided again.
   */
  private CompletableFuture<Void> checkKeptPlans(RequestContext context, ArchivedRange range) {
    ReadBound bound = ReadBound.ofExact(range.through());
    List<PlanId> keptIds = new ArrayList<>();
    Map<PlanId, Long> targetPositionById = new HashMap<>();
    return replica
        .scanKeys(
            context,
            range.keptPositions(),
            positions -> new PlanFilter.AtPositions(positions, CellSet.of()),
            bound,
            record -> {
              if (record.replacement() instanceof Replacement replacement) {
                requireKept(
                    range, replacement.id(), replacement.position(), "replaces a kept plan");
              }
              if (record.decided().plan().decodePlan().findEnclosingWindow() != null) {
                targetPositionById.put(record.decided().getId(), record.getPosition());
              }
              return keptIds.add(record.decided().getId());
            })
        .thenCompose(_ ->
            replica.scanKeys(
                context,
                keptIds,
                PlanFilter.ByInactiveTarget::new,
                bound,
                createKeptCheck(range, "names a kept plan")))
        .thenCompose(_ -> checkAmendments(context, range, targetPositionById))
        .thenAccept(_ -> {});
  }

  /**
   * An amendment within what its target holds can be filed at any time. No index finds those that
   * another rule has refused, so this reads all plans above a kept target that were not admitted.
   */
  private CompletableFuture<Boolean> checkAmendments(
      RequestContext context, ArchivedRange range, Map<PlanId, Long> targetPositionById) {
    long after = targetPositionById.values().stream().reduce(range.through(), Math::min);
    Predicate<PlanRecord> keptCheck = createKeptCheck(range, "names a kept plan");
    return Futures.visitAll(
        List.of(Status.EXCLUDED, Status.QUARANTINED).iterator(),
        status ->
            replica.scanListing(
                context,
                new Query.Listing(
                    new PlanFilter.ByFields(null, status, null, null),
                    after,
                    range.through(),
                    ReplicaCalls.STEP_PLAN_COUNT,
                    /* omitsArchived= */ true),
                ReadBound.ofExact(range.through()),
                record ->
                    PlanCodec.decodePreamble(record.decided().plan().content()).replaces().stream()
                            .noneMatch(targetPositionById::containsKey)
                        || keptCheck.test(record)));
  }

  private static Predicate<PlanRecord> createKeptCheck(ArchivedRange range, String reason) {
    return record -> {
      requireKept(range, record.decided().getId(), record.getPosition(), reason);
      return true;
    };
  }

  private static void requireKept(ArchivedRange range, PlanId id, long position, String reason) {
    if (range.isRemoved(position)) {
      throw RequestException.createInvalid(
          "the change removes plan %s, which %s; expected its position %s in kept_positions",
          id, reason, Positions.formatPosition(position));
    }
  }

  private static long convertToSeconds(long position) {
    return TimeUnit.MICROSECONDS.toSeconds(Positions.getMicros(position));
  }

  private CompletableFuture<Void> checkSummary(RequestContext context, RetentionEdit edit) {
    return replica
        .runQuery(context, new Query.State(), ReadBound.ofExact(edit.parseThrough()))
        .thenAccept(state -> {
          if (!state.value().equals(edit.parseSummary())) {
            throw RequestException.createInvalid(
                "the archive has digest %s at position %s, expected the cluster's counts and digest %s",
                edit.digest(), edit.through(), state.value().formatDigest());
          }
        });
  }
}

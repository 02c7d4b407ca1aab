package com.nightjar.skyway.server.service;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.Review;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.ReadBound;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A review is recorded as a cancellation of the quarantined plan. That plan is not active, so the
 * cancellation is excluded and changes no airspace. The one with the lowest position counts.
 */
final class Reviews {
  private static final String DISMISSAL_REFERENCE = "dismissed";
  private static final String REVISION_PREFIX = "revised as ";
  private static final Pattern REVISION_REFERENCE =
      Pattern.compile(REVISION_PREFIX + "([0-9a-f]{48})");

  private Reviews() {}

  static Plan createRecord(String reviewer, PlanId quarantinedId, @Nullable PlanId revision) {
    return new Plan(
        reviewer,
        revision == null ? DISMISSAL_REFERENCE : REVISION_PREFIX + revision,
        1,
        Noise.UNSTATED,
        false,
        List.of(),
        List.of(),
        List.of(quarantinedId));
  }

  static CompletableFuture<@Nullable Review> findReview(
      ReplicaCalls replica, RequestContext context, DecidedPlan plan, long position) {
    List<PlanId> ids =
        plan.verdict().status() == Status.QUARANTINED ? List.of(plan.getId()) : List.of();
    return findReviews(replica, context, ids, position)
        .thenApply(reviews -> reviews.get(plan.getId()));
  }

  /** Returns the reviews at or below {@code position}, by quarantined plan. */
  static CompletableFuture<Map<PlanId, Review>> findReviews(
      ReplicaCalls replica, RequestContext context, List<PlanId> quarantinedIds, long position) {
    Map<PlanId, Review> reviews = new HashMap<>();
    return replica
        .scanKeys(
            context,
            quarantinedIds,
            PlanFilter.ByInactiveTarget::new,
            ReadBound.ofExact(position),
            record -> {
              Conflict conflict = Objects.requireNonNull(record.decided().verdict().conflict());
              reviews.putIfAbsent(
                  Objects.requireNonNull(conflict.target()), parseRecord(record.decided()));
              return true;
            })
        .thenApply(_ -> reviews);
  }

  private static Review parseRecord(DecidedPlan record) {
    PlanCodec.Header header = PlanCodec.decodeHeader(record.plan().content());
    Matcher revision = REVISION_REFERENCE.matcher(header.reference());
    return new Review(
        record.getId(),
        header.operator(),
        ListedPlan.convertMicros(record.getFiledMicros()),
        revision.matches() ? PlanId.parseId(revision.group(1)) : null);
  }
}

package com.nightjar.skyway.server.read;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.Review;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.server.request.RemovedPlans;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A review is recorded as a cancellation of the quarantined plan. That plan is not active, so the
 * cancellation is excluded and changes no airspace.
 *
 * <p>The records are judged in position order. A dismissal counts at once. A revision's record
 * counts once the revised plan is admitted, and until then is a <em>lease</em>: the plan may get a
 * position up to the lease's end, and other records are void. The lease ends early if the plan is
 * not admitted. So reviews book at most one plan, and a failed one leaves the entry open.
 */
public final class Reviews {
  private static final long LEASE_LENGTH = Positions.createPosition(5_000_000, 0);
  private static final String DISMISSAL_REFERENCE = "dismissed";
  private static final String REVISION_PREFIX = "revised as ";
  private static final Pattern RECORD_REFERENCE =
      Pattern.compile(
          "(?:"
              + DISMISSAL_REFERENCE
              + "|"
              + REVISION_PREFIX
              + "([0-9a-f]{48}))(?: after ([0-9a-f]{16}))?");

  /**
   * What the records of one quarantined plan say at a position.
   *
   * @param review the review that counts or has the lease, or null if the entry is open
   * @param leaseEnd the last position of the lease, or null without one
   * @param lastRecordPosition the origin if there is no record
   */
  public record State(@Nullable Review review, @Nullable Long leaseEnd, long lastRecordPosition) {
    public static final State UNREVIEWED = new State(null, null, Positions.ORIGIN);
  }

  /**
   * A record at {@code position}.
   *
   * @param voidThrough its writer saw the records up to this position void
   */
  record SavedRecord(Review review, long position, long voidThrough) {
    long getLeaseEnd() {
      return position + LEASE_LENGTH;
    }
  }

  private Reviews() {}

  /** A void record stays void, so each record's id depends on its predecessor. */
  public static Plan createRecord(
      String reviewer, PlanId quarantinedId, @Nullable PlanId revision, State state) {
    return Plan.ofCancellation(
        reviewer,
        (revision == null ? DISMISSAL_REFERENCE : REVISION_PREFIX + revision)
            + (state.lastRecordPosition() == Positions.ORIGIN
                ? ""
                : " after " + Positions.formatPosition(state.lastRecordPosition())),
        List.of(quarantinedId));
  }

  static CompletableFuture<@Nullable Review> findReview(
      ReplicaCalls replica, RequestContext context, DecidedPlan plan, long position) {
    List<PlanId> ids =
        plan.verdict().status() == Status.QUARANTINED ? List.of(plan.getId()) : List.of();
    return findReviews(replica, context, ids, position)
        .thenApply(reviews -> reviews.get(plan.getId()));
  }

  /** Returns the reviews that count at {@code position}, by quarantined plan. */
  public static CompletableFuture<Map<PlanId, Review>> findReviews(
      ReplicaCalls replica, RequestContext context, List<PlanId> quarantinedIds, long position) {
    return readStates(replica, context, quarantinedIds, position)
        .thenApply(states -> {
          Map<PlanId, Review> reviews = new HashMap<>();
          states.forEach((id, state) -> {
            if (state.review() instanceof Review review && state.leaseEnd() == null) {
              reviews.put(id, review);
            }
          });
          return reviews;
        });
  }

  /** Returns the state of each of {@code quarantinedIds} that has a record at {@code position}. */
  public static CompletableFuture<Map<PlanId, State>> readStates(
      ReplicaCalls replica, RequestContext context, List<PlanId> quarantinedIds, long position) {
    Map<PlanId, List<SavedRecord>> recordsById = new HashMap<>();
    return replica
        .scanKeys(
            context,
            quarantinedIds,
            PlanFilter.ByInactiveTarget::new,
            ReadBound.ofExact(position),
            record -> {
              PlanCodec.Header header = PlanCodec.decodeHeader(record.decided().plan().content());
              // An excluded amendment, or a cancellation of several plans, has had no effect at
              // all.
              if (header.latestEndSeconds() == 0 && header.replaces().size() == 1) {
                recordsById
                    .computeIfAbsent(header.replaces().getFirst(), _ -> new ArrayList<>())
                    .add(parseRecord(record.decided(), header));
              }
              return true;
            })
        .thenCompose(_ ->
            RemovedPlans.readPlansOrStubs(
                replica,
                context,
                recordsById.values().stream()
                    .flatMap(List::stream)
                    .flatMap(record -> Stream.ofNullable(record.review().revision()))
                    .distinct()
                    .toList(),
                ReadBound.ofSession(position)))
        .thenApply(revisions -> {
          Map<PlanId, State> states = new HashMap<>();
          recordsById.forEach((id, records) ->
              states.put(
                  id,
                  judgeRecords(records, revisions, position, replica.getArchive().stubsAfter())));
          return states;
        });
  }

  static State judgeRecords(
      List<SavedRecord> records,
      Map<PlanId, DecidedPlan> revisions,
      long position,
      long stubsAfter) {
    SavedRecord holder = records.getFirst();
    for (SavedRecord record : records) {
      if (getStatus(holder, revisions, record.position()) == RecordStatus.VOID
          && (holder.position() <= record.voidThrough()
              || !mayBeArchived(holder, revisions, stubsAfter))) {
        holder = record;
      }
    }
    boolean mayBeArchived = mayBeArchived(holder, revisions, stubsAfter);
    long lastPosition = records.getLast().position();
    return switch (mayBeArchived ? RecordStatus.COUNTED : getStatus(holder, revisions, position)) {
      case COUNTED -> new State(holder.review(), null, lastPosition);
      case LEASED -> new State(holder.review(), holder.getLeaseEnd(), lastPosition);
      case VOID -> new State(null, null, lastPosition);
    };
  }

  /** An archive of 0.2.0 left no stub of a revision, even if it kept the entry. */
  private static boolean mayBeArchived(
      SavedRecord record, Map<PlanId, DecidedPlan> revisions, long stubsAfter) {
    return record.position() <= stubsAfter
        && record.review().revision() instanceof PlanId id
        && !revisions.containsKey(id);
  }

  private enum RecordStatus {
    COUNTED,
    LEASED,
    VOID
  }

  private static RecordStatus getStatus(
      SavedRecord record, Map<PlanId, DecidedPlan> revisions, long position) {
    PlanId revisionId = record.review().revision();
    if (revisionId == null) {
      return RecordStatus.COUNTED;
    }
    if (revisions.get(revisionId) instanceof DecidedPlan revision
        && revision.position() <= position) {
      return revision.verdict().status() == Status.ADMITTED
          ? RecordStatus.COUNTED
          : RecordStatus.VOID;
    }
    return position <= record.getLeaseEnd() ? RecordStatus.LEASED : RecordStatus.VOID;
  }

  static SavedRecord parseRecord(DecidedPlan record, PlanCodec.Header header) {
    Matcher matcher = RECORD_REFERENCE.matcher(header.reference());
    boolean isMatch = matcher.matches();
    return new SavedRecord(
        new Review(
            record.getId(),
            header.operator(),
            ListedPlan.convertMicros(record.getFiledMicros()),
            isMatch && matcher.group(1) instanceof String id ? PlanId.parseId(id) : null),
        record.position(),
        isMatch && matcher.group(2) instanceof String digits
            ? HexFormat.fromHexDigitsToLong(digits)
            : Positions.ORIGIN);
  }
}

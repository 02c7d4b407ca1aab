package com.nightjar.skyway.server.grpc;

import com.nightjar.skyway.api.AlternativesAnswer;
import com.nightjar.skyway.api.AppliedSet;
import com.nightjar.skyway.api.CheckAnswer;
import com.nightjar.skyway.api.ClearanceAnswer;
import com.nightjar.skyway.api.ClosedArea;
import com.nightjar.skyway.api.ConflictAnswer;
import com.nightjar.skyway.api.FeedEvent;
import com.nightjar.skyway.api.FlightAnswer;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.api.OccupancyAnswer;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.Review;
import com.nightjar.skyway.api.ReviewAnswer;
import com.nightjar.skyway.api.StateAnswer;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.server.grpc.v1.SkywayProto;
import java.util.Iterator;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Converts the services' answers to messages. */
final class ResponseEncoder {
  /** A page with the plans' content ends here. Its objects take several times as much memory. */
  private static final long MAX_PAGE_BYTES = 16 << 20;

  private ResponseEncoder() {}

  static SkywayProto.Verdict encodeSubmission(SubmitAnswer answer) {
    SkywayProto.Verdict.Builder builder =
        encodeVerdict(
                answer.id(),
                answer.originalId(),
                answer.status(),
                answer.position(),
                answer.conflict(),
                answer.replacedBy())
            .setSession(answer.session())
            .setClosedIsUnknown(answer.hasUnreadClosures());
    setIfPresent(answer.current(), id -> builder.setCurrent(id.toString()));
    setIfPresent(
        answer.closed(),
        closed -> closed.forEach(area -> builder.addClosed(encodeClosedArea(area))));
    return builder.build();
  }

  static SkywayProto.FlightResponse encodeFlight(FlightAnswer answer) {
    SkywayProto.FlightResponse.Builder builder =
        SkywayProto.FlightResponse.newBuilder()
            .setPlan(PlanEncoder.encodePlan(answer.plan()))
            .addAllWarnings(answer.warnings())
            .setDelaySeconds(answer.delaySeconds());
    setIfPresent(answer.takeOff(), time -> builder.setTakeOff(PlanEncoder.encodeTime(time)));
    setIfPresent(answer.verdict(), verdict -> builder.setVerdict(encodeSubmission(verdict)));
    return builder.build();
  }

  static SkywayProto.AlternativesResponse encodeAlternatives(AlternativesAnswer answer) {
    SkywayProto.AlternativesResponse.Builder builder =
        SkywayProto.AlternativesResponse.newBuilder()
            .setAppliedSet(encodeAppliedSet(answer.appliedSet()));
    setIfPresent(answer.delay(), change -> builder.setDelay(encodeAlternative(change)));
    setIfPresent(answer.layer(), change -> builder.setLayer(encodeAlternative(change)));
    return builder.build();
  }

  static SkywayProto.ClearanceResponse encodeClearance(ClearanceAnswer answer) {
    SkywayProto.ClearanceResponse.Builder builder =
        SkywayProto.ClearanceResponse.newBuilder()
            .setCleared(answer.cleared())
            .setAppliedSet(encodeAppliedSet(answer.appliedSet()));
    setIfPresent(
        answer.denial(), denial -> builder.setDenial(denial.name().toLowerCase(Locale.ROOT)));
    setIfPresent(answer.validFrom(), time -> builder.setValidFrom(PlanEncoder.encodeTime(time)));
    setIfPresent(answer.replacedBy(), id -> builder.setReplacedBy(id.toString()));
    setIfPresent(answer.current(), id -> builder.setCurrent(id.toString()));
    answer.closed().forEach(area -> builder.addClosed(encodeClosedArea(area)));
    return builder.build();
  }

  static SkywayProto.ReviewResponse encodeReviewAnswer(ReviewAnswer answer) {
    SkywayProto.ReviewResponse.Builder builder =
        SkywayProto.ReviewResponse.newBuilder()
            .setReview(encodeReview(answer.review()))
            .setSession(answer.session());
    setIfPresent(answer.revision(), verdict -> builder.setRevision(encodeSubmission(verdict)));
    return builder.build();
  }

  private static SkywayProto.Review encodeReview(Review review) {
    SkywayProto.Review.Builder builder =
        SkywayProto.Review.newBuilder()
            .setId(review.id().toString())
            .setReviewer(review.reviewer())
            .setReviewedAt(PlanEncoder.encodeTime(review.reviewedAt()));
    setIfPresent(review.revision(), id -> builder.setRevision(id.toString()));
    return builder.build();
  }

  private static SkywayProto.Alternative encodeAlternative(AlternativesAnswer.Alternative change) {
    return SkywayProto.Alternative.newBuilder()
        .setDelaySeconds(change.delaySeconds())
        .setLayerOffset(change.layerOffset())
        .setPlan(PlanEncoder.encodePlan(change.plan()))
        .build();
  }

  static SkywayProto.CheckResponse encodeCheck(CheckAnswer answer) {
    SkywayProto.CheckResponse.Builder builder =
        SkywayProto.CheckResponse.newBuilder()
            .setVerdict(
                encodeVerdict(
                    answer.id(),
                    answer.originalId(),
                    answer.status(),
                    null,
                    answer.conflict(),
                    answer.replacedBy()))
            .setSaved(answer.saved())
            .setAppliedSet(encodeAppliedSet(answer.appliedSet()));
    setIfPresent(answer.current(), id -> builder.getVerdictBuilder().setCurrent(id.toString()));
    return builder.build();
  }

  static SkywayProto.GetPlanResponse encodePlanAnswer(PlanAnswer answer) {
    SkywayProto.GetPlanResponse.Builder builder =
        SkywayProto.GetPlanResponse.newBuilder()
            .setVerdict(
                encodeVerdict(
                        answer.id(),
                        answer.originalId(),
                        answer.status(),
                        answer.position(),
                        answer.conflict(),
                        answer.replacedBy())
                    .setSession(answer.session()))
            .setAppliedSet(encodeAppliedSet(answer.appliedSet()));
    setIfPresent(answer.current(), id -> builder.getVerdictBuilder().setCurrent(id.toString()));
    setIfPresent(answer.review(), review -> builder.setReview(encodeReview(review)));
    setIfPresent(answer.filedAt(), time -> builder.setFiledAt(PlanEncoder.encodeTime(time)));
    setIfPresent(answer.decidedAt(), time -> builder.setDecidedAt(PlanEncoder.encodeTime(time)));
    setIfPresent(answer.plan(), plan -> builder.setPlan(PlanEncoder.encodePlan(plan)));
    setIfPresent(answer.replacedBy(), id -> builder.setReplacedBy(id.toString()));
    return builder.build();
  }

  static SkywayProto.PlanPage encodeListing(
      ListingAnswer answer, LongFunction<String> cursorFormatter) {
    SkywayProto.PlanPage.Builder builder =
        SkywayProto.PlanPage.newBuilder().setAppliedSet(encodeAppliedSet(answer.appliedSet()));
    setIfPresent(answer.nextAfter(), builder::setNextAfter);
    long byteCount = 0;
    for (ListedPlan plan : answer.plans()) {
      var message = encodeListedPlan(plan);
      builder.addPlans(message);
      byteCount += message.getSerializedSize();
      if (byteCount >= MAX_PAGE_BYTES
          && plan.plan() != null
          && builder.getPlansCount() < answer.plans().size()) {
        builder.setNextAfter(
            cursorFormatter.apply(Positions.parsePosition("position", plan.position())));
        break;
      }
    }
    setIfPresent(answer.archivedThrough(), builder::setArchivedThrough);
    return builder.build();
  }

  /** Consumes up to {@code maxCount} of {@code entries}, and one of {@code closed}. */
  static SkywayProto.OccupancyResponse encodeOccupancy(
      Iterator<OccupancyAnswer.Entry> entries,
      Iterator<ClosedArea> closed,
      int maxCount,
      AppliedSet appliedSet) {
    SkywayProto.OccupancyResponse.Builder builder =
        SkywayProto.OccupancyResponse.newBuilder().setAppliedSet(encodeAppliedSet(appliedSet));
    if (closed.hasNext()) {
      builder.addClosed(encodeClosedArea(closed.next()));
    }
    while (entries.hasNext() && builder.getEntriesCount() < maxCount) {
      OccupancyAnswer.Entry entry = entries.next();
      builder.addEntries(
          SkywayProto.OccupancyResponse.Entry.newBuilder()
              .setCell(entry.cell())
              .setLayer(entry.layer())
              .setSlotStart(PlanEncoder.encodeTime(entry.slotStart()))
              .setUnits(entry.units())
              .setCapacity(entry.capacity()));
    }
    return builder.build();
  }

  static SkywayProto.StateResponse encodeState(StateAnswer answer) {
    return SkywayProto.StateResponse.newBuilder()
        .setAdmitted(answer.admitted())
        .setExcluded(answer.excluded())
        .setQuarantined(answer.quarantined())
        .setDigest(answer.digest())
        .setAppliedSet(encodeAppliedSet(answer.appliedSet()))
        .build();
  }

  static SkywayProto.FeedEvent encodeEvent(FeedEvent event) {
    SkywayProto.FeedEvent.Type type =
        switch (event.type()) {
          case VERDICT -> SkywayProto.FeedEvent.Type.TYPE_VERDICT;
          case REPLACEMENT -> SkywayProto.FeedEvent.Type.TYPE_REPLACEMENT;
          case CLOSURE -> SkywayProto.FeedEvent.Type.TYPE_CLOSURE;
          case REOPENED -> SkywayProto.FeedEvent.Type.TYPE_REOPENED;
          case PROGRESS -> SkywayProto.FeedEvent.Type.TYPE_PROGRESS;
        };
    SkywayProto.FeedEvent.Builder builder =
        SkywayProto.FeedEvent.newBuilder().setType(type).setPosition(event.position());
    setIfPresent(event.plan(), plan -> builder.setPlan(encodeListedPlan(plan)));
    setIfPresent(event.cursor(), builder::setCursor);
    setIfPresent(event.covered(), ids -> builder.addAllCovered(PlanEncoder.formatIds(ids)));
    setIfPresent(event.reopened(), ids -> builder.addAllReopened(PlanEncoder.formatIds(ids)));
    setIfPresent(event.replaced(), ids -> builder.addAllReplaced(PlanEncoder.formatIds(ids)));
    return builder.build();
  }

  private static SkywayProto.ClosedArea encodeClosedArea(ClosedArea area) {
    return SkywayProto.ClosedArea.newBuilder()
        .setPlan(area.plan().toString())
        .addAllCells(area.cells())
        .addAllLayers(area.layers())
        .setReason(area.reason())
        .setExempt(area.exempt())
        .setBindsEmergencies(area.bindsEmergencies())
        .setWindow(
            SkywayProto.Window.newBuilder()
                .setStart(PlanEncoder.encodeTime(area.start()))
                .setEnd(PlanEncoder.encodeTime(area.end())))
        .build();
  }

  private static SkywayProto.ListedPlan encodeListedPlan(ListedPlan listed) {
    SkywayProto.ListedPlan.Builder builder =
        SkywayProto.ListedPlan.newBuilder()
            .setVerdict(
                encodeVerdict(
                    listed.id(),
                    listed.originalId(),
                    listed.status(),
                    listed.position(),
                    listed.conflict(),
                    listed.replacedBy()));
    builder.setOperator(listed.operator()).setReference(listed.reference());
    builder.setFiledAt(PlanEncoder.encodeTime(listed.filedAt()));
    setIfPresent(listed.decidedAt(), time -> builder.setDecidedAt(PlanEncoder.encodeTime(time)));
    setIfPresent(listed.replacedPosition(), builder::setReplacedPosition);
    setIfPresent(listed.replacedAt(), time -> builder.setReplacedAt(PlanEncoder.encodeTime(time)));
    setIfPresent(listed.plan(), plan -> builder.setPlan(PlanEncoder.encodePlan(plan)));
    return builder.build();
  }

  private static SkywayProto.Verdict.Builder encodeVerdict(
      PlanId id,
      @Nullable PlanId originalId,
      PlanStatus status,
      @Nullable String position,
      @Nullable ConflictAnswer conflict,
      @Nullable PlanId replacedBy) {
    SkywayProto.Status encodedStatus =
        switch (status) {
          case PENDING -> SkywayProto.Status.STATUS_PENDING;
          case ADMITTED -> SkywayProto.Status.STATUS_ADMITTED;
          case EXCLUDED -> SkywayProto.Status.STATUS_EXCLUDED;
          case QUARANTINED -> SkywayProto.Status.STATUS_QUARANTINED;
        };
    SkywayProto.Verdict.Builder builder =
        SkywayProto.Verdict.newBuilder().setId(id.toString()).setStatus(encodedStatus);
    setIfPresent(status.getActiveField(replacedBy), builder::setActive);
    setIfPresent(replacedBy, value -> builder.setReplacedBy(value.toString()));
    setIfPresent(position, builder::setPosition);
    setIfPresent(
        originalId,
        value -> builder.setOriginalId(value.equals(id) ? builder.getId() : value.toString()));
    setIfPresent(conflict, value -> builder.setConflict(encodeConflict(value)));
    return builder;
  }

  private static SkywayProto.Conflict encodeConflict(ConflictAnswer conflict) {
    SkywayProto.Conflict.Builder builder =
        SkywayProto.Conflict.newBuilder()
            .setRule(conflict.rule().getApiName())
            .addAllCore(PlanEncoder.formatIds(conflict.core()));
    setIfPresent(conflict.cell(), builder::setCell);
    setIfPresent(conflict.layer(), builder::setLayer);
    setIfPresent(conflict.network(), builder::setNetwork);
    setIfPresent(conflict.slotStart(), time -> builder.setSlotStart(PlanEncoder.encodeTime(time)));
    setIfPresent(conflict.target(), id -> builder.setTarget(id.toString()));
    return builder.build();
  }

  private static SkywayProto.AppliedSet encodeAppliedSet(AppliedSet appliedSet) {
    return SkywayProto.AppliedSet.newBuilder()
        .setThrough(appliedSet.through())
        .addAllPlus(PlanEncoder.formatIds(appliedSet.plus()))
        .build();
  }

  private static <T> void setIfPresent(@Nullable T value, Consumer<T> setter) {
    if (value != null) {
      setter.accept(value);
    }
  }
}

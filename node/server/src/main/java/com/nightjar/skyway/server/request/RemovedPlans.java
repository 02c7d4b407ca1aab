package com.nightjar.skyway.server.request;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.OriginalIds;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanIdentity;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanStubs;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.ReadBound;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Answers for the plans that an archive has removed, from their {@link PlanStubs stubs}. */
public final class RemovedPlans {
  private RemovedPlans() {}

  /**
   * Returns those of {@code ids} that are removed and have a stub. It reads nothing without an
   * archive.
   */
  public static CompletableFuture<Map<PlanId, PlanRecord>> readStubs(
      ReplicaCalls replica, RequestContext context, List<PlanId> ids) {
    return readStubs(replica, context, ids, ReadBound.NONE);
  }

  /** With an unordered {@code bound}, it omits the stubs of a partition that does not answer. */
  public static CompletableFuture<Map<PlanId, PlanRecord>> readStubs(
      ReplicaCalls replica, RequestContext context, List<PlanId> ids, ReadBound bound) {
    Map<PlanId, PlanRecord> stubById = new ConcurrentHashMap<>();
    if (ids.isEmpty() || replica.getArchivedRange().isEmpty()) {
      return CompletableFuture.completedFuture(stubById);
    }
    return replica
        .scanKeys(
            context,
            ids,
            PlanFilter.WithStubs::new,
            bound,
            record -> {
              if (PlanStubs.isStub(record.decided())) {
                stubById.put(record.decided().getId(), record);
              }
              return true;
            })
        .thenApplyAsync(_ -> stubById, context.executor());
  }

  /** Like {@link ReplicaCalls#readDecidedPlans}, with the stub in place of a removed plan. */
  public static CompletableFuture<Map<PlanId, DecidedPlan>> readPlansOrStubs(
      ReplicaCalls replica, RequestContext context, List<PlanId> ids, ReadBound bound) {
    return replica
        .readDecidedPlans(context, ids, bound)
        .thenCompose(plans ->
            readStubs(replica, context, ids.stream().filter(id -> !plans.containsKey(id)).toList())
                .thenApply(stubs -> {
                  Map<PlanId, DecidedPlan> planById = new HashMap<>(plans);
                  stubs.forEach((id, stub) -> planById.put(id, stub.decided()));
                  return planById;
                }));
  }

  /**
   * Returns {@code read}, which needs plan {@code id}, with 410 in place of 404 if that is removed.
   */
  public static <T> CompletableFuture<T> reportRemoval(
      ReplicaCalls replica, RequestContext context, PlanId id, CompletableFuture<T> read) {
    return recoverFrom(
        ErrorCode.NOT_FOUND,
        read,
        error ->
            readStubs(replica, context, List.of(id))
                .thenApply(stubs -> {
                  throw stubs.isEmpty()
                      ? error
                      : replica.getArchivedRange().createError("plan " + id + " is archived");
                }));
  }

  /**
   * Yields the verdict of {@code plan} if it repeats a removed one, and else fails with {@code
   * refusal}.
   */
  public static CompletableFuture<Acknowledgement> repeatVerdict(
      ReplicaCalls replica,
      RequestContext context,
      Plan plan,
      Airspace airspace,
      RequestException refusal) {
    EncodedPlan encoded = PlanCodec.encodePlan(plan, airspace);
    return readStubs(replica, context, PlanIdentity.listIds(encoded, airspace))
        .thenCompose(stubs -> {
          DecidedPlan saved =
              PlanIdentity.findSavedPlan(
                  encoded,
                  airspace,
                  id -> stubs.get(id) instanceof PlanRecord stub ? stub.decided() : null);
          if (saved == null) {
            throw refusal;
          }
          PlanId replacedBy = Objects.requireNonNull(stubs.get(saved.getId())).getReplacedBy();
          return new Disclosure(() -> airspace, replica)
              .redactVerdict(context, saved.verdict(), saved.position())
              .thenApplyAsync(
                  verdict ->
                      new Acknowledgement(
                          saved.getId(),
                          Math.max(context.session(), saved.position()),
                          saved.position(),
                          verdict,
                          OriginalIds.getOriginalId(saved.plan()),
                          replacedBy,
                          List.of()),
                  context.executor());
        });
  }

  /** Continues with {@code recovery} if {@code call} fails with {@code code}. */
  public static <T> CompletableFuture<T> recoverFrom(
      ErrorCode code,
      CompletableFuture<T> call,
      Function<RequestException, CompletableFuture<T>> recovery) {
    return call.exceptionallyCompose(failure -> {
      RequestException error = Failures.getRequestException(failure);
      return error.getCode() == code ? recovery.apply(error) : Failures.createFailedFuture(error);
    });
  }
}

package com.nightjar.skyway.server.request;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.server.security.Caller;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Removes other operators' flights from what a caller is told. A plan that reserves airspace is
 * private, and so is its id, which holds a hash of its labels and its first zone. The constraints
 * of an admitted plan are public, apart from other operators' permits.
 */
public final class Disclosure {
  private final Supplier<Airspace> airspace;
  private final ReplicaCalls replica;

  public Disclosure(Supplier<Airspace> airspace, ReplicaCalls replica) {
    this.airspace = airspace;
    this.replica = replica;
  }

  /** Returns whether every operator may read the constraints of {@code plan}. */
  public static boolean hasPublicConstraints(DecidedPlan plan) {
    return plan.verdict().status() == Status.ADMITTED
        && !plan.plan().decodePlan().constraints().isEmpty();
  }

  public static boolean isIdVisible(Caller caller, DecidedPlan plan) {
    return caller.mayRead(plan) || !plan.plan().decodePlan().isPrivate();
  }

  /** Returns the verdict with {@link PlanId#REDACTED} for each core member that is not visible. */
  public static Verdict redactCore(Verdict verdict, Predicate<PlanId> isVisible) {
    Conflict conflict = verdict.conflict();
    return conflict == null
        ? verdict
        : Verdict.createExcluded(conflict.mapCore(id -> isVisible.test(id) ? id : PlanId.REDACTED));
  }

  /** Redacts the core of a verdict whose members are at or below {@code position}. */
  public CompletableFuture<Verdict> redactVerdict(
      RequestContext context, Verdict verdict, long position) {
    return findVisibleMembers(context, Stream.of(verdict), position)
        .thenApply(isVisible -> redactCore(verdict, isVisible));
  }

  /** Redacts the cores of readable plans, and reduces each other plan to its public part. */
  public CompletableFuture<List<PlanRecord>> redactRecords(
      RequestContext context, List<PlanRecord> records) {
    if (context.caller().mayReadAll() || records.isEmpty()) {
      return CompletableFuture.completedFuture(records);
    }
    return findVisibleMembers(
            context,
            records.stream().map(record -> record.decided().verdict()),
            records.getLast().getPosition())
        .thenCombine(findVisibleReplacements(context, records), Predicate::or)
        .thenApply(isVisible ->
            new MappedList<>(records, record -> redactRecord(context.caller(), record, isVisible)));
  }

  /** Yields {@code replacedBy}, or {@link PlanId#REDACTED} if that is another operator's flight. */
  public CompletableFuture<@Nullable PlanId> redactReplacement(
      RequestContext context, @Nullable PlanId replacedBy) {
    if (replacedBy == null || context.caller().mayReadAll()) {
      return CompletableFuture.<@Nullable PlanId>completedFuture(replacedBy);
    }
    List<PlanId> ids = List.of(replacedBy);
    ReadBound bound = new ReadBound(Positions.ORIGIN, ReadBound.Mode.LATEST);
    return findVisibleIds(
            context, ids, visitor -> replica.visitNamedPlans(context, ids, bound, visitor))
        .<@Nullable PlanId>thenApply(
            isVisible -> isVisible.test(replacedBy) ? replacedBy : PlanId.REDACTED);
  }

  private CompletableFuture<Predicate<PlanId>> findVisibleReplacements(
      RequestContext context, List<PlanRecord> records) {
    List<Replacement> replacements =
        records.stream()
            .filter(record ->
                record.replacement() != null && context.caller().isOwner(record.decided()))
            .map(record -> Objects.requireNonNull(record.replacement()))
            .toList();
    if (replacements.isEmpty()) {
      return CompletableFuture.completedFuture(_ -> false);
    }
    List<PlanId> ids = replacements.stream().map(Replacement::id).distinct().toList();
    ReadBound bound =
        ReadBound.ofSession(
            replacements.stream().mapToLong(Replacement::position).max().orElseThrow());
    return findVisibleIds(
        context, ids, visitor -> replica.visitNamedPlans(context, ids, bound, visitor));
  }

  private CompletableFuture<Predicate<PlanId>> findVisibleMembers(
      RequestContext context, Stream<Verdict> verdicts, long position) {
    if (context.caller().mayReadAll()) {
      return CompletableFuture.completedFuture(_ -> true);
    }
    List<PlanId> ids =
        verdicts
            .map(Verdict::conflict)
            .filter(Objects::nonNull)
            .flatMap(conflict -> conflict.core().stream())
            .distinct()
            .toList();
    return findVisibleIds(
        context,
        ids,
        visitor -> replica.visitNamedPlans(context, ids, ReadBound.ofSession(position), visitor));
  }

  private CompletableFuture<Predicate<PlanId>> findVisibleIds(
      RequestContext context,
      List<PlanId> ids,
      Function<Consumer<DecidedPlan>, CompletableFuture<?>> visitPlans) {
    Set<PlanId> visibleIds = ConcurrentHashMap.newKeySet();
    Set<PlanId> missingIds = ConcurrentHashMap.newKeySet();
    missingIds.addAll(ids);
    Consumer<DecidedPlan> visitor =
        member -> {
          missingIds.remove(member.getId());
          if (isIdVisible(context.caller(), member)) {
            visibleIds.add(member.getId());
          }
        };
    return visitPlans
        .apply(visitor)
        .thenCompose(_ -> RemovedPlans.readStubs(replica, context, List.copyOf(missingIds)))
        .thenAccept(stubs -> stubs.values().forEach(stub -> visitor.accept(stub.decided())))
        .thenApply(_ -> visibleIds::contains);
  }

  private PlanRecord redactRecord(Caller caller, PlanRecord record, Predicate<PlanId> isVisible) {
    DecidedPlan decided = record.decided();
    Verdict verdict = redactCore(decided.verdict(), isVisible);
    if (caller.mayRead(decided)) {
      return new PlanRecord(
          new DecidedPlan(decided.plan(), decided.position(), verdict, decided.evidence()),
          redactId(record.replacement(), isVisible));
    }
    return new PlanRecord(
        new DecidedPlan(
            encodePublicPart(caller, decided.plan()), decided.position(), verdict, Evidence.EMPTY),
        redactId(record.replacement(), _ -> false));
  }

  private static @Nullable Replacement redactId(
      @Nullable Replacement replacement, Predicate<PlanId> isVisible) {
    return replacement == null || isVisible.test(replacement.id())
        ? replacement
        : new Replacement(PlanId.REDACTED, replacement.position(), replacement.clockOffsetMicros());
  }

  private EncodedPlan encodePublicPart(Caller caller, EncodedPlan encoded) {
    Plan plan = encoded.decodePlan();
    boolean isPrivate = plan.isPrivate();
    Plan publicPart =
        new Plan(
            isPrivate ? PlanId.REDACTED.toString() : plan.operator(),
            isPrivate ? PlanId.REDACTED.toString() : plan.reference(),
            1,
            Noise.UNSTATED,
            false,
            List.of(),
            Closures.editPermits(
                plan.constraints(),
                permits ->
                    new Permits(
                        permits.exemptOperators().stream()
                            .filter(name -> name.equals(caller.operator()))
                            .toList(),
                        permits.bindsEmergencies())),
            plan.constraints().isEmpty() ? List.of(PlanId.REDACTED) : List.of());
    return new EncodedPlan(
        isPrivate ? PlanId.REDACTED : encoded.id(),
        PlanCodec.encodePlan(publicPart, airspace.get()).content(),
        encoded.clockOffsetMicros());
  }
}

package com.nightjar.skyway.client;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanParts;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.References;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Window;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the active closures of one source equal to a list of zones. A closure belongs to the source
 * by the prefix of its reference, so the cluster holds all state, and a run can be repeated.
 *
 * <p>Airspace that is closed both before and after a run is never open during it. Every failure is
 * a {@link RequestException}.
 */
public final class ZoneSync {
  private static final Pattern SOURCE_NAME = Pattern.compile("[A-Za-z0-9._-]{1,32}");
  private static final int CONCURRENCY = 64;

  /** An import states a schedule by its occurrences in its last week. */
  private static final Duration OCCURRENCE_HORIZON = Duration.ofDays(8);

  /** What a run does with one zone. */
  public enum Action {
    ADD,
    REPLACE,
    CANCEL
  }

  /**
   * One difference between the zones and the active closures.
   *
   * @param plan the plan that removes the difference
   * @param isClosed whether one of that plan's targets already has its freezes
   */
  public record Change(Action action, Plan plan, boolean isClosed) {
    private Change addTarget(@Nullable PlanId id) {
      List<PlanId> targets =
          Stream.concat(plan.replaces().stream(), Stream.ofNullable(id)).toList();
      return new Change(action, plan.withEffects(List.of(), plan.constraints(), targets), isClosed);
    }
  }

  private final SkywayClient client;
  private final Airspace airspace;
  private final long startSlot;
  private final Map<String, List<ListedPlan>> activeByReference = new LinkedHashMap<>();
  private final List<Change> changes = new ArrayList<>();

  /**
   * Reads the source's closures and compares them with {@code zones}. Nothing is saved.
   *
   * @param zones plans with only freezes, whose references identify them
   */
  public ZoneSync(SkywayClient client, String operator, String source, List<Plan> zones) {
    if (!SOURCE_NAME.matcher(source).matches()) {
      throw RequestException.createInvalid(
          "source is \"%.80s\", expected 1 to 32 letters, digits, dots, hyphens or underscores",
          source);
    }
    this.client = client;
    airspace = client.getAirspace();
    startSlot = airspace.getStartSlot(client.readServiceTime().getEpochSecond());
    String prefix = "zones/" + source + "/";
    readActiveClosures(operator, prefix);
    Set<String> references = new HashSet<>();
    for (Plan zone : zones) {
      if (!isClosure(zone)) {
        throw RequestException.createInvalid(
            "\"%s\" is not a zone, expected only freezes", zone.reference());
      }
      String reference = createReference(prefix, zone.reference());
      for (int number = 2; !references.add(reference); number++) {
        reference = createReference(prefix, "#" + number + " " + zone.reference());
      }
      compareZone(createPlan(operator, reference, zone.constraints()));
    }
    for (String reference : activeByReference.keySet()) {
      if (!references.contains(reference)) {
        changes.add(
            new Change(
                Action.CANCEL, createPlan(operator, reference, List.of()), /* isClosed= */ true));
      }
    }
  }

  public List<Change> listChanges() {
    return List.copyOf(changes);
  }

  public List<Change> listChanges(Action action) {
    return changes.stream().filter(change -> change.action() == action).toList();
  }

  /** Applies every change. {@code onSaved} gets each plan that is admitted, on this thread. */
  public void applyChanges(BiConsumer<Change, SubmitAnswer> onSaved) {
    // A replacement is atomic only for its own zone, so one that takes over the cells of another is
    // first closed beside its old version.
    Map<Long, String> ownerByCell = new HashMap<>();
    List<Change> replacements = listChanges(Action.REPLACE);
    for (Change change : replacements) {
      for (ListedPlan target : listActivePlans(change.plan().reference())) {
        PlanParts.listCells(Objects.requireNonNull(target.plan())).stream()
            .forEach(cell -> ownerByCell.merge(cell, target.reference(), (_, _) -> ""));
      }
    }
    Predicate<Plan> takesOverCells =
        plan ->
            PlanParts.listCells(plan).stream()
                .mapToObj(ownerByCell::get)
                .anyMatch(owner -> owner != null && !owner.equals(plan.reference()));
    Map<String, PlanId> addedIdByReference = new HashMap<>();
    closeZones(
        plan -> plan.replaces().isEmpty() || takesOverCells.test(plan),
        onSaved.andThen(
            (change, answer) -> addedIdByReference.put(change.plan().reference(), answer.id())));
    submitChanges(
        replacements.stream()
            .map(change -> change.addTarget(addedIdByReference.get(change.plan().reference())))
            .toList(),
        onSaved);
    submitChanges(listChanges(Action.CANCEL), onSaved);
  }

  /** Closes the new and changed zones beside the active closures, and so reopens nothing. */
  public void closeZones(BiConsumer<Change, SubmitAnswer> onSaved) {
    closeZones(_ -> true, onSaved);
  }

  private void closeZones(Predicate<Plan> filter, BiConsumer<Change, SubmitAnswer> onSaved) {
    submitChanges(
        changes.stream()
            .filter(change -> !change.isClosed() && filter.test(change.plan()))
            .map(change ->
                change.plan().withEffects(List.of(), change.plan().constraints(), List.of()))
            .map(plan -> new Change(Action.ADD, plan, /* isClosed= */ false))
            .toList(),
        onSaved);
  }

  private void readActiveClosures(String operator, String prefix) {
    String after = null;
    do {
      ListingAnswer page = client.listUnreplacedPlans(operator, after);
      for (ListedPlan listed : page.plans()) {
        Plan plan = Objects.requireNonNull(listed.plan());
        if (plan.reference().startsWith(prefix)
            && isClosure(plan)
            && !clipFreezes(plan, startSlot).isEmpty()) {
          activeByReference.computeIfAbsent(plan.reference(), _ -> new ArrayList<>()).add(listed);
        }
      }
      after = page.nextAfter();
    } while (after != null);
  }

  private void compareZone(Plan plan) {
    PlanValidator.validatePlan(plan, airspace);
    List<ListedPlan> active = listActivePlans(plan.reference());
    boolean isClosed =
        active.stream()
            .anyMatch(other -> hasSameEffect(plan, Objects.requireNonNull(other.plan())));
    if (!isClosed || active.size() > 1) {
      changes.add(new Change(active.isEmpty() ? Action.ADD : Action.REPLACE, plan, isClosed));
    }
  }

  private boolean hasSameEffect(Plan first, Plan second) {
    long endSlot = startSlot + airspace.getStartSlot(OCCURRENCE_HORIZON.toSeconds());
    return clipFreezes(first, startSlot).equals(clipFreezes(second, startSlot))
        || (clipFreezes(first, endSlot).equals(clipFreezes(second, endSlot))
            && listClosedSlots(first, endSlot).equals(listClosedSlots(second, endSlot)));
  }

  private Set<Constraint> clipFreezes(Plan plan, long slot) {
    return Set.copyOf(
        Amendments.clipConstraints(plan.constraints(), airspace.getSlotStartNanos(slot)));
  }

  /** Returns the slots from now to {@code endSlot}, for each freeze without its times. */
  private Map<Constraint, BitSet> listClosedSlots(Plan plan, long endSlot) {
    Map<Constraint, BitSet> slotsByFreeze = new HashMap<>();
    for (Constraint freeze : plan.constraints()) {
      BitSet slots =
          slotsByFreeze.computeIfAbsent(
              freeze.withTerms(
                  new Constraint.Terms(new Window(0, 1), null, freeze.terms().reason())),
              _ -> new BitSet());
      LongStream.range(startSlot, endSlot)
          .filter(slot -> freeze.coversSlot(slot, airspace))
          .forEach(slot -> slots.set((int) (slot - startSlot)));
    }
    slotsByFreeze.values().removeIf(BitSet::isEmpty);
    return slotsByFreeze;
  }

  private void submitChanges(List<Change> selected, BiConsumer<Change, SubmitAnswer> onSaved) {
    selected.stream()
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENCY, change -> Map.entry(change, submitPlan(change.plan()))))
        .forEachOrdered(saved -> onSaved.accept(saved.getKey(), saved.getValue()));
  }

  private SubmitAnswer submitPlan(Plan plan) {
    for (int retryCount = 0; ; retryCount++) {
      try {
        SubmitAnswer answer =
            client.submitPlan(plan.withOptions(plan.options().withRetryCount(retryCount)));
        if (answer.status() == PlanStatus.ADMITTED) {
          return answer;
        }
        throw answer.status() == PlanStatus.PENDING
            ? new RequestException(
                ErrorCode.OUTCOME_UNKNOWN,
                "\"%s\" is pending; repeat the sync".formatted(plan.reference()))
            : new RequestException(
                ErrorCode.UNAVAILABLE,
                "another client changed \"%s\"; repeat the sync".formatted(plan.reference()));
      } catch (InactivePlanException _) {
        // An earlier run cancelled an equal plan, so the zone needs another id.
      }
    }
  }

  /** Returns the plan that replaces the active ones with {@code reference}. */
  private Plan createPlan(String operator, String reference, List<Constraint> freezes) {
    List<PlanId> targets = listActivePlans(reference).stream().map(ListedPlan::id).toList();
    return new Plan(operator, reference, 1, Noise.UNSTATED, false, List.of(), freezes, targets);
  }

  private List<ListedPlan> listActivePlans(String reference) {
    return activeByReference.getOrDefault(reference, List.of());
  }

  private static boolean isClosure(Plan plan) {
    return plan.reservations().isEmpty()
        && !plan.isContingency()
        && !plan.constraints().isEmpty()
        && plan.constraints().stream().allMatch(Constraint.Freeze.class::isInstance);
  }

  /** A checksum keeps identifiers apart that differ only beyond the limit of a reference. */
  private static String createReference(String prefix, String identifier) {
    String reference = prefix + identifier;
    return References.appendSuffix(reference, "").equals(reference)
        ? reference
        : References.appendSuffix(reference, " %08x".formatted(identifier.hashCode()));
  }
}

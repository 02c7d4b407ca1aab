package com.nightjar.skyway.api;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanParts;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.References;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Window;
import java.time.Duration;
import java.time.Instant;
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
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Makes the active closures of one source equal to a list of zones. A closure belongs to the source
 * by the prefix of its reference, so the cluster holds all state, and a run can be repeated. A zone
 * keeps its {@link Permits}.
 *
 * <p>Airspace that is closed both before and after a run is never open during it, and concurrent
 * runs never open what all their lists close. A run removes a closure only after each zone that
 * shares a cell with it has a closure at a higher position. So no run removes the newest closure of
 * such airspace. Every failure is a {@link RequestException}.
 */
public final class ZoneSync {
  private static final Pattern SOURCE_NAME = Pattern.compile("[A-Za-z0-9._-]{1,32}");
  private static final int CONCURRENCY = 64;

  /** An import states a schedule by its occurrences in its last week. */
  private static final Duration OCCURRENCE_HORIZON = Duration.ofDays(8);

  private static final int MIN_CANCELLATION_LIMIT = 10;

  /** The calls that a run makes, from several threads. */
  public interface Service {
    Airspace getAirspace();

    Instant readServiceTime();

    /**
     * Returns a page with content that reflects every acknowledged plan. Later calls reflect it.
     */
    ListingAnswer listUnreplacedPlans(
        String operator, String referencePrefix, @Nullable String after);

    /** Returns null if an equal plan was admitted earlier and has been replaced. */
    @Nullable SubmitAnswer submitUnlessReplaced(Plan plan);
  }

  /** What a run does with one zone. */
  public enum Action {
    ADD,
    REPLACE,
    /** Files an unchanged zone again, because a newer closure that overlaps it is removed. */
    RENEW,
    CANCEL
  }

  /** One difference between the zones and the active closures, and the plan that removes it. */
  public record Change(Action action, Plan plan) {}

  /**
   * A reference of the source, with its active closures.
   *
   * @param plan the freezes of the zone, of which a removed zone has none
   * @param equal the closures with the effect of {@code plan}
   * @param outdated the other closures
   */
  private record Zone(Plan plan, List<ListedPlan> equal, List<ListedPlan> outdated) {
    boolean isRemoved() {
      return plan.constraints().isEmpty();
    }

    Change createChange(Action action, Stream<PlanId> targets) {
      return new Change(action, plan.withEffects(List.of(), plan.constraints(), targets.toList()));
    }
  }

  /**
   * The outdated closures of one cell.
   *
   * @param position the highest of theirs
   * @param reference that of all, or empty if they have several
   */
  private record Removal(String position, String reference) {
    Removal mergeRemovals(Removal other) {
      return new Removal(
          position.compareTo(other.position) > 0 ? position : other.position,
          reference.equals(other.reference) ? reference : "");
    }
  }

  private final Service service;
  private final int zoneCount;
  private final Airspace airspace;
  private final long startSlot;
  private final Map<String, List<ListedPlan>> activeByReference = new LinkedHashMap<>();
  private final Map<String, Permits> permitsByZone = new HashMap<>();
  private final List<Zone> sourceZones = new ArrayList<>();
  private final Long2ObjectHashMap<Removal> removalByCell = new Long2ObjectHashMap<>();

  /**
   * Reads the source's closures and compares them with {@code zones}. Nothing is saved.
   *
   * @param zones plans with only freezes, whose references identify them
   */
  public ZoneSync(Service service, String operator, String source, List<Plan> zones) {
    if (!SOURCE_NAME.matcher(source).matches()) {
      throw RequestException.createInvalid(
          "source is \"%.80s\", expected 1 to 32 letters, digits, dots, hyphens or underscores",
          source);
    }
    this.service = service;
    zoneCount = zones.size();
    airspace = service.getAirspace();
    startSlot = airspace.getStartSlot(service.readServiceTime().getEpochSecond());
    String prefix = "zones/" + source + "/";
    readActiveClosures(operator, prefix);
    Set<String> references = new HashSet<>();
    for (Plan zone : zones) {
      if (!isClosure(zone) || !streamPermits(zone).allMatch(Permits::isDefault)) {
        throw RequestException.createInvalid(
            "\"%s\" is not a zone, expected only freezes without permits", zone.reference());
      }
      String reference = createReference(prefix, zone.reference());
      for (int number = 2; !references.add(reference); number++) {
        reference = createReference(prefix, "#" + number + " " + zone.reference());
      }
      Permits permits = findPermits(reference);
      Plan plan =
          Plan.ofConstraints(
              operator, reference, Closures.editPermits(zone.constraints(), _ -> permits));
      PlanValidator.validatePlan(plan, airspace);
      addZone(plan);
    }
    for (String reference : activeByReference.keySet()) {
      if (!references.contains(reference)) {
        addZone(Plan.ofConstraints(operator, reference, List.of()));
      }
    }
  }

  public List<Change> listChanges() {
    return sourceZones.stream().flatMap(zone -> Stream.ofNullable(findChange(zone))).toList();
  }

  /**
   * Returns why the files may lack zones that are in force, or null. Such files are for {@link
   * #closeZones}.
   *
   * @param zoneErrorCount what their import has left open
   * @param maxCancellationCount null for 10, or a quarter of the zones if that is more
   */
  public @Nullable String findDefect(int zoneErrorCount, @Nullable Integer maxCancellationCount) {
    if (zoneErrorCount > 0) {
      return "%d zone(s), volume(s), page(s) or file(s) are NOT CLOSED".formatted(zoneErrorCount);
    }
    long cancellationCount = sourceZones.stream().filter(Zone::isRemoved).count();
    int limit =
        Objects.requireNonNullElse(
            maxCancellationCount, Math.max(MIN_CANCELLATION_LIMIT, zoneCount / 4));
    return cancellationCount <= limit
        ? null
        : "the files lack %1$d active zone(s); if they are complete, pass --max-cancellations %1$d"
            .formatted(cancellationCount);
  }

  /** Applies every change. {@code onSaved} gets each plan that is admitted, on this thread. */
  public void applyChanges(BiConsumer<Change, SubmitAnswer> onSaved) {
    Map<String, PlanId> newIdByReference = new HashMap<>();
    submitChanges(
        sourceZones.stream()
            .filter(this::needsNewerClosure)
            .map(zone ->
                zone.createChange(
                    zone.equal().isEmpty() ? Action.ADD : Action.RENEW, streamIds(zone.equal()))),
        onSaved.andThen(
            (change, answer) -> newIdByReference.put(change.plan().reference(), answer.id())));
    submitChanges(
        sourceZones.stream()
            .filter(zone -> !zone.isRemoved() && !zone.outdated().isEmpty())
            .map(zone ->
                zone.createChange(
                    Action.REPLACE,
                    Stream.concat(
                        streamIds(zone.outdated()),
                        newIdByReference.get(zone.plan().reference()) instanceof PlanId id
                            ? Stream.of(id)
                            : streamIds(zone.equal())))),
        onSaved);
    submitChanges(
        sourceZones.stream()
            .filter(Zone::isRemoved)
            .map(zone -> zone.createChange(Action.CANCEL, streamIds(zone.outdated()))),
        onSaved);
  }

  /** Closes the new and changed zones beside the active closures, and so reopens nothing. */
  public void closeZones(BiConsumer<Change, SubmitAnswer> onSaved) {
    submitChanges(
        sourceZones.stream()
            .filter(zone -> !zone.isRemoved() && zone.equal().isEmpty())
            .map(zone -> zone.createChange(Action.ADD, Stream.empty())),
        onSaved);
  }

  private @Nullable Change findChange(Zone zone) {
    Stream<PlanId> targets = Stream.concat(streamIds(zone.equal()), streamIds(zone.outdated()));
    if (!zone.outdated().isEmpty()) {
      return zone.createChange(zone.isRemoved() ? Action.CANCEL : Action.REPLACE, targets);
    }
    return needsNewerClosure(zone)
        ? zone.createChange(zone.equal().isEmpty() ? Action.ADD : Action.RENEW, targets)
        : null;
  }

  /** Returns whether {@code zone} needs a plan before any outdated closure is removed. */
  private boolean needsNewerClosure(Zone zone) {
    if (zone.outdated().isEmpty() && zone.equal().size() != 1) {
      return true;
    }
    // The zone's own replacement is atomic, so only other zones' closures count.
    String position = zone.equal().isEmpty() ? "" : zone.equal().getLast().position();
    return !removalByCell.isEmpty()
        && PlanParts.listCells(zone.plan()).stream()
            .mapToObj(removalByCell::get)
            .filter(Objects::nonNull)
            .anyMatch(other ->
                other.position().compareTo(position) > 0
                    && !other.reference().equals(zone.plan().reference()));
  }

  private void readActiveClosures(String operator, String prefix) {
    String after = null;
    do {
      ListingAnswer page = service.listUnreplacedPlans(operator, prefix, after);
      for (ListedPlan listed : page.plans()) {
        Plan plan = Objects.requireNonNull(listed.plan());
        if (plan.reference().startsWith(prefix)
            && isClosure(plan)
            && !clipFreezes(plan, startSlot).isEmpty()) {
          activeByReference.computeIfAbsent(plan.reference(), _ -> new ArrayList<>()).add(listed);
          streamPermits(plan)
              .forEach(permits ->
                  permitsByZone.merge(
                      References.removePartNumber(plan.reference()),
                      permits,
                      Permits::intersectPermits));
        }
      }
      after = page.nextAfter();
    } while (after != null);
  }

  /**
   * Returns what all closures of a zone permit. A new part of a large zone follows the other parts.
   */
  private Permits findPermits(String reference) {
    return activeByReference.getOrDefault(reference, List.of()).stream()
        .flatMap(listed -> streamPermits(Objects.requireNonNull(listed.plan())))
        .reduce(Permits::intersectPermits)
        .orElseGet(
            () -> permitsByZone.getOrDefault(References.removePartNumber(reference), Permits.NONE));
  }

  private static Stream<Permits> streamPermits(Plan plan) {
    return plan.constraints().stream().map(Closures::getPermits);
  }

  private void addZone(Plan plan) {
    Zone zone = new Zone(plan, new ArrayList<>(), new ArrayList<>());
    for (ListedPlan listed : activeByReference.getOrDefault(plan.reference(), List.of())) {
      Plan closure = Objects.requireNonNull(listed.plan());
      if (!zone.isRemoved() && hasSameEffect(plan, closure)) {
        zone.equal().add(listed);
      } else {
        zone.outdated().add(listed);
        Removal removal = new Removal(listed.position(), listed.reference());
        PlanParts.listCells(closure).stream()
            .forEach(cell -> removalByCell.merge(cell, removal, Removal::mergeRemovals));
      }
    }
    sourceZones.add(zone);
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

  private void submitChanges(Stream<Change> selected, BiConsumer<Change, SubmitAnswer> onSaved) {
    selected
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENCY, change -> Map.entry(change, submitPlan(change.plan()))))
        .forEachOrdered(saved -> onSaved.accept(saved.getKey(), saved.getValue()));
  }

  private SubmitAnswer submitPlan(Plan plan) {
    SubmitAnswer answer = null;
    // If an earlier run has cancelled an equal plan, the zone needs another id.
    for (int retryCount = 0; answer == null; retryCount++) {
      answer =
          service.submitUnlessReplaced(plan.withOptions(plan.options().withRetryCount(retryCount)));
    }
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
  }

  private static Stream<PlanId> streamIds(List<ListedPlan> closures) {
    return closures.stream().map(ListedPlan::id);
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

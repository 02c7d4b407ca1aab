package com.nightjar.skyway.api;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanParts;
import com.nightjar.skyway.model.PlanSize;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.PublishedZone;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.RequestTime;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Makes the active closures of one source equal to a list of zones. A closure belongs to the source
 * by the prefix of its reference, so the cluster holds all state, and a run can be repeated. A zone
 * keeps the {@link Permits} of the closures that {@link ZoneMatcher} finds for it.
 *
 * <p>Airspace that is closed both before and after a run is never open during it, and concurrent
 * runs never open what all their lists close. A run removes a closure only after each zone that
 * shares a cell with it has a closure at a higher position. So no run removes the newest closure of
 * such airspace. Nor does it undo {@link LaterChanges}. Every failure is a {@link
 * RequestException}.
 */
public final class ZoneSync {
  public static final String REFERENCE_PREFIX = "zones/";

  private static final Pattern SOURCE_NAME = Pattern.compile("[A-Za-z0-9._-]{1,32}");
  private static final int CONCURRENCY = 64;
  private static final int MAX_READ_COUNT = 3;
  private static final int MIN_CANCELLATION_LIMIT = 10;

  /**
   * An older run reopens nothing. A later run may have confirmed its closures, which leaves no
   * record.
   */
  private static final Duration MAX_REOPENING_AGE = Duration.ofMinutes(5);

  /** So many cells fit in a request. */
  private static final int MAX_UNION_CELL_COUNT = 50_000;

  /** The calls that a run makes, from several threads. */
  public interface Service {
    Airspace getAirspace();

    Instant readServiceTime();

    /** Returns the active one. */
    ClusterVersion readClusterVersion();

    /**
     * Returns a page with content that reflects every acknowledged plan. Later calls reflect it.
     */
    ListingAnswer listUnreplacedPlans(
        String operator, String referencePrefix, @Nullable String after);

    /** Returns a page without content, which includes the replaced plans. */
    ListingAnswer listAdmittedPlans(
        String operator, String referencePrefix, @Nullable String after);

    PlanAnswer readPlan(PlanId id);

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
   * Why a run must reopen nothing.
   *
   * @param omittedLabels the {@link PublishedZone#label} of each zone that the files may lack
   */
  public record Defect(String message, List<String> omittedLabels) {}

  /**
   * The outdated closures of one cell.
   *
   * @param position the highest of theirs
   * @param part the owner of all, or null if they have several
   */
  private record Removal(String position, @Nullable ZonePart part) {
    @SuppressWarnings("ReferenceEquality") // A part has one instance.
    boolean belongsTo(@Nullable ZonePart other) {
      return part == other;
    }

    Removal mergeRemovals(Removal other) {
      return new Removal(
          position.compareTo(other.position) > 0 ? position : other.position,
          belongsTo(other.part) ? part : null);
    }
  }

  /** Another client has replaced a closure since the read. */
  private static final class LostRaceException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final String reference;

    LostRaceException(String reference) {
      this.reference = reference;
    }
  }

  private final Service service;
  private final Supplier<ZoneSync> readAgain;
  private final FreezeComparison comparison;
  private final LaterChanges laterChanges;
  private final Instant reopeningDeadline;
  private final String prefix;
  private final ZoneMatcher matcher;
  private final int zoneCount;
  private final long missingCount;
  private final List<ZonePart> parts = new ArrayList<>();
  private final Set<ZonePart> supersededParts = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Map<ZonePart, List<ZonePart>> siblingsByNewPart = new IdentityHashMap<>();
  private final Set<ZonePart> confirmingParts = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Map<SourceZone, List<ZonePart>> partsByZone = new LinkedHashMap<>();
  private final Set<PlanId> storedIds = new HashSet<>();
  private final List<String> warnings = new ArrayList<>();
  private final Long2ObjectHashMap<Removal> removalByCell = new Long2ObjectHashMap<>();

  /**
   * Reads the source's closures and compares them with {@code publishedZones}. Nothing is saved.
   */
  public ZoneSync(
      Service service,
      String operator,
      String source,
      List<PublishedZone> publishedZones,
      RequestTime requestTime) {
    if (!SOURCE_NAME.matcher(source).matches()) {
      throw RequestException.createInvalid(
          "source is \"%.80s\", expected 1 to 32 letters, digits, dots, hyphens or underscores",
          source);
    }
    this.service = service;
    readAgain = () -> new ZoneSync(service, operator, source, publishedZones, requestTime);
    comparison = new FreezeComparison(service.getAirspace(), service.readServiceTime());
    laterChanges = new LaterChanges(service, requestTime, comparison);
    reopeningDeadline =
        Instant.EPOCH.plus(requestTime.asOfMicros(), ChronoUnit.MICROS).plus(MAX_REOPENING_AGE);
    prefix = REFERENCE_PREFIX + source + "/";
    List<SourceZone> zones =
        SourceZone.createZones(
            operator, prefix, publishedZones, comparison, service.readClusterVersion());
    zoneCount = publishedZones.stream().mapToInt(zone -> zone.plans().size()).sum();
    SourceHistory history = new SourceHistory(prefix, zones, comparison, service::readPlan);
    readPages(after -> service.listUnreplacedPlans(operator, prefix, after), history::addPlan);
    readPages(
        after -> service.listAdmittedPlans(operator, prefix, after), history::addAdmittedPlan);
    matcher = new ZoneMatcher(zones, history, comparison);
    zones.forEach(zone -> addZone(zone, history));
    Map<String, List<StoredClosure>> removedByReference = new LinkedHashMap<>();
    for (StoredClosure closure : matcher.listRemovedClosures()) {
      laterChanges.checkPlan(closure.listed);
      removedByReference
          .computeIfAbsent(closure.plan.reference(), _ -> new ArrayList<>())
          .add(closure);
    }
    removedByReference.forEach(
        (reference, closures) -> addPart(ZonePart.ofRemoval(operator, reference, closures)));
    // A zone that continues another one's closure has only taken over the reference of a missing
    // one.
    zones.stream()
        .filter(zone ->
            matcher.listPredecessors(zone).stream()
                .allMatch(closure -> closure.zoneReference.equals(zone.reference)))
        .forEach(zone -> zone.parts.forEach(part -> removedByReference.remove(part.reference())));
    missingCount = removedByReference.size();
  }

  /** Returns the count of the zones in force. One with several plans counts as that many. */
  public int getZoneCount() {
    return zoneCount;
  }

  public List<Change> listChanges() {
    return parts.stream().flatMap(part -> Stream.ofNullable(findChange(part))).toList();
  }

  /** Names the zones that are closed without permits that they may have had. */
  public List<String> listWarnings(@Nullable Defect defect) {
    Set<ZonePart> doubtfulParts =
        defect == null ? Set.of() : findDoubtfulParts(defect.omittedLabels());
    return Stream.concat(
            warnings.stream(),
            parts.stream()
                .filter(doubtfulParts::contains)
                .map(part ->
                    "\"%s\" gets no permits, because they may belong to a zone that the files lack; correct the files, and check it with skyway permit"
                        .formatted(part.plan().reference())))
        .toList();
  }

  /**
   * Returns why the files may lack zones that are in force, or null. Such files are for {@link
   * #closeZones}.
   *
   * @param errorLabels the {@link PublishedZone#label} of each error of their import
   * @param maxCancellationCount null for 10, or a quarter of the zones if that is more
   */
  public @Nullable Defect findDefect(
      List<String> errorLabels, @Nullable Integer maxCancellationCount) {
    boolean isTruncated =
        missingCount
            > Objects.requireNonNullElse(
                maxCancellationCount, Math.max(MIN_CANCELLATION_LIMIT, zoneCount / 4));
    List<String> omittedLabels =
        isTruncated && missingCount > errorLabels.size()
            ? Stream.concat(errorLabels.stream(), Stream.of(PublishedZone.UNKNOWN_LABEL)).toList()
            : errorLabels;
    if (findLaterChange() instanceof String message) {
      return new Defect(message, omittedLabels);
    }
    if (!errorLabels.isEmpty()) {
      return new Defect(
          "%d zone(s), volume(s), page(s) or file(s) are NOT CLOSED".formatted(errorLabels.size()),
          omittedLabels);
    }
    if (isTruncated) {
      return new Defect(
          "the files lack %1$d active zone(s); if they are complete, pass --max-cancellations %1$d"
              .formatted(missingCount),
          omittedLabels);
    }
    return !removalByCell.isEmpty() && service.readServiceTime().isAfter(reopeningDeadline)
        ? new Defect(describeExpiry(), omittedLabels)
        : null;
  }

  /** Applies every change. {@code onSaved} gets each plan that is admitted, on this thread. */
  public void applyChanges(BiConsumer<Change, SubmitAnswer> onSaved) {
    if (findLaterChange() instanceof String defect) {
      throw RequestException.createInvalid("%s", defect);
    }
    repeatAfterLostRace(sync -> {
      if (sync.laterChanges.getChangedReference() instanceof String reference) {
        sync.submitAdditions(List.of(), onSaved);
        throw createRaceError(reference);
      }
      sync.submitAllChanges(onSaved);
    });
  }

  /** Closes the new and changed zones in addition to the active closures, and reopens nothing. */
  public void closeZones(Defect defect, BiConsumer<Change, SubmitAnswer> onSaved) {
    repeatAfterLostRace(sync -> sync.submitAdditions(defect.omittedLabels(), onSaved));
  }

  /** Passes the plans of all pages of a listing to {@code onPlan}. */
  public static void readPages(
      Function<@Nullable String, ListingAnswer> readPage, Consumer<ListedPlan> onPlan) {
    String after = null;
    do {
      ListingAnswer page = readPage.apply(after);
      page.plans().forEach(onPlan);
      after = page.nextAfter();
    } while (after != null);
  }

  /** A concurrent change of permits must not leave a zone's new area open. */
  private void repeatAfterLostRace(Consumer<ZoneSync> submitChanges) {
    for (int readCount = 1; ; readCount++) {
      try {
        submitChanges.accept(readCount == 1 ? this : readAgain.get());
        return;
      } catch (LostRaceException error) {
        if (readCount == MAX_READ_COUNT) {
          throw createRaceError(error.reference);
        }
      }
    }
  }

  private static RequestException createRaceError(String reference) {
    return new RequestException(
        ErrorCode.UNAVAILABLE,
        "another client changed \"%s\"; repeat the sync".formatted(reference));
  }

  private void submitAllChanges(BiConsumer<Change, SubmitAnswer> onSaved) {
    Map<ZonePart, PlanId> newIdByPart =
        submitNewPartsFirst(this::needsNewerClosure, this::createNewerClosure, onSaved);
    Function<ZonePart, Change> createReplacement =
        part ->
            part.createChange(
                Action.REPLACE,
                Stream.concat(
                    ZonePart.streamIds(part.outdated()),
                    newIdByPart.get(part) instanceof PlanId id
                        ? Stream.of(id)
                        : ZonePart.streamIds(part.equal())));
    submitChanges(
        part -> !part.isRemoved() && !part.outdated().isEmpty(),
        createReplacement.andThen(this::checkDeadline),
        onSaved);
    // A new part gets its permits once the replacements of the other parts have confirmed them.
    submitChanges(ZonePart::isNewWithExemptions, createReplacement, onSaved);
    submitChanges(
        ZonePart::isRemoved,
        part ->
            checkDeadline(part.createChange(Action.CANCEL, ZonePart.streamIds(part.outdated()))),
        onSaved);
  }

  private Change checkDeadline(Change reopening) {
    if (service.readServiceTime().isAfter(reopeningDeadline)) {
      throw new RequestException(ErrorCode.UNAVAILABLE, describeExpiry());
    }
    return reopening;
  }

  private static String describeExpiry() {
    return "this sync was first sent over %d minutes ago; if the files are current, start a new sync"
        .formatted(MAX_REOPENING_AGE.toMinutes());
  }

  private Set<ZonePart> findDoubtfulParts(List<String> omittedLabels) {
    OmittedZones omitted = new OmittedZones(omittedLabels, prefix, matcher, comparison);
    Set<ZonePart> doubtfulParts = Collections.newSetFromMap(new IdentityHashMap<>());
    partsByZone.forEach((zone, zoneParts) ->
        zoneParts.stream()
            .filter(part -> omitted.mayOwnExemptions(zone, part))
            .forEach(doubtfulParts::add));
    return doubtfulParts;
  }

  private void submitAdditions(
      List<String> omittedLabels, BiConsumer<Change, SubmitAnswer> onSaved) {
    Set<ZonePart> doubtfulParts = findDoubtfulParts(omittedLabels);
    Map<ZonePart, PlanId> newIdByPart =
        submitNewPartsFirst(
            part ->
                !part.isRemoved()
                    && !supersededParts.contains(part)
                    && part.streamClosures()
                        .noneMatch(
                            closure -> comparison.containsFreezes(closure.plan, part.plan())),
            part ->
                doubtfulParts.contains(part)
                    ? part.createAdditionWithoutExemptions()
                    : Objects.requireNonNullElseGet(findUnion(part), part::createAddition),
            onSaved);
    // As in a complete run, a new part gets its permits once a replacement has confirmed them.
    Map<ZonePart, Change> confirmationBySibling = new IdentityHashMap<>();
    Set<ZonePart> confirmedParts = Collections.newSetFromMap(new IdentityHashMap<>());
    siblingsByNewPart.forEach((part, siblings) -> {
      for (ZonePart sibling : siblings) {
        if (!doubtfulParts.contains(part)
            && !doubtfulParts.contains(sibling)
            && findConfirmation(sibling) instanceof Change confirmation) {
          confirmationBySibling.put(sibling, confirmation);
          confirmedParts.add(part);
        }
      }
    });
    submitChanges(
        part -> confirmationBySibling.containsKey(part) && !newIdByPart.containsKey(part),
        part -> Objects.requireNonNull(confirmationBySibling.get(part)),
        onSaved);
    submitChanges(
        confirmedParts::contains,
        part ->
            part.createChange(
                Action.REPLACE, Stream.of(Objects.requireNonNull(newIdByPart.get(part)))),
        onSaved);
  }

  /** Returns a change that opens nothing, and is excluded if the part's permits have changed. */
  private @Nullable Change findConfirmation(ZonePart part) {
    return part.outdated().isEmpty() && !part.equal().isEmpty()
        ? createNewerClosure(part)
        : findUnion(part);
  }

  private @Nullable String findLaterChange() {
    return laterChanges.getChangedReference() instanceof String reference
        ? "\"%s\" was changed after this sync was first sent, and such changes stay; if the files are current, start a new sync"
            .formatted(reference)
        : null;
  }

  private void addZone(SourceZone zone, SourceHistory history) {
    List<StoredClosure> predecessors = matcher.listPredecessors(zone);
    boolean isCancelled =
        predecessors.size() < zone.parts.size()
            && ((history.findLastCancellation(zone) instanceof ListedPlan cancellation
                    && laterChanges.checkPlan(cancellation))
                || (history.findLastRemovedClosure(zone) instanceof ListedPlan removed
                    && laterChanges.checkReplacement(removed)));
    boolean isSuperseded = laterChanges.checkZone(zone, predecessors) || isCancelled;
    List<StoredClosure> candidates =
        predecessors.isEmpty() ? matcher.listCandidates(zone) : List.of();
    boolean bindsEmergencies =
        candidates.stream().anyMatch(closure -> closure.permits.bindsEmergencies());
    if (!candidates.isEmpty() && !isSuperseded) {
      warnings.add(
          "\"%s\" gets no permits%s, because it is uncertain whether it continues %s; check it with skyway permit"
              .formatted(
                  zone.reference,
                  bindsEmergencies ? " and binds emergencies" : "",
                  candidates.stream()
                      .map(closure -> '"' + closure.plan.reference() + '"')
                      .distinct()
                      .limit(3)
                      .collect(Collectors.joining(" or "))));
    }
    Permits initialPermits = new Permits(List.of(), bindsEmergencies);
    List<ZonePart> zoneParts =
        ZonePart.createParts(
            zone,
            new PendingGrants(service::readPlan).applyGrants(predecessors),
            initialPermits,
            comparison);
    for (ZonePart part : zoneParts) {
      if (!part.isRemoved()) {
        PlanValidator.validatePlan(part.plan(), service.getAirspace());
      }
      if (isSuperseded) {
        supersededParts.add(part);
      } else if (part.isNewWithExemptions()) {
        siblingsByNewPart.put(part, zoneParts);
        zoneParts.stream().filter(ZonePart::hasExemptions).forEach(confirmingParts::add);
      }
      addPart(part);
    }
    if (!isSuperseded) {
      partsByZone.put(zone, zoneParts);
    }
  }

  private void addPart(ZonePart part) {
    parts.add(part);
    part.streamClosures().forEach(closure -> storedIds.add(closure.listed.id()));
    for (StoredClosure closure : part.outdated()) {
      Removal removal = new Removal(closure.listed.position(), part);
      closure.listCells().stream()
          .forEach(cell -> removalByCell.merge(cell, removal, Removal::mergeRemovals));
    }
  }

  private @Nullable Change findChange(ZonePart part) {
    Stream<PlanId> targets = part.streamClosures().map(closure -> closure.listed.id());
    if (!part.outdated().isEmpty()) {
      return part.createChange(part.isRemoved() ? Action.CANCEL : Action.REPLACE, targets);
    }
    return needsNewerClosure(part)
        ? part.createChange(createNewerClosure(part).action(), targets)
        : null;
  }

  private Change createNewerClosure(ZonePart part) {
    return part.equal().isEmpty()
        ? part.createAddition()
        : part.createChange(
            isRenamed(part) ? Action.REPLACE : Action.RENEW, ZonePart.streamIds(part.equal()));
  }

  private static boolean isRenamed(ZonePart part) {
    return part.equal().stream()
        .anyMatch(closure -> !closure.plan.reference().equals(part.plan().reference()));
  }

  /** Returns whether {@code part} needs a plan before any outdated closure is removed. */
  private boolean needsNewerClosure(ZonePart part) {
    if (part.outdated().isEmpty()
        && (part.equal().size() != 1 || isRenamed(part) || confirmingParts.contains(part))) {
      return true;
    }
    // The part's own replacement is atomic, so only other parts' closures count.
    String position = part.equal().isEmpty() ? "" : part.equal().getLast().listed.position();
    return !removalByCell.isEmpty()
        && PlanParts.listCells(part.plan()).stream()
            .mapToObj(removalByCell::get)
            .filter(Objects::nonNull)
            .anyMatch(other -> other.position().compareTo(position) > 0 && !other.belongsTo(part));
  }

  /**
   * An addition would suspend the zone's permits until the files are complete. Incomplete files
   * prove no name unique, so only a zone that keeps most of its cells gets a union.
   */
  private @Nullable Change findUnion(ZonePart part) {
    if (!part.hasExemptions()
        || part.outdated().isEmpty()
        || !part.keepsMostCells(part.outdated())) {
      return null;
    }
    Change union = part.createUnion(comparison);
    List<CellSet> areas =
        Closures.listClosures(union.plan()).stream().map(Constraint.CellConstraint::cells).toList();
    return areas.size() <= PlanValidator.MAX_CONSTRAINT_COUNT
            && areas.stream().mapToInt(CellSet::size).sum() <= MAX_UNION_CELL_COUNT
            && areas.stream().mapToInt(PlanSize::countTiles).sum() <= PlanSize.MAX_INDEX_ENTRY_COUNT
        ? union
        : null;
  }

  /**
   * A revocation either excludes the confirmation of a new part's sibling, or follows it, and then
   * lists the new part.
   */
  private Map<ZonePart, PlanId> submitNewPartsFirst(
      Predicate<ZonePart> isSelected,
      Function<ZonePart, Change> createChange,
      BiConsumer<Change, SubmitAnswer> onSaved) {
    Map<ZonePart, PlanId> idByPart =
        submitChanges(isSelected.and(ZonePart::isNewWithExemptions), createChange, onSaved);
    idByPart.putAll(
        submitChanges(isSelected.and(part -> !part.isNewWithExemptions()), createChange, onSaved));
    return idByPart;
  }

  /** Returns the id of the plan of each selected part. */
  private Map<ZonePart, PlanId> submitChanges(
      Predicate<ZonePart> isSelected,
      Function<ZonePart, Change> createChange,
      BiConsumer<Change, SubmitAnswer> onSaved) {
    record Saved(ZonePart part, Change change, SubmitAnswer answer) {}
    Map<ZonePart, PlanId> idByPart = new IdentityHashMap<>();
    List<String> excludedReferences = new ArrayList<>();
    parts.stream()
        .filter(isSelected)
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENCY,
                part -> {
                  Change change = createChange.apply(part);
                  return new Saved(part, change, submitPlan(change.plan()));
                }))
        .forEachOrdered(saved -> {
          if (saved.answer().status() == PlanStatus.ADMITTED) {
            idByPart.put(saved.part(), saved.answer().id());
            onSaved.accept(saved.change(), saved.answer());
          } else {
            excludedReferences.add(saved.change().plan().reference());
          }
        });
    if (!excludedReferences.isEmpty()) {
      throw new LostRaceException(excludedReferences.getFirst());
    }
    return idByPart;
  }

  private SubmitAnswer submitPlan(Plan plan) {
    SubmitAnswer answer = null;
    // If an earlier run has filed an equal plan, the zone needs another id and a new position.
    for (int retryCount = 0; answer == null || storedIds.contains(answer.id()); retryCount++) {
      answer =
          service.submitUnlessReplaced(plan.withOptions(plan.options().withRetryCount(retryCount)));
    }
    if (answer.status() == PlanStatus.PENDING) {
      throw new RequestException(
          ErrorCode.OUTCOME_UNKNOWN,
          "\"%s\" is pending; repeat the sync".formatted(plan.reference()));
    }
    return answer;
  }
}

package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.cli.user.PartAmendments.Step;
import com.nightjar.skyway.cli.user.PartReader.Part;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Window;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the amendments that apply one change to the parts of a flight. A shift gives each part the
 * same recorded total, so it also completes an interrupted one.
 */
final class FlightChange {
  private final SkywayClient client;
  private final Instant now;
  private final @Nullable String newReference;

  /** The part that the command names. */
  private final Part named;

  private final List<Part> parts;
  private final Map<PlanId, PlanAnswer> answerById = new HashMap<>();
  private final Map<PlanId, Long> endNanosById = new HashMap<>();
  private final Map<PlanId, Window> windowById = new HashMap<>();

  /** {@code parts} begins with the named one. */
  FlightChange(SkywayClient client, List<Part> parts, Instant now, @Nullable String newReference) {
    this.client = client;
    this.now = now;
    this.newReference = newReference;
    this.parts = parts;
    named = parts.getFirst();
  }

  /**
   * {@code isNamedShifted} if the named plan is the result of {@code shift}, without its record.
   */
  List<Step> listShiftSteps(Duration shift, boolean isNamedShifted) {
    long currentNanos = readFlightShiftNanos();
    long targetNanos = currentNanos + shift.toNanos();
    PlanId originalId = isNamedShifted ? named.getPlan().replaces().getFirst() : named.id();
    Predicate<Part> isShifted =
        part ->
            part.equals(named)
                ? isNamedShifted
                : hasUnrecordedShift(part, shift, originalId)
                    || (isNamedShifted && isAlignedWithNamed(part));
    ToLongFunction<Part> partShifts =
        computePartShifts(
            shift,
            targetNanos,
            isShifted,
            part -> isNamedShifted || hasUnrecordedShiftSince(part, shift, originalId));
    requireNoGap(partShifts, shift, originalId);
    if (isNamedShifted
        && parts.stream()
            .allMatch(
                part -> partShifts.applyAsLong(part) == 0 && hasEqualTotal(part, named.id()))) {
      return List.of(readLastStep(named));
    }
    requireNewShift(currentNanos, shift);
    if (parts.stream().allMatch(part -> hasEnded(part, targetNanos, now))) {
      throw Amendments.createEndedError(named.id(), shift);
    }
    List<Step> steps = new ArrayList<>();
    List<Step> lastSteps = new ArrayList<>();
    for (Part part : sortParts(partShifts, shift)) {
      long shiftNanos = partShifts.applyAsLong(part);
      if (part.equals(named)
          ? isNamedShifted
          : shiftNanos == 0 && getMissingNanos(part, targetNanos) != 0) {
        // Each other part has its record before the named one, which a repetition finds active.
        (part.equals(named) ? lastSteps : steps).addFirst(createShiftStep(part, 0, targetNanos));
      } else if (part.equals(named) && hasEnded(part, targetNanos, now)) {
        // Otherwise a repetition would count the interrupted shift as one that this part missed.
        steps.addFirst(createShiftStep(part, shiftNanos, targetNanos));
      } else if (part.equals(named) || needsShift(part, shiftNanos)) {
        steps.add(createShiftStep(part, shiftNanos, targetNanos));
      } else if (isLastShift(part, targetNanos, shift, originalId)) {
        steps.add(readLastStep(part));
      }
    }
    steps.addAll(lastSteps);
    return steps;
  }

  /**
   * Returns by how many nanoseconds to move each part. Other clients record no totals, so the
   * boundaries between the parts take precedence over what their histories suggest.
   *
   * @param isShifted whether a part's history suggests that it already has {@code shift}
   * @param mayBeShifted whether its history allows that
   */
  private ToLongFunction<Part> computePartShifts(
      Duration shift, long targetNanos, Predicate<Part> isShifted, Predicate<Part> mayBeShifted) {
    long namedNanos = isShifted.test(named) ? 0 : getMissingNanos(named, targetNanos);
    Map<PlanId, Long> shiftNanosById = new HashMap<>(Map.of(named.id(), namedNanos));
    List<Part> sortedParts = sortByTime();
    for (int direction : List.of(1, -1)) {
      List<Part> route = direction > 0 ? sortedParts : sortedParts.reversed();
      Part neighbor = named;
      long neighborNanos = namedNanos;
      // The shift that restores the boundaries back to a part that is named or holds airspace.
      long aligningNanos = namedNanos;
      for (Part part : route.subList(route.indexOf(named) + 1, route.size())) {
        PartBoundary boundary =
            direction > 0 ? readBoundary(neighbor, part) : readBoundary(part, neighbor);
        aligningNanos -= direction * boundary.getGapChangeNanos();
        long missingNanos = getMissingNanos(part, targetNanos);
        long shiftNanos = isShifted.test(part) ? 0 : missingNanos;
        boolean isComparable = !hasResizedStart(direction > 0 ? part : neighbor);
        // An overlap may be intended, so a boundary never moves two parts further apart.
        if (missingNanos != 0
            && holdsAirspace(part, now)
            && isComparable
            && direction * (aligningNanos - shiftNanos) < 0
            && (aligningNanos == 0
                ? mayBeShifted.test(part)
                : aligningNanos == shift.toNanos() && isOnlyChangeSinceNamed(shift))) {
          shiftNanos = aligningNanos;
        }
        // Following the neighbor's unrecorded shift only restores the gap that preceded it.
        boolean followsNeighbor =
            neighborNanos == 0
                && shiftNanos == shift.toNanos()
                && lacksShift(part, neighbor, shift);
        long addedGapNanos = followsNeighbor ? 0 : direction * (shiftNanos - neighborNanos);
        if (mustMoveTogether(part, neighbor, boundary, isComparable, addedGapNanos)) {
          shiftNanos = neighborNanos;
        }
        if (holdsAirspace(part, now)) {
          aligningNanos = shiftNanos;
        }
        shiftNanosById.put(part.id(), shiftNanos);
        neighbor = part;
        neighborNanos = shiftNanos;
      }
    }
    return part -> Objects.requireNonNull(shiftNanosById.get(part.id()));
  }

  /** Returns whether another client has applied {@code shift} only to {@code neighbor}. */
  private boolean lacksShift(Part part, Part neighbor, Duration shift) {
    return findTargetId(neighbor, skipReroutes(neighbor, neighbor.id())) instanceof PlanId targetId
        && isNewer(targetId, skipReroutes(part, part.id()))
        && countUnrecordedShifts(neighbor, neighbor.id(), shift) > 0
        && countUnrecordedShifts(part, part.id(), shift) == 0
        && sumWindowShiftNanos(neighbor, neighbor.id()) - sumWindowShiftNanos(part, part.id())
            == shift.toNanos();
  }

  /** Returns whether a version changes only the start, and thus the gap to the earlier part. */
  private boolean hasResizedStart(Part part) {
    return part.versions().keySet().stream()
        .anyMatch(id ->
            findTargetId(part, id) instanceof PlanId targetId
                && getWindow(part, id).endNanos() == getWindow(part, targetId).endNanos()
                && findWindowShiftNanos(part, id) == null);
  }

  /** Refuses {@code partShifts} if it keeps a gap that another client's {@code shift} opened. */
  private void requireNoGap(ToLongFunction<Part> partShifts, Duration shift, PlanId originalId) {
    List<Part> route = sortByTime().stream().filter(part -> holdsAirspace(part, now)).toList();
    for (int index = 1; index < route.size(); index++) {
      Part earlier = route.get(index - 1);
      Part later = route.get(index);
      // Parts with equal shifts keep their gap while the command moves the named part.
      if (partShifts.applyAsLong(named) != 0
          && partShifts.applyAsLong(earlier) == partShifts.applyAsLong(later)
          && sumWindowShiftNanos(earlier, earlier.id()) == sumWindowShiftNanos(later, later.id())) {
        continue;
      }
      // Only a delay of the later part or an advance of the earlier one opens a gap.
      Part moved = shift.isPositive() ? later : earlier;
      long openedNanos = shift.abs().toNanos();
      PlanId movedId = skipReroutes(moved, moved.id());
      if (isNewer(movedId, shift.isPositive() ? earlier.id() : later.id())
          && isNewer(movedId, originalId)
          && countUnrecordedShifts(moved, movedId, shift) > 0
          && readBoundary(earlier, later)
              .reduceGap(openedNanos)
              .opensGap(
                  openedNanos + partShifts.applyAsLong(later) - partShifts.applyAsLong(earlier),
                  client.getAirspace())) {
        throw RequestException.createInvalid(
            "another client's shift by %s opened a gap between parts %s and %s, and their histories do not show which part lacks it; amend that part with --route",
            shift, earlier.id(), later.id());
      }
    }
  }

  private boolean mustMoveTogether(
      Part part, Part neighbor, PartBoundary boundary, boolean isComparable, long addedGapNanos) {
    boolean hasEqualTotals =
        part.getFlightShiftNanos(part.id()) == neighbor.getFlightShiftNanos(neighbor.id());
    if (!hasEqualTotals && !(holdsAirspace(part, now) && holdsAirspace(neighbor, now))) {
      // The window of a part that has ended lacks the shifts that it missed.
      return false;
    }
    Part newer = isNewer(part.id(), neighbor.id()) ? part : neighbor;
    boolean isInterrupted =
        !hasEqualTotals
            && findTargetId(newer, newer.id()) instanceof PlanId targetId
            && newer.getTotalShiftNanos(targetId) != newer.getTotalShiftNanos(newer.id());
    return (isComparable && boundary.getGapChangeNanos() == 0 && !isInterrupted)
        || boundary.opensGap(addedGapNanos, client.getAirspace());
  }

  private PartBoundary readBoundary(Part earlier, Part later) {
    return new PartBoundary(
        readWindow(earlier),
        readWindow(later),
        readLinkedWindow(later, earlier).startNanos()
            - readLinkedWindow(earlier, later).endNanos());
  }

  /** Includes the passed slots that the part's amendments omitted. */
  private Window readWindow(Part part) {
    return Amendments.hasStarted(part.getPlan(), now) || Amendments.isPlaceholder(part.getPlan())
        ? windowById.computeIfAbsent(
            part.id(),
            _ -> new Window(prepareAmendments(part).readStartNanos(), readEndNanos(part)))
        : getWindow(part, part.id());
  }

  /** Returns the window that {@code part} had once both it and {@code other} were filed. */
  private Window readLinkedWindow(Part part, Part other) {
    return getWindow(
        part,
        part.versions().keySet().stream()
            .filter(id -> !isNewer(id, getFirstVersionId(other)))
            .findFirst()
            .orElse(getFirstVersionId(part)));
  }

  /**
   * Returns whether each plan after the named one keeps its window or moves it by {@code shift}.
   */
  private boolean isOnlyChangeSinceNamed(Duration shift) {
    return parts.stream()
        .allMatch(part ->
            streamVersionsSince(part, named.id())
                .allMatch(id ->
                    findWindowShiftNanos(part, id) instanceof Long shiftNanos
                        && (shiftNanos == 0 || shiftNanos == shift.toNanos())));
  }

  private boolean hasUnrecordedShiftSince(Part part, Duration shift, PlanId originalId) {
    return !shift.isZero()
        && streamVersionsSince(part, originalId)
            .filter(id -> skipReroutes(part, id).equals(id))
            .anyMatch(id -> countUnrecordedShifts(part, id, shift) > 0);
  }

  private boolean hasEqualTotal(Part part, PlanId namedVersionId) {
    return part.getFlightShiftNanos(part.id()) == named.getFlightShiftNanos(namedVersionId);
  }

  /**
   * Returns whether another client has begun {@code shift} with this part, but not with {@code
   * originalId}. A possible extension does not count, so that the part keeps its end.
   */
  private boolean hasUnrecordedShift(Part part, Duration shift, PlanId originalId) {
    PlanId id = skipReroutes(part, part.id());
    return !shift.isZero()
        && hasEqualTotal(part, originalId)
        && isNewer(id, originalId)
        && sumWindowShiftNanos(part, id) != sumWindowShiftNanos(named, originalId)
        && countUnrecordedShifts(part, id, shift) > countUnrecordedShifts(named, originalId, shift)
        && !(shift.isPositive() && mayOnlyChangeEnd(part, id));
  }

  /** Returns the newest version up to {@code id} that changes the part's window or total. */
  private PlanId skipReroutes(Part part, PlanId id) {
    return findTargetId(part, id) instanceof PlanId targetId
            && Objects.equals(findWindowShiftNanos(part, id), 0L)
            && part.getTotalShiftNanos(id) == part.getTotalShiftNanos(targetId)
        ? skipReroutes(part, targetId)
        : id;
  }

  private boolean mayOnlyChangeEnd(Part part, PlanId id) {
    return findTargetId(part, id) instanceof PlanId targetId
        && Amendments.mayOnlyChangeEnd(
            Objects.requireNonNull(part.versions().get(id)),
            Objects.requireNonNull(readAnswer(id).filedAt()),
            Objects.requireNonNull(part.versions().get(targetId)).reservations());
  }

  /**
   * Returns whether {@code part} has followed the named plan's unrecorded shift without a record,
   * or was added after it.
   */
  private boolean isAlignedWithNamed(Part part) {
    long namedNanos = sumWindowShiftNanos(named, named.id());
    return hasEqualTotal(part, named.id())
        && (isNewer(getFirstVersionId(part), named.id())
            || streamVersionsSince(part, named.getPlan().replaces().getFirst())
                .anyMatch(id -> sumWindowShiftNanos(part, id) == namedNanos));
  }

  /** Sums the shifts of the part's window, recorded or not, up to the version {@code id}. */
  private long sumWindowShiftNanos(Part part, PlanId id) {
    return part.versions().keySet().stream()
        .dropWhile(versionId -> !versionId.equals(id))
        .mapToLong(
            versionId -> Objects.requireNonNullElse(findWindowShiftNanos(part, versionId), 0L))
        .sum();
  }

  /**
   * Returns how far the version {@code id} moves its target's window, or null if it has no target
   * or another duration. Of a version that omits passed slots, only the end counts.
   */
  private @Nullable Long findWindowShiftNanos(Part part, PlanId id) {
    if (!(findTargetId(part, id) instanceof PlanId targetId)) {
      return null;
    }
    Window window = getWindow(part, id);
    Window targetWindow = getWindow(part, targetId);
    long shiftNanos = window.endNanos() - targetWindow.endNanos();
    return window.startNanos() - targetWindow.startNanos() == shiftNanos
            || hadStartedWhenFiled(part, id)
            || (hadStartedWhenFiled(part, targetId)
                && window.startNanos() - shiftNanos
                    == client.prepareAmendments(readAnswer(targetId), now).readStartNanos())
        ? shiftNanos
        : null;
  }

  private boolean hadStartedWhenFiled(Part part, PlanId id) {
    return Amendments.hasStarted(
        Objects.requireNonNull(part.versions().get(id)),
        Objects.requireNonNull(readAnswer(id).filedAt()));
  }

  private Stream<PlanId> streamVersionsSince(Part part, PlanId otherId) {
    return part.versions().keySet().stream().takeWhile(id -> isNewer(id, otherId));
  }

  private boolean isNewer(PlanId id, PlanId otherId) {
    return readPosition(id).compareTo(readPosition(otherId)) > 0;
  }

  private static @Nullable PlanId findTargetId(Part part, PlanId id) {
    return Objects.requireNonNull(part.versions().get(id)).replaces().stream()
        .filter(part.versions()::containsKey)
        .findFirst()
        .orElse(null);
  }

  private static PlanId getFirstVersionId(Part part) {
    return List.copyOf(part.versions().keySet()).getLast();
  }

  private static Window getWindow(Part part, PlanId id) {
    return Objects.requireNonNull(
        Objects.requireNonNull(part.versions().get(id)).findFlightWindow());
  }

  /**
   * Counts the successive versions, back from {@code lastId}, that are exactly {@code shift} and
   * state no total. Reroutes between them are ignored.
   */
  private int countUnrecordedShifts(Part part, PlanId lastId, Duration shift) {
    PlanId id = skipReroutes(part, lastId);
    Plan plan = Objects.requireNonNull(part.versions().get(id));
    if (plan.options().annotations().totalShiftNanos() != null
        || plan.replaces().size() != 1
        || !part.versions().containsKey(plan.replaces().getFirst())) {
      return 0;
    }
    PlanId targetId = plan.replaces().getFirst();
    Instant filedAt = Objects.requireNonNull(readAnswer(id).filedAt());
    Window remainder = Window.createOpenEnded(getUnixNanos(filedAt.plusSeconds(1)));
    Plan expected =
        client
            .prepareAmendments(readAnswer(targetId), filedAt)
            .shiftPart(plan.reference(), shift.toNanos(), 0);
    return Amendments.hasEqualRemainder(plan.reservations(), expected.reservations(), remainder)
        ? 1 + countUnrecordedShifts(part, targetId, shift)
        : 0;
  }

  /**
   * A script that shifts each part by id must not move the flight again at a part that has ended.
   */
  private void requireNewShift(long currentNanos, Duration shift) {
    for (Part part : parts) {
      if (getMissingNanos(named, currentNanos) != 0
          && isLastShift(part, currentNanos, shift, named.id())) {
        throw RequestException.createInvalid(
            "part %s has ended, and its flight has since been shifted by %s; to shift it again, amend %s",
            named.id(), shift, part.id());
      }
    }
  }

  /** Returns the steps of the {@code shift} whose result the named plan is. */
  List<Step> listRepeatedShiftSteps(Duration shift) {
    if (parts.size() > 1
        && !shift.isZero()
        && named.getPlan().options().annotations().totalShiftNanos() == null) {
      return listShiftSteps(shift, /* isNamedShifted= */ true);
    }
    long targetNanos = named.getFlightShiftNanos(named.id());
    if (readFlightShiftNanos() != targetNanos) {
      return List.of(readLastStep(named));
    }
    ToLongFunction<Part> partShifts =
        computePartShifts(shift, targetNanos, named::equals, _ -> false);
    List<Step> steps = new ArrayList<>();
    for (Part part : sortParts(partShifts, shift)) {
      long shiftNanos = partShifts.applyAsLong(part);
      if (needsShift(part, shiftNanos)) {
        steps.add(createShiftStep(part, shiftNanos, targetNanos));
      } else if (part.equals(named)
          || isLastShift(part, targetNanos, shift, named.getPlan().replaces().getFirst())) {
        steps.add(readLastStep(part));
      }
    }
    return steps;
  }

  /**
   * @param flight the named plan
   * @param savedRelease its amendment, if an earlier run of this release has filed that
   */
  List<Step> listReleaseSteps(PlanAnswer flight, Instant end, @Nullable Plan savedRelease) {
    String releasePosition = flight.replacedBy() == null ? null : readPosition(flight.replacedBy());
    List<Step> steps = new ArrayList<>();
    for (Part part : sortByTime().reversed()) {
      if (part.equals(named) && savedRelease != null) {
        steps.add(new Step(flight, savedRelease, part.getTotalShiftNanos(part.id()), true));
      } else if (part.equals(named)
          || (readEndNanos(part) > getUnixNanos(end)
              // In a repeated run, a newer plan is the result of this change or of a later one.
              && (releasePosition == null
                  || readPosition(part.id()).compareTo(releasePosition) < 0))) {
        steps.add(createStep(part, createRelease(part, end)));
      }
    }
    return steps;
  }

  /** A part that has ended is not cancelled, because a delay may bring it back. */
  private Plan createRelease(Part part, Instant end) {
    long totalNanos = part.getTotalShiftNanos(part.id());
    return parts.size() > 1 && !holdsAirspace(part, now) && readEndNanos(part) <= getUnixNanos(end)
        ? prepareAmendments(part).shiftPart(getReference(part), 0, totalNanos)
        : Amendments.annotateTotalShift(
            prepareAmendments(part).releaseRemainder(getReference(part), end), totalNanos);
  }

  /** Returns the named part's shift, or the last one that it missed because it had ended. */
  long readFlightShiftNanos() {
    return readFlightShiftNanos(null);
  }

  /** Returns the shift as it was before {@code replacementId}, if any, replaced the named plan. */
  long readFlightShiftNanos(@Nullable PlanId replacementId) {
    long ownNanos = named.getFlightShiftNanos(named.id());
    if (holdsAirspace(named, now)) {
      return ownNanos;
    }
    record Version(PlanAnswer answer, long shiftNanos) {}
    return parts.stream()
        .flatMap(part ->
            part.versions().entrySet().stream()
                .filter(version -> !version.getValue().replaces().isEmpty())
                .map(Map.Entry::getKey)
                .takeWhile(id -> readPosition(id).compareTo(readPosition(named.id())) > 0)
                .filter(id ->
                    replacementId == null
                        || readPosition(id).compareTo(readPosition(replacementId)) < 0)
                .map(id -> new Version(readAnswer(id), part.getFlightShiftNanos(id))))
        .filter(version -> {
          Instant filedAt = Objects.requireNonNull(version.answer().filedAt());
          return !holdsAirspace(named, filedAt) && hasEnded(named, version.shiftNanos(), filedAt);
        })
        .max(Comparator.comparing(version -> readPosition(version.answer().id())))
        .map(Version::shiftNanos)
        .orElse(ownNanos);
  }

  /** Returns the parts in an order in which none is moved into the airspace of another. */
  private List<Part> sortParts(ToLongFunction<Part> partShifts, Duration shift) {
    List<Part> advanced = new ArrayList<>();
    List<Part> delayed = new ArrayList<>();
    for (Part part : sortByTime()) {
      long shiftNanos = partShifts.applyAsLong(part);
      (shiftNanos < 0 || (shiftNanos == 0 && shift.isNegative()) ? advanced : delayed).add(part);
    }
    return Stream.concat(advanced.stream(), delayed.reversed().stream()).toList();
  }

  private List<Part> sortByTime() {
    return parts.stream()
        .sorted(Comparator.comparingLong(part -> readEndNanos(part) + getMissingNanos(part, 0)))
        .toList();
  }

  private boolean needsShift(Part part, long shiftNanos) {
    return shiftNanos != 0
        && (holdsAirspace(part, now) || readEndNanos(part) + shiftNanos > getUnixNanos(now));
  }

  /**
   * Returns whether an earlier run of {@code shift} for {@code originalId} has filed the active
   * plan of the part.
   */
  private boolean isLastShift(Part part, long targetNanos, Duration shift, PlanId originalId) {
    List<PlanId> targets = part.getPlan().replaces();
    return !shift.isZero()
        && getMissingNanos(part, targetNanos) == 0
        && targets.size() == 1
        && readPosition(part.id()).compareTo(readPosition(originalId)) > 0
        && part.versions().containsKey(targets.getFirst())
        && part.getFlightShiftNanos(targets.getFirst()) + shift.toNanos() == targetNanos;
  }

  private Step readLastStep(Part part) {
    PlanId targetId = part.getPlan().replaces().getFirst();
    return new Step(readAnswer(targetId), part.getPlan(), part.getTotalShiftNanos(targetId), true);
  }

  private Step createShiftStep(Part part, long shiftNanos, long targetNanos) {
    Plan amendment =
        prepareAmendments(part)
            .shiftPart(getReference(part), shiftNanos, targetNanos - part.offsetNanos());
    if (PlanValidator.exceedsTripleLimit(amendment.reservations(), client.getAirspace())) {
      throw RequestException.createLimitExceeded(
          "after a shift by %s, plan %s would cover more than the limit of %d (cell, layer, slot) triples, so this run changes nothing; make --shift-s a multiple of the slot length, %d s, or use --route",
          Duration.ofNanos(shiftNanos),
          part.id(),
          PlanValidator.MAX_TRIPLE_COUNT,
          client.getAirspace().getConfig().slotSeconds());
    }
    return createStep(part, amendment);
  }

  /** An unsplit flight needs no total, which the clients of 0.2.0 cannot read. */
  private Step createStep(Part part, Plan amendment) {
    boolean needsTotal = parts.size() > 1 || new SavedFlights(client).mayBeSplit(part.versions());
    return new Step(
        readAnswer(part.id()),
        needsTotal ? amendment : Amendments.annotateTotalShift(amendment, null),
        part.getTotalShiftNanos(part.id()),
        false);
  }

  private static long getMissingNanos(Part part, long targetNanos) {
    return targetNanos - part.getFlightShiftNanos(part.id());
  }

  private boolean hasEnded(Part part, long targetNanos, Instant time) {
    return readEndNanos(part) + getMissingNanos(part, targetNanos) <= getUnixNanos(time);
  }

  private static boolean holdsAirspace(Part part, Instant time) {
    return PartAmendments.holdsAirspace(part.getPlan(), time);
  }

  private long readEndNanos(Part part) {
    return endNanosById.computeIfAbsent(part.id(), _ -> prepareAmendments(part).readEndNanos());
  }

  private Amendments prepareAmendments(Part part) {
    return client.prepareAmendments(readAnswer(part.id()), now);
  }

  private String getReference(Part part) {
    return Objects.requireNonNullElse(newReference, part.getPlan().reference());
  }

  private String readPosition(PlanId id) {
    return Objects.requireNonNull(readAnswer(id).position());
  }

  private PlanAnswer readAnswer(PlanId id) {
    return answerById.computeIfAbsent(id, client::readDecidedPlan);
  }

  private static long getUnixNanos(Instant time) {
    return Instant.EPOCH.until(time).toNanos();
  }
}

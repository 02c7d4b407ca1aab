package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.cli.user.PartAmendments.Step;
import com.nightjar.skyway.cli.user.PartReader.Part;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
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
import java.util.Set;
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
    requireNewShift(currentNanos, shift);
    long targetNanos = currentNanos + shift.toNanos();
    if (parts.stream().allMatch(part -> hasEnded(part, targetNanos, now))) {
      throw Amendments.createEndedError(named.id(), shift);
    }
    List<Step> steps = new ArrayList<>();
    List<Step> lastSteps = new ArrayList<>();
    PlanId originalId = isNamedShifted ? named.getPlan().replaces().getFirst() : named.id();
    for (Part part : sortParts(targetNanos, shift)) {
      if (part.equals(named)
          ? isNamedShifted
          : hasUnrecordedShift(part, shift, originalId)
              || (isNamedShifted && isAlignedWithNamed(part))) {
        // Each other part has its record before the named one, which a repetition finds active.
        (part.equals(named) ? lastSteps : steps)
            .addFirst(
                createStep(
                    part,
                    prepareAmendments(part)
                        .shiftPart(getReference(part), 0, targetNanos - part.offsetNanos())));
      } else if (part.equals(named) && hasEnded(part, targetNanos, now)) {
        // Otherwise a repetition would count the interrupted shift as one that this part missed.
        steps.addFirst(createShiftStep(part, targetNanos));
      } else if (part.equals(named) || needsShift(part, targetNanos)) {
        steps.add(createShiftStep(part, targetNanos));
      } else if (isLastShift(part, targetNanos, shift, originalId)) {
        steps.add(readLastStep(part));
      }
    }
    steps.addAll(lastSteps);
    return steps;
  }

  /**
   * Returns whether another client has begun {@code shift} with this part, but not with {@code
   * originalId}.
   */
  private boolean hasUnrecordedShift(Part part, Duration shift, PlanId originalId) {
    return !shift.isZero()
        && part.getFlightShiftNanos(part.id()) == named.getFlightShiftNanos(originalId)
        && readPosition(part.id()).compareTo(readPosition(originalId)) > 0
        && computeEndChangeNanos(part, part.id()) != computeEndChangeNanos(named, originalId)
        && countUnrecordedShifts(part, part.id(), shift)
            > countUnrecordedShifts(named, originalId, shift);
  }

  /**
   * Returns whether {@code part} has followed the named plan's unrecorded shift without a record,
   * or was added after it.
   */
  private boolean isAlignedWithNamed(Part part) {
    String originalPosition = readPosition(named.getPlan().replaces().getFirst());
    return part.getFlightShiftNanos(part.id()) == named.getFlightShiftNanos(named.id())
        && (readPosition(List.copyOf(part.versions().keySet()).getLast())
                    .compareTo(readPosition(named.id()))
                > 0
            || part.versions().keySet().stream()
                .takeWhile(id -> readPosition(id).compareTo(originalPosition) > 0)
                .anyMatch(id ->
                    computeEndChangeNanos(part, id) == computeEndChangeNanos(named, named.id())));
  }

  /** Returns how much later the version {@code id} ends than the part's first version. */
  private static long computeEndChangeNanos(Part part, PlanId id) {
    Plan version = Objects.requireNonNull(part.versions().get(id));
    Plan first = List.copyOf(part.versions().values()).getLast();
    return version.findFlightWindow() instanceof Window window
            && first.findFlightWindow() instanceof Window firstWindow
        ? window.endNanos() - firstWindow.endNanos()
        : 0;
  }

  /**
   * Counts the successive versions, back from {@code id}, that are exactly {@code shift} and state
   * no total.
   */
  private int countUnrecordedShifts(Part part, PlanId id, Duration shift) {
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
    return Set.copyOf(Amendments.clipReservations(plan.reservations(), remainder))
            .equals(Set.copyOf(Amendments.clipReservations(expected.reservations(), remainder)))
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
      return parts.stream().skip(1).allMatch(this::isAlignedWithNamed)
          ? List.of(readLastStep(named))
          : listShiftSteps(shift, /* isNamedShifted= */ true);
    }
    long targetNanos = named.getFlightShiftNanos(named.id());
    if (readFlightShiftNanos() != targetNanos) {
      return List.of(readLastStep(named));
    }
    List<Step> steps = new ArrayList<>();
    for (Part part : sortParts(targetNanos, shift)) {
      if (part.equals(named)
          || isLastShift(part, targetNanos, shift, named.getPlan().replaces().getFirst())) {
        steps.add(readLastStep(part));
      } else if (needsShift(part, targetNanos)) {
        steps.add(createShiftStep(part, targetNanos));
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
  private List<Part> sortParts(long targetNanos, Duration shift) {
    List<Part> advanced = new ArrayList<>();
    List<Part> delayed = new ArrayList<>();
    for (Part part : sortByTime()) {
      long missingNanos = getMissingNanos(part, targetNanos);
      (missingNanos < 0 || (missingNanos == 0 && shift.isNegative()) ? advanced : delayed)
          .add(part);
    }
    return Stream.concat(advanced.stream(), delayed.reversed().stream()).toList();
  }

  private List<Part> sortByTime() {
    return parts.stream()
        .sorted(Comparator.comparingLong(part -> readEndNanos(part) + getMissingNanos(part, 0)))
        .toList();
  }

  private boolean needsShift(Part part, long targetNanos) {
    return getMissingNanos(part, targetNanos) != 0
        && (holdsAirspace(part, now) || !hasEnded(part, targetNanos, now));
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

  private Step createShiftStep(Part part, long targetNanos) {
    return createStep(
        part,
        prepareAmendments(part)
            .shiftPart(
                getReference(part),
                getMissingNanos(part, targetNanos),
                targetNanos - part.offsetNanos()));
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

package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.cli.user.PartAmendments.Step;
import com.nightjar.skyway.cli.user.PartReader.Part;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  List<Step> listShiftSteps(Duration shift) {
    long currentNanos = readFlightShiftNanos();
    requireNewShift(currentNanos, shift);
    long targetNanos = currentNanos + shift.toNanos();
    if (parts.stream().allMatch(part -> hasEnded(part, targetNanos, now))) {
      throw Amendments.createEndedError(named.id(), shift);
    }
    List<Step> steps = new ArrayList<>();
    for (Part part : sortParts(targetNanos, shift)) {
      if (part.equals(named) && hasEnded(part, targetNanos, now)) {
        // Otherwise a repetition would count the interrupted shift as one that this part missed.
        steps.addFirst(createShiftStep(part, targetNanos));
      } else if (part.equals(named) || needsShift(part, targetNanos)) {
        steps.add(createShiftStep(part, targetNanos));
      } else if (isLastShift(part, targetNanos, shift, named.id())) {
        steps.add(readLastStep(part));
      }
    }
    return steps;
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

  private Step createStep(Part part, Plan amendment) {
    return new Step(readAnswer(part.id()), amendment, part.getTotalShiftNanos(part.id()), false);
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

package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.FlightParts;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares what a split flight holds after random commands with a list of legs and one offset. */
class AmendmentModelTest extends AbstractSplitFlightTest {
  /** The present is in the middle of a leg, so none starts or ends within a test's timeout. */
  private static final int LEG_SECONDS = 600;

  private static final int COMMAND_COUNT = 12;

  static IntStream listSeeds() {
    // The added seeds name a placeholder in a release, and in a shift by 0.
    return IntStream.concat(
            IntStream.range(0, Integer.getInteger("skyway.amendment.seeds", 8)),
            IntStream.of(14, 46, 49, 57))
        .distinct();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void flightHoldsRouteOfModel(int seed) throws IOException {
    Scenario scenario = new Scenario(seed);
    for (int count = 0; count < COMMAND_COUNT; count++) {
      scenario.runRandomCommand();
      scenario.assertRoute();
    }
  }

  static IntStream listOtherClientSeeds() {
    return IntStream.range(0, Integer.getInteger("skyway.amendment.seeds", 12))
        .map(index -> 1000 + index);
  }

  /** The other client records no totals. */
  @ParameterizedTest
  @MethodSource("listOtherClientSeeds")
  void flightHoldsRouteOfModelAfterChangesByOtherClient(int seed) throws IOException {
    Scenario scenario = new Scenario(seed);
    if (seed % 2 == 0) {
      scenario.delayTakeOff();
    }
    for (int count = 0; count < COMMAND_COUNT; count++) {
      scenario.runRandomChange();
      scenario.assertRoute();
    }
  }

  /** The flight is in {@code cell} during interval {@code index} plus its total shift. */
  private record Leg(int partIndex, int index, long cell) {}

  private final class Scenario {
    private final int seed;
    private final Random random;
    private final String operator;

    /** The start of interval 0, which contains the present. */
    private final long originSeconds = Instant.now().getEpochSecond() / 60 * 60 - 240;

    private final List<Leg> legs = new ArrayList<>();
    private final List<PlanId> partIds = new ArrayList<>();
    private final List<String> history = new ArrayList<>();
    private final Set<Integer> shiftLengths = new HashSet<>();
    private int totalShift;
    private int cellCount;

    Scenario(int seed) {
      this.seed = seed;
      random = new Random(new Random(seed).nextLong());
      operator = "operator-" + seed;
      totalShift = random.nextInt(-1, 3);
      submitParts(List.of(), random.nextInt(2, 5));
    }

    void runRandomCommand() throws IOException {
      switch (random.nextInt(9)) {
        case 0 -> releaseRemainder();
        case 1 -> reroutePart();
        case 2 -> submitParts(List.of(readCurrentPlan(legs.getLast().partIndex())), 1);
        default -> shiftFlight();
      }
    }

    void delayTakeOff() throws IOException {
      completeCommand(createCommand(0, "--shift-s=" + 20 * LEG_SECONDS));
      totalShift += 20;
    }

    void runRandomChange() throws IOException {
      switch (random.nextInt(7)) {
        case 0, 1 -> resizePart();
        case 2, 3, 4 -> shiftWithOtherClient();
        default -> runRandomCommand();
      }
    }

    /** Adds or removes the last leg of a part, and moves the later parts so that they adjoin it. */
    private void resizePart() {
      int partIndex = chooseLeg().partIndex();
      Leg last = listLegs(partIndex).getLast();
      if (getInterval(last) < 2) {
        return;
      }
      int change = listLegs(partIndex).size() > 1 && random.nextBoolean() ? -1 : 1;
      history.add("other client resizes part %d by %d".formatted(partIndex, change));
      legs.replaceAll(leg ->
          leg.partIndex() > partIndex
              ? new Leg(leg.partIndex(), leg.index() + change, leg.cell())
              : leg);
      if (change < 0) {
        legs.remove(last);
      } else {
        legs.add(legs.indexOf(last) + 1, new Leg(partIndex, last.index() + 1, createCell()));
      }
      listPartIndexes().stream().filter(index -> index >= partIndex).forEach(this::submitLegs);
    }

    /** The other client shifts some or all parts, and the command completes or repeats that. */
    private void shiftWithOtherClient() throws IOException {
      int shift = random.nextBoolean() ? 1 : -1;
      List<Integer> order = shift > 0 ? listPartIndexes().reversed() : listPartIndexes();
      // Only the command can shift a part that has ended.
      if (getInterval(listLegs(0).getLast()) + Math.min(0, shift) < 0) {
        return;
      }
      int namedIndex = chooseLeg().partIndex();
      List<String> command = createCommand(namedIndex, "--shift-s=" + shift * LEG_SECONDS);
      List<Integer> shiftedIndexes = order.subList(0, 1 + random.nextInt(order.size()));
      history.add("  other client shifts the parts " + shiftedIndexes);
      for (int partIndex : shiftedIndexes) {
        clients.submitPlan(
            authority
                .prepareAmendments(readCurrentId(partIndex))
                .shiftFlight("survey", Duration.ofSeconds((long) shift * LEG_SECONDS)));
      }
      totalShift += shift;
      shiftLengths.add(1);
      if (shiftedIndexes.size() < order.size() || random.nextBoolean()) {
        completeCommand(command);
      }
    }

    private void submitLegs(int partIndex) {
      List<Reservation> route = createPlan(listLegs(partIndex).stream()).reservations();
      clients.submitPlan(
          Amendments.annotateTotalShift(
              authority
                  .prepareAmendments(readCurrentId(partIndex))
                  .replaceReservations("survey", route),
              null));
    }

    private List<Leg> listLegs(int partIndex) {
      return legs.stream().filter(leg -> leg.partIndex() == partIndex).toList();
    }

    private List<Integer> listPartIndexes() {
      return legs.stream().map(Leg::partIndex).distinct().toList();
    }

    void assertRoute() {
      List<Reservation> reservations =
          clients.getClient(operator).findPlansWithContent(operator, "survey").stream()
              .filter(listed -> Boolean.TRUE.equals(listed.active()))
              .map(ListedPlan::plan)
              .filter(plan -> !Amendments.isPlaceholder(plan))
              .flatMap(plan -> plan.reservations().stream())
              .toList();
      assertThat(listFutureSlots(reservations))
          .as(String.join("\n", history))
          .containsExactlyInAnyOrderElementsOf(
              listFutureSlots(legs.stream().map(this::createReservation).toList()));
    }

    private List<String> listFutureSlots(List<Reservation> reservations) {
      Window remainder =
          Window.ofSeconds(originSeconds + LEG_SECONDS - 60, Window.OPEN_END_SECONDS);
      return Amendments.clipReservations(reservations, remainder).stream()
          .flatMap(reservation ->
              LongStream.range(
                      reservation.window().getStartSeconds() / 60,
                      reservation.window().getEndSeconds() / 60)
                  .mapToObj(slot ->
                      "%x@%d".formatted(reservation.cells().getCell(0), slot - originSeconds / 60)))
          .toList();
    }

    private void submitParts(List<Plan> savedParts, int partCount) {
      List<Plan> parts = new ArrayList<>(savedParts);
      for (int count = 0; count < partCount; count++) {
        int partIndex = partIds.size() + count;
        for (int legCount = 0; legCount < 2; legCount++) {
          legs.add(
              new Leg(partIndex, legs.isEmpty() ? 0 : legs.getLast().index() + 1, createCell()));
        }
        parts.add(createPlan(legs.stream().filter(leg -> leg.partIndex() == partIndex)));
      }
      history.add("add " + partCount + " parts");
      FlightParts.linkParts(parts, authority.getAirspace()).stream()
          .skip(savedParts.size())
          .forEach(part -> partIds.add(clients.submitPlan(part).id()));
    }

    private void shiftFlight() throws IOException {
      int shift = random.nextInt(Math.max(-4, -getInterval(legs.getLast())), 4);
      int chosenIndex = chooseLeg().partIndex();
      // At a part that has ended, the flight's last shift or its undo is refused as a repetition.
      boolean isAmbiguous =
          shiftLengths.contains(Math.abs(shift))
              && legs.stream()
                  .noneMatch(leg -> leg.partIndex() == chosenIndex && getInterval(leg) >= 0);
      shiftLengths.add(Math.abs(shift));
      List<String> command =
          createCommand(
              isAmbiguous ? legs.getLast().partIndex() : chosenIndex,
              "--shift-s=" + shift * LEG_SECONDS);
      if (random.nextInt(5) == 0) {
        // A refusal of one part undoes the others.
        if (runCommand(command, createFault(ErrorCode.INVALID_REQUEST)).exitCode() != 0) {
          return;
        }
      } else {
        completeCommand(command);
      }
      totalShift += shift;
    }

    private void releaseRemainder() throws IOException {
      int endInterval =
          Math.max(Math.max(1, totalShift + 1), getInterval(legs.getLast()) - random.nextInt(3));
      completeCommand(
          createCommand(
              chooseLeg().partIndex(),
              "--release-after="
                  + Instant.ofEpochSecond(originSeconds + (long) endInterval * LEG_SECONDS)));
      legs.removeIf(leg -> getInterval(leg) >= endInterval);
    }

    /** Keeps the present leg, so that the model need not know in which slot the route changed. */
    private void reroutePart() throws IOException {
      Leg chosen = chooseLeg();
      if (getInterval(chosen) < 1) {
        return;
      }
      legs.replaceAll(
          leg -> leg.equals(chosen) ? new Leg(leg.partIndex(), leg.index(), createCell()) : leg);
      Plan route = createPlan(legs.stream().filter(leg -> leg.partIndex() == chosen.partIndex()));
      completeCommand(createCommand(chosen.partIndex(), "--route=" + cluster.writePlans(route)));
    }

    private void completeCommand(List<String> command) throws IOException {
      while (random.nextInt(3) == 0) {
        runCommand(command, createFault(ErrorCode.UNAVAILABLE));
      }
      do {
        assertThat(runCommand(command, null).exitCode()).as(String.join("\n", history)).isZero();
      } while (random.nextInt(3) == 0);
    }

    /** Refuses one of the submitted plans, each time that it is sent. */
    private Consumer<Plan> createFault(ErrorCode code) {
      AtomicInteger remainingCount = new AtomicInteger(random.nextInt(4));
      List<Plan> refusedPlans = new ArrayList<>();
      return plan -> {
        if (remainingCount.getAndDecrement() == 0 && !isSaved(plan)) {
          refusedPlans.add(plan);
        }
        if (refusedPlans.contains(plan)) {
          throw SubmissionProxy.createFailure(code);
        }
      };
    }

    private boolean isSaved(Plan plan) {
      PlanId id = authority.computePlanId(plan);
      return authority.findPlans(operator, "survey").stream()
          .anyMatch(listed -> listed.id().equals(id) && listed.status() == PlanStatus.ADMITTED);
    }

    /** A change of the session file stands for a killed command, which records no run. */
    private CommandResult runCommand(List<String> command, @Nullable Consumer<Plan> fault)
        throws IOException {
      Path directory = cluster.cluster.getPath();
      List<String> arguments = new ArrayList<>(command);
      arguments.add("--operator=" + operator);
      arguments.add("--session-file=" + directory.resolve("session-" + random.nextInt(2)));
      if (fault == null) {
        arguments.addAll(
            List.of("--cluster=" + directory, "--token=" + clients.signToken(operator)));
      }
      CommandResult result =
          fault == null
              ? CommandResult.runCommand(arguments.toArray())
              : clients.createProxy(operator, fault).runCommand(arguments.toArray(String[]::new));
      history.add("  exit code %d: %s".formatted(result.exitCode(), result.errors().strip()));
      return result;
    }

    private List<String> createCommand(int partIndex, String option) {
      history.add("at total shift %d, part %d: %s".formatted(totalShift, partIndex, option));
      return List.of("amend", readCurrentId(partIndex).toString(), option);
    }

    private PlanId readCurrentId(int partIndex) {
      PlanId id = partIds.get(partIndex);
      return Objects.requireNonNullElse(authority.readPlan(id).current(), id);
    }

    private Plan readCurrentPlan(int partIndex) {
      return authority.readPlan(readCurrentId(partIndex)).plan();
    }

    private Leg chooseLeg() {
      return legs.get(random.nextInt(legs.size()));
    }

    private int getInterval(Leg leg) {
      return leg.index() + totalShift;
    }

    private long createCell() {
      return Cells.H3.latLngToCell(20 + seed / 50.0, -100 + cellCount++ / 100.0, 9);
    }

    private Reservation createReservation(Leg leg) {
      long startSeconds = originSeconds + (long) getInterval(leg) * LEG_SECONDS;
      return new Reservation(
          CellSet.of(leg.cell()), 1, Window.ofSeconds(startSeconds, startSeconds + LEG_SECONDS));
    }

    private Plan createPlan(Stream<Leg> route) {
      return new Plan(
          operator,
          "survey",
          1,
          Noise.UNSTATED,
          false,
          route.map(this::createReservation).toList(),
          List.of(),
          List.of());
    }
  }
}

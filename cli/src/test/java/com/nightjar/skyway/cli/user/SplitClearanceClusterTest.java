package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.ClearanceAnswer;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.FlightParts;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SplitClearanceClusterTest extends AbstractSplitFlightTest {
  @Test
  void clearanceCoversLaterParts() throws IOException {
    List<Plan> parts = createParts(33, 1800, 2, false);
    PlanId firstId = authority.computePlanId(parts.getFirst());
    assertThat(refusePart(parts, 1, ErrorCode.UNAVAILABLE).exitCode())
        .isEqualTo(Output.EXIT_UNDECIDED);
    assertThat(authority.confirmClearance(firstId).denial())
        .isEqualTo(ClearanceAnswer.Denial.NOT_ADMITTED);
    assertThat(runSubmit(parts).exitCode()).isZero();
    PlanId lastId = delayFlight(authority.computePlanId(parts.getLast()));
    assertThat(authority.confirmClearance(firstId).cleared()).isTrue();

    assertThat(
            cluster
                .runAs("authority", "close-area", "--at=33,-100", "--start=+70m", "--end=+3h")
                .exitCode())
        .isZero();
    assertThat(authority.confirmClearance(firstId).closed()).isNotEmpty();

    clients.cancelPlan(lastId);
    assertThat(authority.confirmClearance(delayFlight(firstId)).denial())
        .isEqualTo(ClearanceAnswer.Denial.REPLACED);
  }

  @Test
  void flightThatItsOperatorShortenedIsCleared() throws IOException {
    List<Plan> parts = createParts(34, 1800, 2, false);
    assertThat(runSubmit(parts).exitCode()).isZero();
    List<PlanId> ids = clients.listActiveIds(parts.getFirst());

    assertThat(
            cluster
                .runAs(parts.getFirst().operator(), "cancel", ids.getLast().toString())
                .exitCode())
        .isZero();

    assertThat(authority.confirmClearance(ids.getFirst()).cleared()).isTrue();
  }

  @Test
  void clearanceFindsPartsOfEditedPlan() {
    List<Plan> parts =
        FlightParts.linkParts(createParts(45, 1800, 2, false), authority.getAirspace());
    PlanId earlier = clients.submitPlan(createParts(45, 600, 1, false).getFirst()).id();
    Plan first = parts.getFirst();

    PlanId id =
        clients
            .submitPlan(first.withEffects(first.reservations(), List.of(), List.of(earlier)))
            .id();
    assertThat(authority.confirmClearance(id).denial())
        .isEqualTo(ClearanceAnswer.Denial.NOT_ADMITTED);

    clients.submitPlan(parts.getLast());

    assertThat(authority.confirmClearance(id).cleared()).isTrue();
  }

  @Test
  void partIsNotClearedWithoutFirstPartThatHasNotEnded() {
    Plan last =
        FlightParts.linkParts(createParts(57, -60, 2, false), authority.getAirspace()).getLast();
    clients.submitPlan(last);

    assertThat(findDenial(last)).isEqualTo(ClearanceAnswer.Denial.NOT_ADMITTED);
  }

  @Test
  void clearanceCoversPartsOfExtension() throws IOException {
    List<Plan> parts = createParts(47, 1800, 3, false);
    assertThat(runSubmit(parts.subList(0, 2)).exitCode()).isZero();
    assertThat(runSubmit(parts).exitCode()).isZero();
    assertThat(findDenial(parts.getFirst())).isNull();

    freezeLastSlot(parts.getLast());

    assertThat(findDenial(parts.getFirst())).isEqualTo(ClearanceAnswer.Denial.CLOSED);
  }

  @Test
  void clearanceCoversPartsOfReroute() throws IOException {
    List<Plan> oldParts = createParts(48, 1800, 2, false);
    assertThat(runSubmit(oldParts).exitCode()).isZero();
    List<Plan> parts =
        new ArrayList<>(
            FlightParts.linkParts(createParts(48, 2400, 3, false), authority.getAirspace()));
    for (int index = 0; index < oldParts.size(); index++) {
      Plan part = parts.get(index);
      parts.set(
          index,
          part.withEffects(
              part.reservations(),
              List.of(),
              List.of(authority.computePlanId(oldParts.get(index)))));
    }
    assertThat(runSubmit(parts).exitCode()).isZero();
    assertThat(parts).allMatch(part -> findDenial(part) == null);

    freezeLastSlot(parts.get(1));

    assertThat(parts).allMatch(part -> findDenial(part) == ClearanceAnswer.Denial.CLOSED);
  }

  @ParameterizedTest
  @CsvSource({"70, 0, false", "71, 0, true", "72, 300, false"})
  void lastUnlinkedPartIsNotClearedAfterWithdrawalOfOthers(
      int latitude, int otherFlightCount, boolean isAmended) {
    SkywayClient client = clients.getClient("operator-" + latitude);
    for (int index = 0; index < otherFlightCount; index++) {
      client.submitPlan(
          shortenPart(createParts(latitude, 86_400 + 300L * index, 1, false).getFirst()));
    }
    List<PlanId> ids =
        createUnlinkedParts(latitude, 1800).stream()
            .map(part -> client.submitPlan(part).id())
            .toList();
    PlanId lastId = isAmended ? delayFlight(ids.getLast()) : ids.getLast();
    PlanId laterId =
        client.submitPlan(shortenPart(createParts(latitude, 7200, 1, false).getFirst())).id();

    ids.subList(0, 2).forEach(clients::cancelPlan);

    assertThat(authority.confirmClearance(lastId).denial())
        .isEqualTo(ClearanceAnswer.Denial.REPLACED);
    assertThat(authority.confirmClearance(laterId).cleared()).isTrue();
  }

  @Test
  void excludedFullPlanIsNoPartOfNextFlight() {
    List<Plan> plans = createParts(73, 1800, 2, false);
    clients.submitPlan(createObstacle(plans.getFirst(), false));
    assertThat(clients.submitPlan(plans.getFirst()).conflict()).isNotNull();
    Plan flight = shortenPart(plans.getLast());

    clients.submitPlan(flight);

    assertThat(findDenial(flight)).isNull();
  }

  @Test
  void clearanceCoversUnlinkedPartsAndNoOtherFlightWithTheirReference() {
    List<Plan> parts = createUnlinkedParts(49, 1800);
    List<Plan> laterFlight = createUnlinkedParts(49, 86_400);
    Stream.concat(parts.stream(), laterFlight.stream()).forEach(clients::submitPlan);
    assertThat(parts).allMatch(part -> findDenial(part) == null);

    freezeLastSlot(parts.get(1));

    assertThat(parts).allMatch(part -> findDenial(part) == ClearanceAnswer.Denial.CLOSED);
    assertThat(laterFlight).allMatch(part -> findDenial(part) == null);
    clients.cancelPlan(authority.computePlanId(laterFlight.getLast()));
    assertThat(findDenial(laterFlight.getFirst())).isEqualTo(ClearanceAnswer.Denial.REPLACED);
  }

  @Test
  void unlinkedFlightWithExcludedPartIsNotCleared() {
    List<Plan> parts = createUnlinkedParts(50, 1800);
    clients.submitPlan(createObstacle(parts.getLast(), false));
    parts.forEach(clients.getClient(parts.getFirst().operator())::submitPlan);

    assertThat(findDenial(parts.getFirst())).isEqualTo(ClearanceAnswer.Denial.NOT_ADMITTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sharedPartIsClearedOnceAnotherRouteIsWhole(boolean isWithdrawn) throws IOException {
    List<Plan> parts = createParts(isWithdrawn ? 51 : 52, 1800, 2, false);
    if (isWithdrawn) {
      runSubmit(parts);
      clients.cancelPlan(authority.computePlanId(parts.getLast()));
    } else {
      refusePart(parts, 1, ErrorCode.UNAVAILABLE);
    }
    assertThat(findDenial(parts.getFirst())).isNotNull();

    assertThat(runSubmit(List.of(parts.getFirst(), shortenPart(parts.getLast()))).exitCode())
        .isZero();

    assertThat(findDenial(parts.getFirst())).isNull();
  }

  @Test
  void clearanceOfAmendmentWithoutLinksCoversOtherParts() throws IOException {
    List<Plan> parts = createParts(53, 1800, 2, false);
    assertThat(runSubmit(parts).exitCode()).isZero();
    Plan first = parts.getFirst();
    Plan amendment =
        first.withEffects(
            shortenPart(first).reservations(), List.of(), List.of(authority.computePlanId(first)));
    clients.submitPlan(amendment);

    freezeLastSlot(parts.getLast());

    assertThat(findDenial(amendment)).isEqualTo(ClearanceAnswer.Denial.CLOSED);
  }

  @Test
  void batchOfPartsKeepsLinksOfWholeFlight() throws IOException {
    List<Plan> parts =
        FlightParts.linkParts(createParts(58, 1800, 3, false), authority.getAirspace());

    assertThat(runSubmit(parts.subList(0, 2)).exitCode()).isZero();

    assertThat(findDenial(parts.getFirst())).isEqualTo(ClearanceAnswer.Denial.NOT_ADMITTED);
  }

  @Test
  void sharedPartIsNotClearedOnceIncompleteExtensionReplacesItsRoute() throws IOException {
    List<Plan> parts = createParts(59, 1800, 3, false);
    Plan shortPart = shortenPart(parts.get(1));
    assertThat(runSubmit(List.of(parts.getFirst(), shortPart)).exitCode()).isZero();
    Plan second = FlightParts.linkParts(parts, authority.getAirspace()).get(1);

    clients.submitPlan(
        second.withEffects(
            second.reservations(), List.of(), List.of(authority.computePlanId(shortPart))));

    assertThat(findDenial(parts.getFirst())).isEqualTo(ClearanceAnswer.Denial.NOT_ADMITTED);
  }
}

package com.nightjar.skyway.model;

import static com.nightjar.skyway.model.TestPlans.AIRSPACE;
import static com.nightjar.skyway.model.TestPlans.CELLS;
import static com.nightjar.skyway.model.TestPlans.createCancellation;
import static com.nightjar.skyway.model.TestPlans.createChoice;
import static com.nightjar.skyway.model.TestPlans.createConstraintPlan;
import static com.nightjar.skyway.model.TestPlans.createFlight;
import static com.nightjar.skyway.model.TestPlans.createWindow;
import static com.nightjar.skyway.model.TestPlans.getCells;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.DayOfWeek;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PlanCodecTest {
  @Property(tries = 200)
  void decodesWhatItEncodes(@ForAll long seed) {
    RandomPlans generator = new RandomPlans(seed, AIRSPACE, CELLS.size(), 30, 2);
    for (int index = 0; index < 10; index++) {
      Plan plan = generator.createPlan();
      PlanValidator.validatePlan(plan, AIRSPACE);
      EncodedPlan encoded = PlanCodec.encodeSavedPlan(plan, AIRSPACE);
      Plan decoded = encoded.decodePlan();
      assertThat(listFields(decoded)).isEqualTo(listFields(plan));
      assertThat(PlanCodec.encodeSavedPlan(decoded, AIRSPACE).content())
          .isEqualTo(encoded.content());
      assertThat(PlanCodec.decodeHeader(encoded.content()).replaces())
          .isEqualTo(decoded.replaces());
      assertThat(PlanId.parseId(encoded.id().toString())).isEqualTo(encoded.id());
    }
  }

  @Property(tries = 200)
  void idIgnoresListOrderAndRepetition(@ForAll long seed) {
    RandomPlans generator = new RandomPlans(seed, AIRSPACE, CELLS.size(), 30, 2);
    Random random = new Random(seed);
    for (int index = 0; index < 10; index++) {
      Plan plan = generator.createPlan();
      Plan shuffled =
          plan.withEffects(
              repeatShuffled(plan.reservations(), random),
              repeatShuffled(plan.constraints(), random),
              repeatShuffled(plan.replaces(), random));
      assertThat(getId(shuffled)).isEqualTo(getId(plan));
    }
  }

  @Property(tries = 200)
  void annotationsAreStoredButChangeNoId(@ForAll long seed) {
    Plan plan = new RandomPlans(seed, AIRSPACE, CELLS.size(), 30, 2).createPlan();
    PlanAnnotations annotations =
        PlanAnnotations.NONE
            .withFlightStart(seed)
            .withFlightParts(List.of(new PlanId(1, 2, 3)))
            .withRetryShift(-60)
            .withTotalShift(seed % 2 == 0 ? null : seed)
            .withPreemptionTargets(List.of(getId(plan)));
    EncodedPlan plain = PlanCodec.encodePlan(plan, AIRSPACE);
    EncodedPlan annotated = PlanCodec.encodePlan(plan.withAnnotations(annotations), AIRSPACE);

    assertThat(annotated.decodePlan()).isEqualTo(plain.decodePlan().withAnnotations(annotations));
    assertThat(annotated.id()).isEqualTo(plain.id());
    assertThat(PlanCodec.findAliasId(annotated, AIRSPACE))
        .isEqualTo(PlanCodec.findAliasId(plain, AIRSPACE));
    assertThat(PlanIdentity.listIds(annotated, AIRSPACE))
        .isEqualTo(PlanIdentity.listIds(plain, AIRSPACE));
  }

  @Test
  void idIgnoresOrderOfCellsAndCorridors() {
    assertThat(getCells(2, 0, 1, 2)).isEqualTo(getCells(0, 1, 2));
    assertThat(getId(createConstraintPlan("c", createChoice(true, 1, "n1", "n0"))))
        .isEqualTo(getId(createConstraintPlan("c", createChoice(true, 1, "n0", "n1"))));
  }

  @Test
  void idDependsOnEveryField() {
    Window window = createWindow(0, 1);
    Window later = new Window(window.startNanos() + 1, window.endNanos());
    List<Reservation> reservations = List.of(new Reservation(getCells(0), 1, window));
    List<Plan> plans =
        new ArrayList<>(
            List.of(
                createFlight("a", 0, 1, 0),
                createFlight("b", 0, 1, 0),
                createFlight("a", 1, 1, 0),
                createFlight("a", 0, 2, 0),
                createFlight("a", 0, 1, Noise.SILENT),
                new Plan("acm", "ea", 1, 0, false, reservations, List.of(), List.of()),
                new Plan("acme", "a", 1, 0, true, reservations, List.of(), List.of()),
                createCancellation("a", new PlanId(0, 0, 1)),
                createCancellation("a", new PlanId(0, 0, 2))));
    Stream.of(new Reservation(getCells(0), 2, window), new Reservation(getCells(0), 1, later))
        .map(other -> new Plan("acme", "a", 1, 0, false, List.of(other), List.of(), List.of()))
        .forEach(plans::add);
    Stream.of(
            new Constraint.CapacityCap(window, getCells(0), 1, 1),
            new Constraint.CapacityCap(window, getCells(0), 1, 2),
            new Constraint.CapacityCap(window, getCells(0), 2, 1),
            new Constraint.NoiseCap(window, getCells(0), 1),
            new Constraint.NoiseCap(window, getCells(0), 2),
            new Constraint.Freeze(window, getCells(0)),
            new Constraint.Freeze(later, getCells(0)),
            new Constraint.Freeze(window, getCells(0)).withPermits(new Permits(List.of(), true)),
            new Constraint.Freeze(window, getCells(0))
                .withPermits(new Permits(List.of("a"), false)),
            createChoice(true, 1, "n0", "n1"),
            createChoice(true, 2, "n0", "n1"),
            createChoice(false, 1, "n0", "n1"))
        .forEach(constraint -> plans.add(createConstraintPlan("a", constraint)));
    assertThat(plans.stream().map(PlanCodecTest::getId)).doesNotHaveDuplicates();
  }

  @Test
  void fieldsOfClusterVersion5NeedItsFinalization() {
    Constraint.Freeze freeze = new Constraint.Freeze(createWindow(0, 1), getCells(0));
    Plan flight = createFlight("a", 0, 2, 60);
    Map<String, Plan> planByField =
        Map.of(
            "exempt_operators",
                createConstraintPlan(
                    "a", freeze.withPermits(new Permits(List.of("b", "a", "b"), false))),
            "binds_emergencies",
                createConstraintPlan("a", freeze.withPermits(new Permits(List.of(), true))),
            "aircraft_id",
                flight.withOptions(Plan.Options.DEFAULT.withAircraft(new Aircraft("N1", ""))),
            "contact",
                flight.withOptions(Plan.Options.DEFAULT.withAircraft(new Aircraft("", "desk"))));

    planByField.forEach((field, plan) -> {
      assertThatThrownBy(() -> PlanCodec.encodePlan(plan, AIRSPACE, ClusterVersion.V4))
          .hasMessageStartingWith(field + " needs cluster version 5");
      assertThat(PlanCodec.encodePlan(plan, AIRSPACE, ClusterVersion.V5).decodePlan())
          .isEqualTo(plan);
    });
    assertThat(PlanCodec.encodePlan(flight, AIRSPACE, ClusterVersion.V5).content())
        .isEqualTo(PlanCodec.encodePlan(flight, AIRSPACE, ClusterVersion.V4).content());
  }

  /** Ids are permanent: a change of these values breaks every stored history. */
  @Test
  void idsKeepPinnedValues() {
    PlanId flight = getId(createFlight("order-1842", 0, 2, 60));
    Plan constraints =
        createConstraintPlan(
            "event",
            new Constraint.CapacityCap(createWindow(0, 9), getCells(0, 5), 3, 2),
            new Constraint.NoiseCap(new Window(1, 1_500_000_000), getCells(7), 61),
            new Constraint.Freeze(createWindow(2, 3), getCells(18)),
            createChoice(true, 1, "n0", "n1"));
    assertThat(
            Stream.of(flight, getId(constraints), getId(createCancellation("cancel", flight)))
                .map(PlanId::toString))
        .containsExactly(
            "ba1455fc4c4d972289688a88bcfc2abe733b5cf3b84156a1",
            "a854f7c6904d972222578a3b8aa60b73e3bbc08199c77128",
            "81abac06584d972297fa0b1b7318f8d878ce0aba72b952fa");
  }

  @Test
  void idIgnoresStatingDefaultNoiseButContentKeepsIt() {
    EncodedPlan stated = PlanCodec.encodePlan(createFlight("a", 0, 1, 70), AIRSPACE);

    assertThat(stated.id())
        .isEqualTo(getId(createFlight("a", 0, 1, Noise.UNSTATED)))
        .isNotEqualTo(getId(createFlight("a", 0, 1, 71)));
    assertThat(stated.decodePlan().noiseDb()).isEqualTo(70);
    assertThat(PlanCodec.matchesId(createFlight("a", 0, 1, 69), stated.id(), AIRSPACE)).isFalse();
  }

  @Test
  void aliasOfStatedDefaultNoiseIsItsIdOfVersion1() {
    Plan flight = createFlight("order-1842", 0, 2, 70);
    PlanId savedId = PlanId.parseId("ba1455fc4c4d9722f25454de009a02e458358fb7e948bc9d");

    assertThat(PlanCodec.findAliasId(PlanCodec.encodePlan(flight, AIRSPACE), AIRSPACE))
        .isEqualTo(savedId);
    assertThat(PlanCodec.matchesId(flight, savedId, AIRSPACE)).isTrue();
  }

  @Test
  void newPlanGetsCurrentRulesAndKeepsItsId() {
    Plan saved =
        createFlight("a", 0, 1, Noise.UNSTATED)
            .withOptions(new Plan.Options(RuleVersion.V1, null, null, false));

    EncodedPlan resent = PlanCodec.encodePlan(saved, AIRSPACE);

    assertThat(resent.id()).isEqualTo(PlanCodec.encodeSavedPlan(saved, AIRSPACE).id());
    assertThat(resent.decodePlan().options().ruleVersion()).isEqualTo(RuleVersion.V2);
  }

  @Test
  void idIgnoresTimeZoneDatabaseButContentKeepsIt() {
    WeeklySchedule local =
        WeeklySchedule.of(
            "Europe/Paris", List.of(new WeeklySchedule.Period(DayOfWeek.MONDAY, 0, 60)));
    WeeklySchedule foreign =
        new WeeklySchedule(local.timeZone(), local.periods(), UtcOffsets.loadOffsets("+01:00"));
    Plan plan =
        createConstraintPlan(
            "c",
            new Constraint.NoiseCap(
                new Constraint.Terms(createWindow(0, 1), foreign, ""), getCells(0), 40));

    EncodedPlan saved = PlanCodec.encodeSavedPlan(plan, AIRSPACE);
    EncodedPlan resent = PlanCodec.encodePlan(plan, AIRSPACE);

    assertThat(resent.id()).isEqualTo(saved.id());
    assertThat(
            Stream.of(saved, resent)
                .map(encoded -> encoded.decodePlan().constraints().getFirst().terms().schedule()))
        .containsExactly(foreign, local);
  }

  @Test
  void idIgnoresStatingAllLayersOfFreeze() {
    Constraint.Freeze freeze = new Constraint.Freeze(createWindow(0, 1), getCells(0));

    assertThat(
            getId(
                createConstraintPlan(
                    "c", new Constraint.Freeze(freeze.terms(), freeze.cells(), 3))))
        .isEqualTo(getId(createConstraintPlan("c", freeze)));
  }

  @Test
  void idEncodesHomeZoneAndReference() {
    PlanId flight = getId(createFlight("a", 0, 1, 60));
    assertThat(flight.getHomeZone()).isEqualTo(Zones.getCellZone(CELLS.getFirst()));
    assertThat(flight.prefix() & PlanId.REFERENCE_MASK)
        .isEqualTo(PlanCodec.hashReference("acme", "a"));
    assertThat(getId(createCancellation("b", flight)).getHomeZone())
        .isEqualTo(flight.getHomeZone());
    assertThat(getId(createConstraintPlan("c", createChoice(true, 1, "s0"))).getHomeZone())
        .isEqualTo(Zones.getNetworkZone(1));
  }

  @Test
  void rejectsTruncatedContentAndUnknownVersion() {
    byte[] content = PlanCodec.encodePlan(createFlight("a", 0, 1, 60), AIRSPACE).content();
    for (int length = 0; length < content.length; length++) {
      byte[] prefix = Arrays.copyOf(content, length);
      assertThatThrownBy(() -> PlanCodec.decodePlan(prefix))
          .isInstanceOf(MalformedDataException.class);
    }
    content[0] = 3;
    assertThatThrownBy(() -> PlanCodec.decodePlan(content)).hasMessageContaining("version is 3");
  }

  @Test
  void reportsMalformedIdAsNotFound() {
    for (String text : List.of("", "abc", "g".repeat(48), "0".repeat(49))) {
      assertThatThrownBy(() -> PlanId.parseId(text))
          .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_FOUND);
    }
  }

  private static PlanId getId(Plan plan) {
    return PlanCodec.encodePlan(plan, AIRSPACE).id();
  }

  private static List<Object> listFields(Plan plan) {
    return List.of(
        plan.operator(),
        plan.reference(),
        plan.units(),
        plan.noiseDb(),
        plan.isEmergency(),
        plan.options(),
        Set.copyOf(plan.reservations()),
        Set.copyOf(plan.constraints()),
        Set.copyOf(plan.replaces()));
  }

  private static <T> List<T> repeatShuffled(List<T> values, Random random) {
    List<T> result = new ArrayList<>(values);
    result.addAll(values);
    Collections.shuffle(result, random);
    return result;
  }
}

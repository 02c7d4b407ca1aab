package com.nightjar.skyway.engine;

import static com.nightjar.skyway.engine.ScriptedShard.CELL;
import static com.nightjar.skyway.engine.ScriptedShard.CORRIDOR_CELL;
import static com.nightjar.skyway.engine.ScriptedShard.WINDOW;
import static com.nightjar.skyway.engine.ScriptedShard.createClause;
import static com.nightjar.skyway.engine.ScriptedShard.createConstraints;
import static com.nightjar.skyway.engine.ScriptedShard.createFlight;
import static com.nightjar.skyway.engine.ScriptedShard.getPosition;
import static com.nightjar.skyway.engine.ScriptedShard.listIds;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.engine.certificate.ClassCertificates;
import com.nightjar.skyway.engine.certificate.Commutativity;
import com.nightjar.skyway.engine.certificate.EffectClass;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.solver.SerialRule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sets of plans that fail only all together, and what the class certificates do to them. */
class HyperedgeTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6, 7, 8})
  void findsCapacityHyperedge(int size) {
    checkHyperedge(size - 1, Rule.CAPACITY, createFlights(size));
  }

  @ParameterizedTest
  @CsvSource({"3, 60, 62", "4, 60, 64", "5, 60, 66", "6, 61, 67", "7, 60, 67", "8, 60, 68"})
  void findsNoiseHyperedge(int size, int loudestDb, int limitDb) {
    List<Plan> plans = createFlights(size - 2);
    List<Reservation> reservations = plans.getFirst().reservations();
    plans.add(new Plan("acme", "loudest", 1, loudestDb, false, reservations, List.of(), List.of()));
    plans.add(createConstraints("cap", new Constraint.NoiseCap(WINDOW, CellSet.of(CELL), limitDb)));
    checkHyperedge(100, Rule.NOISE, plans);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6, 7, 8})
  void findsCorridorHyperedge(int size) {
    List<Plan> plans = new ArrayList<>();
    plans.add(createFlight("flight", 1, CORRIDOR_CELL));
    plans.add(createConstraints("closure", createClause(true, 1, 0, size - 1)));
    for (int index = 1; index < size - 1; index++) {
      plans.add(createConstraints("access", createClause(false, 1, index, index + 1)));
    }
    checkHyperedge(100, Rule.CORRIDOR, plans);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void findsCorridorCoreAfterEitherOutcomeOfLastReserver(boolean isCommitted) {
    ScriptedShard shard = new ScriptedShard(4);
    Attempt first = shard.submitPlan(1, createFlight("first", 1, CORRIDOR_CELL));
    Attempt last = shard.addPlan(2, createFlight("last", 1, CORRIDOR_CELL));
    Attempt access = shard.addPlan(3, createConstraints("access", createClause(false, 1, 1, 2)));
    Attempt closure =
        shard.submitPlan(4, createConstraints("closure", createClause(true, 1, 0, 2)));
    shard.commitAttempt(access);
    assertThat(shard.findStatus(closure)).isNull();

    if (isCommitted) {
      shard.commitAttempt(last);
    } else {
      shard.voidAttempt(last);
    }

    assertThat(shard.getConflict(closure).core())
        .isEqualTo(ScriptedShard.listIds(isCommitted ? last : first, access));
  }

  @Test
  void certifiesBesideUndecidedPlanOnlyWithCertificate() {
    List<Status> statuses = new ArrayList<>();
    for (Commutativity commutativity : List.of(Commutativity.UNDER_GUARD, Commutativity.NEVER)) {
      ScriptedShard shard = new ScriptedShard(4, replaceReserveCertificates(commutativity));
      shard.addPlan(1, createFlight("open", 1, CELL));
      statuses.add(shard.findStatus(shard.submitPlan(2, createFlight("flight", 1, CELL))));
    }
    assertThat(statuses).containsExactly(Status.ADMITTED, null);
  }

  @Test
  void overloadsCellWithCertificatesAgainstDecidedStateOnly() {
    ScriptedShard shard = new ScriptedShard(2, replaceReserveCertificates(Commutativity.ALWAYS));
    assertThat(decideConcurrently(shard, createFlights(3)))
        .extracting(shard::findStatus)
        .containsOnly(Status.ADMITTED);
  }

  private static ClassCertificates replaceReserveCertificates(Commutativity commutativity) {
    List<ClassCertificates.Entry> entries =
        new ArrayList<>(ClassCertificates.STANDARD.listEntries());
    for (EffectClass other : List.of(EffectClass.RESERVE, EffectClass.CAPACITY_CAP)) {
      entries.add(new ClassCertificates.Entry(EffectClass.RESERVE, other, commutativity, "test"));
    }
    return new ClassCertificates(entries);
  }

  private static List<Plan> createFlights(int count) {
    return new ArrayList<>(
        IntStream.range(0, count).mapToObj(index -> createFlight("f" + index, 1, CELL)).toList());
  }

  /** In each rotation, all plans are in flight together and the highest is excluded by the rest. */
  private static void checkHyperedge(int capacity, Rule rule, List<Plan> plans) {
    for (int rotation = 0; rotation < plans.size(); rotation++) {
      Collections.rotate(plans, 1);
      ScriptedShard shard = new ScriptedShard(capacity);
      List<Attempt> attempts = decideConcurrently(shard, plans);
      Conflict conflict = shard.getConflict(attempts.removeLast());

      assertThat(attempts).extracting(shard::findStatus).containsOnly(Status.ADMITTED);
      assertThat(conflict.rule()).isEqualTo(rule);
      assertThat(conflict.core()).isEqualTo(listIds(attempts.toArray(Attempt[]::new)));
      assertThat(isAdmittedPairwise(shard.config.airspace(), plans)).isTrue();
    }
  }

  private static List<Attempt> decideConcurrently(ScriptedShard shard, List<Plan> plans) {
    List<Attempt> attempts = new ArrayList<>();
    for (int index = plans.size() - 1; index >= 0; index--) {
      attempts.addFirst(shard.addPlan(index, plans.get(index)));
    }
    shard.closeThrough(plans.size());
    attempts.reversed().forEach(shard::commitAttempt);
    return attempts;
  }

  /** The control: a checker that tests each plan against one other at a time. */
  private static boolean isAdmittedPairwise(Airspace airspace, List<Plan> plans) {
    for (int first = 0; first < plans.size(); first++) {
      SerialRule serialRule = new SerialRule(airspace);
      serialRule.applyPlan(PlanCodec.encodePlan(plans.get(first), airspace), getPosition(0));
      for (Plan second : plans.subList(first + 1, plans.size())) {
        if (serialRule.checkPlan(second).status() != Status.ADMITTED) {
          return false;
        }
      }
    }
    return true;
  }
}

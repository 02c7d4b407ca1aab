package com.nightjar.skyway.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.RuleVersion;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A resent plan finds its verdict although the default noise level has changed its id. */
final class NoiseAliasTest {
  private static final Plan.Options VERSION_1 = new Plan.Options(RuleVersion.V1, null, null, false);

  private final ScriptedShard shard = new ScriptedShard(4);

  @ParameterizedTest
  @ValueSource(longs = {1, 180})
  void findsEachSpellingOfVersion1(long ageMinutes) {
    Attempt silent = shard.submitPlan(1, createFlight(Noise.UNSTATED).withOptions(VERSION_1));
    Attempt stated = shard.submitPlan(2, createFlight(70).withOptions(VERSION_1));
    shard.closeThrough(ageMinutes * ScriptedShard.MINUTE_MICROS);

    assertThat(findResentPlan(Noise.UNSTATED).position()).isEqualTo(silent.getPosition());
    assertThat(findResentPlan(70).position()).isEqualTo(stated.getPosition());
    assertThat(findResentPlan(71)).isNull();
  }

  @Test
  void findsStatedDefaultOfVersion1WhenResentWithoutIt() {
    Attempt stated = shard.submitPlan(1, createFlight(70).withOptions(VERSION_1));

    assertThat(findResentPlan(Noise.UNSTATED).position()).isEqualTo(stated.getPosition());
  }

  @Test
  void silentPlanOfVersion1IsNotThePlanThatStatesTheDefault() {
    EncodedPlan silent =
        PlanCodec.encodeSavedPlan(
            createFlight(Noise.UNSTATED).withOptions(VERSION_1), shard.config.airspace());
    Attempt attempt =
        shard.engine.addAttempt(
            ScriptedShard.getPosition(1), silent, new int[] {silent.id().getHomeZone()}, false);
    assertThat(shard.engine.hasUndecidedAlias(encodeFlight(70))).isTrue();

    shard.commitAttempt(attempt);
    shard.closeThrough(1);

    assertThat(findResentPlan(70)).isNull();
    assertThat(findResentPlan(Noise.UNSTATED).getId()).isEqualTo(silent.id());
  }

  @Test
  void findsPlanThatStatedEarlierDefault() {
    Airspace earlier =
        new Airspace(new AirspaceConfig(9, 4, 30, 60, 4, 75, 24, List.of(), List.of()));
    assertThat(earlier.getConfig().defaultNoiseDb()).isEqualTo(75);
    EncodedPlan plan = PlanCodec.encodePlan(createFlight(75), earlier);
    Attempt attempt =
        shard.engine.addAttempt(
            ScriptedShard.getPosition(1), plan, new int[] {plan.id().getHomeZone()}, false);
    assertThat(shard.engine.hasUndecidedAlias(encodeFlight(75))).isTrue();

    shard.commitAttempt(attempt);
    shard.closeThrough(1);

    assertThat(shard.engine.hasUndecidedAlias(encodeFlight(75))).isFalse();
    assertThat(findResentPlan(75).getId()).isEqualTo(plan.id());
    assertThat(findResentPlan(74)).isNull();
  }

  private DecidedPlan findResentPlan(int noiseDb) {
    return shard.engine.findDecidedPlan(encodeFlight(noiseDb));
  }

  private EncodedPlan encodeFlight(int noiseDb) {
    return PlanCodec.encodePlan(createFlight(noiseDb), shard.config.airspace());
  }

  private static Plan createFlight(int noiseDb) {
    List<Reservation> reservations =
        ScriptedShard.createFlight("a", 1, ScriptedShard.CELL).reservations();
    return new Plan("acme", "a", 1, noiseDb, false, reservations, List.of(), List.of());
  }
}

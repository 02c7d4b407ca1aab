package com.nightjar.skyway.analysis.explanation;

import static com.nightjar.skyway.model.TestPlans.AIRSPACE;
import static com.nightjar.skyway.model.TestPlans.createCancellation;
import static com.nightjar.skyway.model.TestPlans.createChoice;
import static com.nightjar.skyway.model.TestPlans.createConstraintPlan;
import static com.nightjar.skyway.model.TestPlans.createFlight;
import static com.nightjar.skyway.model.TestPlans.createWindow;
import static com.nightjar.skyway.model.TestPlans.getCells;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.model.AirspaceRules;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.RandomPlans;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.solver.TestHistory;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ExplainerTest {
  private final TestHistory history = new TestHistory(AIRSPACE);

  @Test
  void givesNoiseFiguresAndHyperedge() {
    PlanId cap =
        addPlan(
            createConstraintPlan(
                "c", new Constraint.NoiseCap(createWindow(0, 1), getCells(0), 61)));
    PlanId first = addPlan(createFlight("secret-1", 0, 1, 57));
    PlanId second = addPlan(createFlight("secret-2", 0, 1, 57));
    Explanation explanation = explainNext(createFlight("p", 0, 1, 57));
    assertThat(explanation.summary())
        .endsWith("at 2027-01-06T18:15:00Z, 3 flights make 61.8 dB, the cap is 61.");
    assertThat(explanation.members()).containsExactly(cap, first, second, explanation.id());
    JsonNode json = ExplanationJson.createJson(explanation);
    assertThat(json.at("/relation").asText()).isEqualTo("hyperedge");
    assertThat(json.at("/figures/limit_source").asText()).isEqualTo(cap.toString());
    assertThat(json.toString()).doesNotContain("secret", "city");
  }

  @Test
  void givesCapacityFigures() {
    assertThat(explainNext(createFlight("alone", 0, 5, 50)).formatText())
        .contains("1 flight needs 5 units, the capacity is 4", "fails by itself");
    addPlan(createFlight("a", 0, 3, 50));
    Constraint cap = new Constraint.CapacityCap(createWindow(0, 1), getCells(0), 1, 2);
    assertThat(explainNext(createConstraintPlan("c", cap)).formatText())
        .contains("1 flight needs 3 units, the cap is 2", "set by this plan");
  }

  @Test
  void explainsExclusionWithLostCoreMember() {
    PlanId lost = addPlan(createFlight("lost", 0, 4, 50));
    DecidedPlan excluded = history.addPlan(createFlight("p", 0, 1, 50));

    Explanation explanation = Explainer.explainPlan(excluded, Map.of(), AIRSPACE);

    assertThat(explanation.formatText())
        .contains("the load exceeded the limit", "forced recovery")
        .doesNotContain(lost.toString());
    assertThat(explanation.members()).containsExactly(PlanId.REDACTED, excluded.getId());
    assertThat(explanation.figures()).isNull();
  }

  @Test
  void namesOrderDependentPairs() {
    PlanId freeze =
        addPlan(createConstraintPlan("f", new Constraint.Freeze(createWindow(0, 1), getCells(0))));
    Explanation frozen = explainNext(createFlight("p", 0, 1, 50));
    assertThat(frozen.members()).containsExactly(freeze, frozen.id());
    PlanId first = addPlan(createCancellation("first", freeze));
    Explanation second = explainNext(createCancellation("second", freeze));
    assertThat(second.members()).containsExactly(first, second.id());
    assertThat(List.of(frozen.relation(), second.relation()))
        .containsOnly(Explanation.Relation.ORDER_DEPENDENT_PAIR);
    assertThat(explainNext(createCancellation("c", frozen.id())).summary())
        .endsWith("was excluded.");
  }

  @Test
  void namesCorridors() {
    addPlan(createConstraintPlan("c", createChoice(true, 1, "n2", "n3")));
    addPlan(createFlight("a", 3, 1, 50));
    assertThat(explainNext(createFlight("p", 4, 1, 50)).formatText())
        .contains("network north", "3 plans together", "corridors open: n3.");
  }

  @Test
  void givesReasonOfQuarantine() {
    Plan wide = createConstraintPlan("w", createChoice(true, 1, "n0", "n1", "n2", "n3", "n4"));
    assertThat(explainNext(wide).summary()).contains("links 5 corridors", "limit is 4");
    addPlan(createConstraintPlan("a", createChoice(true, 1, "n0", "n1", "n2")));
    assertThat(
            explainNext(createConstraintPlan("b", createChoice(true, 1, "n2", "n3", "n4")))
                .summary())
        .contains("those of active plans");
  }

  @Test
  void givesInstanceCertificate() {
    DecidedPlan plan = history.addPlan(createFlight("a", 0, 1, 50));
    Evidence evidence = new Evidence(Evidence.Path.CERTIFIED, 0x10, 3);
    Explanation explanation =
        Explainer.explainPlan(
            new DecidedPlan(plan.plan(), 0x20, plan.verdict(), evidence), Map.of(), AIRSPACE);
    assertThat(explanation.certificate())
        .isEqualTo(new Explanation.Certificate("0000000000000010", 3));
    assertThat(explanation.formatText()).contains("certified independent", "at most 3 units");
  }

  @Property(tries = 50)
  void figuresExceedLimitAndSurviveJson(@ForAll long seed) throws IOException {
    RandomPlans generator = new RandomPlans(seed, AIRSPACE, 4, 2, 2);
    ExplainerTest fixture = new ExplainerTest();
    for (int index = 0; index < 40; index++) {
      Explanation explanation = fixture.explainNext(generator.createPlan());
      if (explanation.figures() != null) {
        assertThat(explanation.figures().total()).isGreaterThan(explanation.figures().limit());
      }
      byte[] json = ResponseJson.formatResponse(ExplanationJson.createJson(explanation));
      assertThat(ResponseJson.parseResponse(json, Explanation.class)).isEqualTo(explanation);
    }
  }

  private PlanId addPlan(Plan plan) {
    return history.addPlan(plan).getId();
  }

  private Explanation explainNext(Plan plan) {
    DecidedPlan decided = history.addPlan(plan);
    Map<PlanId, PlanState> related = new HashMap<>();
    for (DecidedPlan other : history.listPlans()) {
      related.put(other.getId(), new PlanState(other, null));
      if (other.verdict().status() == Status.ADMITTED) {
        for (PlanId target : other.plan().decodePlan().replaces()) {
          related.put(target, new PlanState(related.get(target).decided(), other.getId()));
        }
      }
    }
    related.keySet().retainAll(Explainer.listRelatedIds(decided));
    return Explainer.explainPlan(decided, related, AIRSPACE);
  }

  @Test
  void citesNoCapacityForPlanFromBeforeReconfiguration() {
    DecidedPlan excluded = history.addPlan(createFlight("alone", 0, 5, 50));

    Explanation explanation =
        Explainer.explainPlan(
            excluded,
            Map.of(),
            new AirspaceRules(AIRSPACE, List.of()),
            _ -> true,
            excluded.position());

    assertThat(explanation.summary())
        .endsWith("1 flight, 5 units, exceeded the cell's capacity at that time.");
    assertThat(explanation.figures()).isNull();
  }

  @Test
  void citesNoDefaultNoiseForPlanFromBeforeReconfiguration() {
    DecidedPlan cap =
        history.addPlan(
            createConstraintPlan(
                "c", new Constraint.NoiseCap(createWindow(0, 1), getCells(0), 66)));
    DecidedPlan excluded = history.addPlan(createFlight("p", 0, 1, Noise.UNSTATED));

    Explanation explanation =
        Explainer.explainPlan(
            excluded,
            Map.of(cap.getId(), new PlanState(cap, null)),
            new AirspaceRules(AIRSPACE, List.of()),
            _ -> true,
            excluded.position());

    assertThat(explanation.summary()).endsWith("the noise of 1 flight exceeded the cap of 66 dB.");
    assertThat(explanation.formatText()).doesNotContain("70 dB");
    assertThat(explanation.figures()).isNull();
  }
}

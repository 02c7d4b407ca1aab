package com.nightjar.skyway.analysis;

import static com.nightjar.skyway.model.TestPlans.AIRSPACE;
import static com.nightjar.skyway.model.TestPlans.createCancellation;
import static com.nightjar.skyway.model.TestPlans.createFlight;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.RandomPlans;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.solver.SerialRule;
import com.nightjar.skyway.solver.TestHistory;
import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InstanceCertificateTest {
  private final TestHistory history = new TestHistory(AIRSPACE);
  private final DecidedPlan other = history.addPlan(createFlight("a", 10, 2, 50));
  private final DecidedPlan cancellation = history.addPlan(createCancellation("b", other.getId()));
  private final DecidedPlan plan =
      withEvidence(history.addPlan(createFlight("p", 10, 1, 50)), 1, 3);

  @Test
  void statesLoadWithoutConcurrentRelease() {
    InstanceCertificate certificate = createCertificate(plan);

    assertThat(certificate.figures())
        .singleElement()
        .extracting("rule", "load", "limit")
        .containsExactly(Rule.CAPACITY, 3L, 4L);
    assertThat(certificate.concurrentCount()).isOne();
    assertThat(findDefect(certificate, plan)).isNull();
  }

  @ParameterizedTest
  @CsvSource({
    "frontier, '\"0000000000000002\"'",
    "worst_case_units, 4",
    "concurrent_count, 0",
    "figures, []",
    "position, '\"0000000000000009\"'",
    "path, '\"guarded\"'"
  })
  void rejectsChangeOfEachField(String fieldName, String value) throws IOException {
    ObjectNode json = ResponseJson.MAPPER.valueToTree(createCertificate(plan));
    json.set(fieldName, ResponseJson.MAPPER.readTree(value));

    assertThat(findDefect(ResponseJson.MAPPER.treeToValue(json, InstanceCertificate.class), plan))
        .startsWith(fieldName + " is");
  }

  @Test
  void rejectsTrueButWeakerCertificate() {
    assertThat(findDefect(createCertificate(withEvidence(plan, 2, 1)), plan))
        .startsWith("frontier is");
  }

  @Test
  void rejectsCertificateOfAnotherPlan() {
    assertThat(findDefect(createCertificate(withEvidence(other, 0, 4)), plan)).startsWith("id is");
  }

  @Test
  void rejectsFalseEvidenceOfReplica() {
    assertThat(
            Stream.of(
                    withEvidence(plan, 1, 2),
                    withEvidence(plan, 2, 1_000_000_000),
                    withEvidence(cancellation, 1, 0))
                .map(forged -> findDefect(createCertificate(forged), forged)))
        .satisfiesExactly(
            defect -> assertThat(defect).contains("a triple holds 3"),
            defect -> assertThat(defect).contains("at most the capacity 4"),
            defect -> assertThat(defect).contains("does not commute"));
  }

  @Test
  void relatedPlansGiveSameGuardAsWholeHistory() {
    for (int seed = 0; seed < 200; seed++) {
      RandomPlans generator = new RandomPlans(seed, AIRSPACE, 8, 4, 2);
      TestHistory whole = new TestHistory(AIRSPACE);
      for (int index = 0; index < 40; index++) {
        Plan next = generator.createPlan();
        long frontier = index / 2;
        Verdict expected = whole.getSerialRule().checkPlan(next, frontier);
        SerialRule rule = new SerialRule(AIRSPACE);
        TestRelatedPlans.collectPlans(whole, whole.addPlan(next))
            .forEach(related ->
                rule.assumeAdmitted(
                    related.getId(), related.plan().decodePlan(), related.position()));

        assertThat(rule.checkPlan(next, frontier).status())
            .as("seed %d", seed)
            .isEqualTo(expected.status());
      }
    }
  }

  private InstanceCertificate createCertificate(DecidedPlan decided) {
    return InstanceCertificate.of(
        decided, TestRelatedPlans.collectPlans(history, decided), AIRSPACE);
  }

  private String findDefect(InstanceCertificate certificate, DecidedPlan decided) {
    return certificate.findDefect(
        decided, TestRelatedPlans.collectPlans(history, decided), AIRSPACE);
  }

  private static DecidedPlan withEvidence(DecidedPlan decided, long frontier, long worstCaseUnits) {
    return new DecidedPlan(
        decided.plan(),
        decided.position(),
        decided.verdict(),
        new Evidence(Evidence.Path.CERTIFIED, frontier, worstCaseUnits));
  }
}

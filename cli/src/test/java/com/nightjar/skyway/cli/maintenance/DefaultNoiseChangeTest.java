package com.nightjar.skyway.cli.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.client.InactivePlanException;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Window;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Plans keep their identity when the default noise level falls from 70 to 65 and then to 60 dB. */
@Timeout(300)
class DefaultNoiseChangeTest {
  private final Window window = TestCluster.createWindow();
  private final Map<Plan, PlanId> idByPlan = new LinkedHashMap<>();
  @TempDir private Path directory;

  @Test
  void neitherMergesNorSplitsPlans() throws Exception {
    TestCluster.createPartitionedCluster(Files.createDirectory(directory.resolve("70")));
    Plan capped = createFlight(0, 70);
    Plan cap =
        capped.withEffects(
            List.of(),
            List.of(new Constraint.NoiseCap(window, capped.reservations().getFirst().cells(), 66)),
            List.of());
    PlanId cancellationId;
    try (TestCluster cluster = new TestCluster(directory.resolve("70"), "")) {
      assertNewPlan(cluster, cap, PlanStatus.ADMITTED);
      assertNewPlan(cluster, capped, PlanStatus.EXCLUDED);
      assertNewPlan(cluster, createFlight(1, Noise.UNSTATED), PlanStatus.ADMITTED);
      assertSamePlan(cluster, createFlight(1, 70), createFlight(1, Noise.UNSTATED));
      assertNewPlan(cluster, createFlight(2, 65), PlanStatus.ADMITTED);
      cancellationId =
          cluster
              .client
              .submitPlan(
                  TestCluster.createCancellation(
                      cluster.client.submitPlan(createFlight(3, 70)).id()))
              .id();
    }

    try (TestCluster cluster = lowerDefault(70, 65)) {
      assertNewPlan(cluster, createFlight(0, 65), PlanStatus.ADMITTED);
      assertSamePlan(cluster, createFlight(1, 65), createFlight(1, Noise.UNSTATED));
      assertSamePlan(cluster, createFlight(2, Noise.UNSTATED), createFlight(2, 65));
      assertNewPlan(cluster, createFlight(4, Noise.UNSTATED), PlanStatus.ADMITTED);
      assertNewPlan(cluster, createFlight(4, 70), PlanStatus.ADMITTED);
      assertThatThrownBy(() -> cluster.client.checkPlan(createFlight(3, 70)))
          .isInstanceOfSatisfying(
              InactivePlanException.class,
              error -> assertThat(error.getReplacedBy()).isEqualTo(cancellationId));
      assertUnchangedIds(cluster);
    }

    try (TestCluster cluster = lowerDefault(65, 60)) {
      assertUnchangedIds(cluster);
      assertNewPlan(cluster, createFlight(2, 60), PlanStatus.ADMITTED);
      assertUnchangedIds(cluster);
      TestCluster.runCommand(
          0,
          "backup",
          "--cluster=" + directory.resolve("60/cluster"),
          "--output=" + directory.resolve("backup"));
    }

    TestCluster.runCommand(
        0,
        "restore",
        "--backup=" + directory.resolve("backup"),
        "--cluster=" + directory.resolve("60/cluster"),
        "--output=" + directory.resolve("restored/cluster"),
        "--output-data-root=" + directory.resolve("restored/data"));
    try (TestCluster cluster = new TestCluster(directory.resolve("restored"), "")) {
      assertUnchangedIds(cluster);
    }
  }

  private void assertNewPlan(TestCluster cluster, Plan plan, PlanStatus expectedStatus) {
    PlanId checkedId = cluster.client.checkPlan(plan).id();
    SubmitAnswer answer = cluster.client.submitPlan(plan);
    assertThat(answer.status()).isEqualTo(expectedStatus);
    assertThat(answer.id()).isEqualTo(checkedId);
    assertThat(idByPlan).doesNotContainValue(answer.id());
    idByPlan.put(plan, answer.id());
  }

  private void assertSamePlan(TestCluster cluster, Plan plan, Plan savedPlan) {
    idByPlan.put(plan, idByPlan.get(savedPlan));
    assertUnchangedIds(cluster);
  }

  private void assertUnchangedIds(TestCluster cluster) {
    idByPlan.forEach((plan, id) -> {
      assertThat(cluster.client.checkPlan(plan).id()).as("%s", plan).isEqualTo(id);
      assertThat(cluster.client.submitPlan(plan).id()).as("%s", plan).isEqualTo(id);
    });
  }

  private TestCluster lowerDefault(int oldNoiseDb, int newNoiseDb) throws Exception {
    TestCluster.runCommand(
        0,
        "reconfigure",
        "airspace",
        "--cluster=" + directory.resolve(oldNoiseDb + "/cluster"),
        "--data-root=" + directory.resolve(oldNoiseDb + "/data"),
        "--airspace="
            + Files.write(
                directory.resolve("airspace.json"),
                ResponseJson.formatResponse(Map.of("default_noise_db", newNoiseDb))),
        "--output=" + directory.resolve(newNoiseDb + "/cluster"),
        "--output-data-root=" + directory.resolve(newNoiseDb + "/data"));
    return new TestCluster(directory.resolve(String.valueOf(newNoiseDb)), "");
  }

  private Plan createFlight(int index, int noiseDb) {
    return new Plan(
        "acme",
        "a",
        1,
        noiseDb,
        false,
        TestCluster.createFlight("a", index, window).reservations(),
        List.of(),
        List.of());
  }
}

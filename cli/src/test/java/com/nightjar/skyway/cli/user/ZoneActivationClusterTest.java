package com.nightjar.skyway.cli.user;

import static com.nightjar.skyway.cli.user.ZoneSource.createZone;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.google.common.util.concurrent.Uninterruptibles;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ZoneSyncAnswer;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.PlanId;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Zones with several activations, each of which is a closure of its own. */
class ZoneActivationClusterTest extends AbstractZoneClusterTest {
  @ParameterizedTest
  @ValueSource(strings = {"a", "#2 a"})
  void revocationReachesNumberedActivationsAndNoNamesake(String name) throws IOException {
    Instant tomorrow = Instant.now().plusSeconds(86_400);
    List<Map<String, Object>> file = new ArrayList<>(createActivations(tomorrow));
    Map<String, Object> namesake = createZone("a", "", 1, 2);
    file.add(namesake);
    runSync(createVersion5Proxy(), List.of(file.getFirst(), namesake));
    source.changePermits(0, _ -> PERMITS);
    source.changePermits(1, _ -> PERMITS);
    runSync(createVersion5Proxy(), file);
    assertThat(ZoneSource.findPermits(source.listPlans(), 0, tomorrow.plusSeconds(900)))
        .isEqualTo(PERMITS);

    CommandResult result = runAsSource("permit", "--reference=zones/ch/" + name, "--revoke=acme");

    assertThat(result.exitCode()).as("%s", result).isZero();
    assertThat(readState()).isEqualTo("BP......");
    assertThat(ZoneSource.findPermits(source.listPlans(), 0, tomorrow.plusSeconds(900)))
        .isEqualTo(new Permits(List.of(), true));
  }

  @Test
  void secondActivationAsAnotherFeatureKeepsThePermits() {
    Instant tomorrow = Instant.now().plusSeconds(86_400);
    Map<String, Object> first = createZone("a", "", 0, 1, Map.of("end_time", tomorrow));
    source.syncZones(List.of(first));
    source.changePermits(0, _ -> PERMITS);
    List<Map<String, Object>> file =
        List.of(createZone("a", "", 0, 1, Map.of("start_time", tomorrow.plusSeconds(600))), first);

    source.syncZones(file);

    assertThat(readState()).isEqualTo("P.......");
    assertThat(ZoneSource.findPermits(source.listPlans(), 0, tomorrow.plusSeconds(900)))
        .isEqualTo(PERMITS);
    source.syncZones(List.of(first));
    assertThat(source.listClosures(0, tomorrow.plusSeconds(900))).isEmpty();
    assertThat(readState()).isEqualTo("P.......");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newActivationBesideAnInvalidZoneGetsThePermitsUnlessTheyAreRevoked(boolean isRevoked)
      throws IOException {
    Instant tomorrow = Instant.now().plusSeconds(86_400);
    Map<String, Object> first = createZone("a", "", 0, 1, Map.of("end_time", tomorrow));
    Map<String, Object> second =
        createZone("a", "", 0, 1, Map.of("start_time", tomorrow.plusSeconds(600)));
    source.syncZones(List.of(first));
    source.changePermits(0, _ -> PERMITS);
    Permits remaining = new Permits(List.of(), true);
    AtomicBoolean isRevocationDue = new AtomicBoolean(isRevoked);

    runSync(
        List.of(first, second, ZoneSource.INVALID_ZONE),
        _ -> {
          if (isRevocationDue.getAndSet(false)) {
            source.changePermits(0, _ -> remaining);
          }
        });

    assertThat(ZoneSource.findPermits(source.listPlans(), 0, tomorrow.plusSeconds(900)))
        .isEqualTo(isRevoked ? remaining : PERMITS);
    assertThat(source.syncZones(List.of(first, second, ZoneSource.INVALID_ZONE)).changes())
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revocationByIdOrPartReachesEveryActivation(boolean isById) throws IOException {
    Instant tomorrow = Instant.now().plusSeconds(86_400);
    List<Map<String, Object>> file = createActivations(tomorrow);
    PlanId firstId = source.syncZones(file.subList(0, 1)).changes().getFirst().id();
    source.changePermits(0, _ -> PERMITS);
    source.syncZones(file);

    CommandResult result =
        runAsSource(
            "permit",
            isById ? firstId.toString() : "--reference=zones/ch/a (1/2)",
            "--revoke=acme");

    assertThat(result.exitCode()).as("%s", result).isZero();
    assertThat(readState()).isEqualTo("B.......");
    assertThat(ZoneSource.findPermits(source.listPlans(), 0, tomorrow.plusSeconds(900)))
        .isEqualTo(new Permits(List.of(), true));
  }

  @Test
  void cancellationByReferenceReopensEveryActivation() throws IOException {
    Instant tomorrow = Instant.now().plusSeconds(86_400);
    List<Map<String, Object>> file = createActivations(tomorrow);
    source.syncZones(file.subList(0, 1));
    source.syncZones(file);

    CommandResult result = runAsSource("cancel", "--reference=zones/ch/a");

    assertThat(result.exitCode()).as("%s", result).isZero();
    assertThat(readState()).isEqualTo("........");
    assertThat(source.listClosures(0, tomorrow.plusSeconds(900))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedCancellationOfSeveralActivationsSavesNothing(boolean hadOneActivation)
      throws IOException {
    List<Map<String, Object>> file = createActivations(Instant.now().plusSeconds(86_400));
    source.syncZones(hadOneActivation ? file.subList(0, 1) : file);
    source.syncZones(file);
    CommandResult first = runAsSource("cancel", "--reference=zones/ch/a");

    CommandResult second = runAsSource("cancel", "--reference=zones/ch/a");

    assertThat(second.exitCode()).as("%s", second).isZero();
    assertThat(second).isEqualTo(first);
    assertThat(source.listPlans()).hasSize(1);
  }

  @Test
  void cancellationByAnEarlierReferenceReopensNoActivation() throws IOException {
    List<Map<String, Object>> file =
        new ArrayList<>(createActivations(Instant.now().plusSeconds(86_400)));
    source.syncZones(file);
    file.add(createZone("a", "", 3, 4));
    source.syncZones(file);
    List<PlanId> ids = source.listPlans().stream().map(ListedPlan::id).toList();

    assertThat(runAsSource("cancel", "--reference=zones/ch/a").exitCode()).isOne();

    assertThat(source.listPlans()).extracting(ListedPlan::id).isEqualTo(ids);
  }

  @ParameterizedTest
  @CsvSource({"-300, R-12 [west]", "-300, Arena", "3600, R-12 [west] (2/2)"})
  void revocationReachesAnActivationWithAnotherReference(long endOffsetSeconds, String otherName)
      throws IOException {
    submitEndedClosure("R-12 (1/2)", PERMITS, endOffsetSeconds);
    submitEndedClosure(otherName, PERMITS, 7200);

    assertThat(runAsSource("permit", "--reference=zones/ch/R-12", "--revoke=acme").exitCode())
        .isZero();

    assertThat(ZoneSource.findPermits(source.listPlans(), 0, Instant.now().plusSeconds(7100)))
        .isEqualTo(new Permits(List.of(), true));
  }

  @Test
  void revocationByAnEndedActivationReachesTheEnlargedZone() throws IOException {
    submitEndedClosure("R-12 (1/2)", PERMITS, -300);
    source.syncZones(parseFile("R-12:west:0:2 R-12:east:4:5"));
    source.changePermits(0, _ -> PERMITS);
    source.changePermits(4, _ -> PERMITS);

    assertThat(runAsSource("permit", "--reference=zones/ch/R-12", "--revoke=acme").exitCode())
        .isZero();

    assertThat(readState()).isEqualTo("BB..P...");
  }

  /** The first run ends before its plan with {@code planIndex}. Then bolt gets one permit. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void resumedSyncGivesTheNewActivationItsPermits(int planIndex) throws IOException {
    Instant tomorrow = Instant.now().plusSeconds(86_400);
    List<Map<String, Object>> file = createActivations(tomorrow);
    source.syncZones(file.subList(0, 1));
    source.changePermits(0, _ -> PERMITS);
    AtomicInteger planCount = new AtomicInteger();
    runSync(
        file,
        _ -> {
          if (planCount.getAndIncrement() >= planIndex) {
            throw SubmissionProxy.createFailure(ErrorCode.UNAVAILABLE);
          }
        });
    source.changePermits(0, _ -> new Permits(List.of("acme", "bolt"), true));

    source.syncZones(file);

    assertThat(ZoneSource.findPermits(source.listPlans(), 0, tomorrow.plusSeconds(900)))
        .isEqualTo(PERMITS);
  }

  @Test
  void grantForOneActivationReachesNoOther() {
    Instant tomorrow = Instant.now().plusSeconds(86_400);
    source.syncZones(createActivations(tomorrow));
    source.changePermits(0, _ -> new Permits(List.of("acme"), false));
    source.changePermits(0, _ -> PERMITS);

    assertThat(source.syncZones(createActivations(tomorrow)).changes()).isEmpty();
  }

  @Test
  void reorderedActivationsChangeNothing() {
    List<Map<String, Object>> file = createActivations(Instant.now().plusSeconds(86_400));
    source.syncZones(file);

    assertThat(source.syncZones(file.reversed()).changes()).isEmpty();
  }

  /** The revocation precedes the sync's plan with {@code planIndex}. */
  @ParameterizedTest
  @CsvSource({"5, 0", "5, 1", "5, 2", "6, 0", "6, 1", "6, 2"})
  void revocationDuringASyncReachesTheNewActivation(int clusterVersion, int planIndex)
      throws IOException {
    Instant tomorrow = Instant.now().plusSeconds(86_400);
    List<Map<String, Object>> file = createActivations(tomorrow);
    source.syncZones(file.subList(0, 1));
    source.changePermits(0, _ -> PERMITS);
    AtomicInteger planCount = new AtomicInteger();

    runSync(
        createVersionProxy(
            clusterVersion,
            _ -> {
              if (planCount.getAndIncrement() == planIndex) {
                assertThatNoException()
                    .isThrownBy(() ->
                        assertThat(
                                runAsSource("permit", "--reference=zones/ch/a", "--revoke=acme")
                                    .exitCode())
                            .isZero());
              }
            }),
        file);

    assertThat(planCount).hasValueGreaterThan(planIndex);
    assertThat(ZoneSource.findPermits(source.listPlans(), 0, tomorrow.plusSeconds(900)))
        .isEqualTo(new Permits(List.of(), true));
  }

  @Test
  void resendUndoesNoCancellationOfOneActivation() {
    Instant tomorrow = Instant.now().plusSeconds(86_400);
    Instant asOf = source.readSeparatingTime();
    source.syncZones(createActivations(tomorrow), asOf);
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3));
    cancelClosure(source.listClosures(0, Instant.now()).getFirst(), "authority");

    ZoneSyncAnswer answer = source.syncZones(createActivations(tomorrow), asOf);

    assertThat(answer.defect()).contains("changed after");
    assertThat(readState()).isEqualTo("........");
  }

  private static List<Map<String, Object>> createActivations(Instant firstEnd) {
    return List.of(
        createZone("a", "", 0, 1, Map.of("end_time", firstEnd)),
        createZone("a", "", 0, 1, Map.of("start_time", firstEnd.plusSeconds(600))));
  }
}

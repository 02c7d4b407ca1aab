package com.nightjar.skyway.cli.user;

import static com.nightjar.skyway.cli.user.ZoneSource.createZone;
import static com.nightjar.skyway.cli.user.ZoneSource.listActions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.ZoneSync;
import com.nightjar.skyway.api.ZoneSyncAnswer;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Window;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Permits follow a zone, and a late sync undoes nothing. */
class ZoneIdentityClusterTest extends AbstractZoneClusterTest {
  /** The zone over unit 0 has the permits. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          inserted id         | :a:0:1 :b:3:4       | :c:6:7 :a:0:1 :b:3:4       | P..x..x.
          removed id          | :a:0:1 :b:3:4       | :b:3:4                     | ...x....
          no labels           | ::0:1 ::3:4         | ::6:7 ::3:4 ::0:1          | P..x..x.
          equal names         | a::0:1 a::3:4       | a::3:4                     | ...x....
          new equal name      | a::0:1              | a::3:4 a::0:1              | P..x....
          renumbered rows     | :1:0:1 :2:3:4       | :1:6:7 :2:0:1 :3:3:4       | P..x..x.
          numbered names      | z1::0:1 z2::3:4     | z1::3:4                    | ...x....
          reused id           | :1:0:1              | :1:3:4                     | ...B....
          reused name and id  | a:1:0:1             | a:2:3:4                    | ...B....
          enlarged id         | :1:0:1              | :1:0:2                     | PP......
          shifted rows        | :1:0:2 :2:2:6       | :1:1:6                     | .BBBBB..
          enlarged name       | a::0:1 b::1:4       | a::0:4                     | PPPP....
          moved name          | a::0:1              | a::3:4                     | ...P....
          exchanged names     | a::0:1 b::3:4       | b::0:1 a::3:4              | B..B....
          exchanged neighbors | a::0:1 b::1:2       | b::0:1 a::1:2              | BB......
          row inside the next | :2:0:4 :1:3:4       | :1:0:5                     | BBBBB...
          renamed             | a:1:0:1             | b:1:0:1                    | P.......
          copied              | a::0:1              | b::0:1 c::0:1              | B.......
          enlarged equal name | a::0:1 a::3:4       | a::0:2 a::3:4              | BB.x....
          equal names and ids | a:1:0:1 a:2:3:4     | a:2:3:4 a:1:0:2            | PP.x....
          repeated feature    | a::0:1              | a::0:1 a::0:1              | P.......
          part number         | a::0:1              | a::0:1 a_(2/2)::3:4        | P..x....
          """)
  void permitsFollowOnlyTheirZone(String name, String first, String second, String expected) {
    source.syncZones(parseFile(first));
    source.changePermits(0, _ -> PERMITS);

    ZoneSyncAnswer answer = source.syncZones(parseFile(second));

    assertThat(answer.defect()).isNull();
    assertThat(readState()).isEqualTo(expected);
    assertThat(answer.warnings().toString().contains("gets no permits"))
        .isEqualTo(expected.contains("B"));
    assertThat(source.syncZones(parseFile(second).reversed()).changes()).isEmpty();
  }

  /** The importer still numbers equal names in file order, as the sync of release 0.4.0 did. */
  @ParameterizedTest
  @CsvSource({
    ":a:0:1 :b:3:4 :c:6:7, :c:6:7 :b:3:4, ...P..x.",
    "a::0:1 a::3:4 a::6:7, a::6:7 a::3:4 a::0:1, x..P..x.",
    "a::3:4 a::0:1, a::3:5, ...BB...",
    "a::3:4 a::0:1, a::0:1, x......."
  })
  void keepsTheClosuresOfTheEarlierRelease(String first, String second, String expected)
      throws IOException {
    for (Plan plan : importPlans(parseFile(first))) {
      clients.submitPlan(plan.withReference("zones/ch/" + plan.reference()));
    }
    source.changePermits(3, _ -> PERMITS);
    List<String> states = new ArrayList<>();

    CommandResult result = runSync(parseFile(second), _ -> states.add(readState()));

    assertThat(result.exitCode()).as("%s", result).isZero();
    assertThat(readState()).isEqualTo(expected);
    assertThat(states).allMatch(state -> state.charAt(expected.startsWith("x") ? 0 : 3) != '.');
  }

  /** A sync of release 0.4.0 finds a zone by the reference that the importer gives its plan. */
  @ParameterizedTest
  @CsvSource({
    "a::0:1 a::3:4, a::0:1 a::3:4, P..x...., a|#2 a",
    "a::0:1 a::3:4, a::6:7 a::3:4 a::0:1, P..x..x., a|#2 a|#3 a",
    ":1:0:1 :2:3:4, :2:3:4 :1:0:1, P..x...., area|#2 area",
    "a::0:1 a::0:1, a::0:1 a::0:1, P......., a|#2 a",
    "a_(2/2)::0:1, a_(2/2)::0:2, PP......, a (2/2)"
  })
  void keepsTheReferencesOfTheEarlierReleaseUntilFinalization(
      String first, String second, String expected, String references) throws IOException {
    runSync(createVersion5Proxy(), parseFile(first));
    source.changePermits(0, _ -> PERMITS);

    CommandResult result = runSync(createVersion5Proxy(), parseFile(second));

    assertThat(result.exitCode()).as("%s", result).isZero();
    assertThat(readState()).isEqualTo(expected);
    List<ListedPlan> plans = source.listPlans();
    assertThat(plans)
        .extracting(listed -> listed.reference().replace("zones/ch/", ""))
        .containsExactlyInAnyOrder(references.split("\\|"));
    runSync(createVersion5Proxy(), parseFile(second));
    assertThat(source.listPlans()).isEqualTo(plans);
    source.syncZones(parseFile(second));
    assertThat(readState()).isEqualTo(expected);
  }

  @Test
  void unnamedZoneKeepsItsPermitsAcrossNewTimesBeforeFinalization() throws IOException {
    runSync(createVersion5Proxy(), parseFile(":1:0:1 :2:3:4"));
    source.changePermits(0, _ -> PERMITS);
    Map<String, Object> times = Map.of("end_time", Instant.now().plusSeconds(86_400));

    runSync(
        createVersion5Proxy(),
        List.of(createZone("", "2", 3, 4), createZone("", "1", 0, 1, times)));

    assertThat(readState()).isEqualTo("P..x....");
  }

  @Test
  void numberedClosureOfTheEarlierReleaseGetsNoPermits() throws IOException {
    Instant tomorrow = Instant.now().plusSeconds(86_400);
    List<Map<String, Object>> file =
        List.of(
            createZone("a", "", 0, 1, Map.of("end_time", tomorrow)),
            createZone("a", "", 0, 1, Map.of("start_time", tomorrow.plusSeconds(600))));
    source.syncZones(file.subList(0, 1));
    source.changePermits(0, _ -> PERMITS);
    clients.submitPlan(importPlans(file).getLast().withReference("zones/ch/#2 a"));

    source.syncZones(file);

    assertThat(readState()).isEqualTo("P.......");
    assertThat(ZoneSource.findPermits(source.listPlans(), 0, tomorrow.plusSeconds(900)))
        .isEqualTo(Permits.NONE);
  }

  @Test
  void endedZoneWarnsAfterAnotherZoneHasTakenItsRow() throws IOException {
    submitEndedClosure("1", PERMITS, -300);
    source.syncZones(parseFile(":1:3:4"));

    ZoneSyncAnswer answer = source.syncZones(parseFile(":1:3:4 :2:0:1"));

    assertThat(readState()).isEqualTo("B..B....");
    assertThat(answer.warnings()).anyMatch(warning -> warning.contains("gets no permits"));
  }

  /** Both closures are filed before either ends. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void permitOfOneEndedActivationDoesNotPassToTheNext(boolean isPermitFirst) throws IOException {
    submitEndedClosure("R-12 (1/2)", isPermitFirst ? PERMITS : Permits.NONE, 3600);
    submitEndedClosure("R-12 (2/2)", isPermitFirst ? Permits.NONE : PERMITS, 7200);
    Instant tomorrow = Instant.now().plusSeconds(86_400);
    SubmissionProxy proxy =
        createProxy("/v1/recovery", answer -> answer.put("service_time", tomorrow.toString()));

    CommandResult result = runSync(proxy, parseFile("R-12::0:1"));

    assertThat(result.toString()).contains("gets no permits");
    assertThat(ZoneSource.findPermits(source.listPlans(), 0, tomorrow.plusSeconds(900)))
        .isEqualTo(new Permits(List.of(), true));
  }

  /** Expects the known issue unchanged-sync-leaves-no-record. */
  @Test
  void lateCopyStillCancelsAZoneThatALaterSyncLeftUnchanged() {
    source.syncZones(parseFile("a::0:1 b::3:4"));
    Instant asOf = source.readSeparatingTime();
    source.syncZones(parseFile("a::0:1 b::3:4"));

    source.syncZones(parseFile("a::0:1"), asOf);

    assertThat(readState()).isEqualTo("x.......");
  }

  @Test
  void nextActivationKeepsThePermitsOfTheEndedOne() throws IOException {
    Plan zone = importPlans(parseFile("R-12::0:1")).getFirst();
    long nowSeconds = Instant.now().getEpochSecond();
    Permits earlierPermits = new Permits(List.of("acme", "bolt"), true);
    clients.submitPlan(
        Plan.ofConstraints(
            source.operator(),
            "zones/ch/R-12",
            Closures.editPermits(
                List.of(
                    zone.constraints()
                        .getFirst()
                        .withWindow(Window.ofSeconds(nowSeconds - 600, nowSeconds - 300))),
                _ -> earlierPermits)));

    CommandResult revocation =
        clients
            .createProxy(source.operator(), _ -> {})
            .runCommand(
                "permit",
                "--reference=zones/ch/R-12",
                "--operator=" + source.operator(),
                "--revoke=bolt");
    source.syncZones(parseFile("R-12::0:1"));

    assertThat(revocation.exitCode()).as("%s", revocation).isZero();
    assertThat(readState()).isEqualTo("P.......");
    assertThat(source.listPlans()).hasSize(1);
  }

  @Test
  void nextActivationGetsThePermitsOfTheLastOne() throws IOException {
    submitEndedClosure("R-12 [0000abcd] (1/2)", new Permits(List.of("bolt"), false), -600);
    submitEndedClosure("R-12 (1/2)", new Permits(List.of("bolt"), false), -600);
    submitEndedClosure("R-12", PERMITS, -300);

    source.syncZones(parseFile("R-12::0:1"));

    assertThat(readState()).isEqualTo("P.......");
  }

  @Test
  void renumberedRowsCountAsMissing() {
    IntFunction<Map<String, Object>> createRow =
        index -> createZone("", String.valueOf(index), 2 * index, 2 * index + 1);
    source.syncZones(IntStream.range(0, 24).mapToObj(createRow).toList());

    ZoneSyncAnswer answer =
        source.syncZones(
            IntStream.range(12, 24)
                .mapToObj(
                    index -> createZone("", String.valueOf(index - 12), 2 * index, 2 * index + 1))
                .toList());

    assertThat(answer.defect()).contains("lack 12 active zone");
    assertThat(readState()).isEqualTo("x.x.x.x.");
  }

  /** The revocation changes only the activation in force, which then leaves the source. */
  @ParameterizedTest
  @ValueSource(strings = {"authority", "other reference", "rename"})
  void endedActivationRestoresNoRevokedPermit(String removal) throws IOException {
    submitEndedClosure("R-12 (1/2)", PERMITS, -300);
    submitEndedClosure("R-12 (2/2)", new Permits(List.of(), true), 3600);
    if (removal.equals("rename")) {
      source.syncZones(parseFile("Arena::0:1"));
    } else {
      cancelClosure(source.listPlans().getLast(), removal);
    }

    source.syncZones(parseFile("R-12::0:1"));

    assertThat(readState()).isEqualTo("B.......");
  }

  @ParameterizedTest
  @ValueSource(strings = {"authority", "other reference"})
  void resendUndoesNoCancellationFromOutsideTheSource(String removal) {
    Instant asOf = source.readSeparatingTime();
    source.syncZones(parseFile("a::0:1 b::3:4"), asOf);
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3));
    cancelClosure(source.listClosures(0, Instant.now()).getFirst(), removal);

    ZoneSyncAnswer answer = source.syncZones(parseFile("a::0:1 b::3:4"), asOf);

    assertThat(answer.defect()).contains("zones/ch/a", "changed after");
    assertThat(readState()).isEqualTo("...x....");
    source.syncZones(parseFile("a::0:1 b::3:4"), source.readSeparatingTime());
    assertThat(readState()).isEqualTo("x..x....");
  }

  @Test
  void permitOfAnInvalidZoneDoesNotPassToItsNeighbor() {
    source.syncZones(parseFile("a:west:0:3"));
    source.changePermits(0, _ -> PERMITS);

    source.syncZones(parseFile("invalid a:east:2:5"));
    assertThat(readState()).isEqualTo("PPBBB...");

    source.syncZones(parseFile("a:west:0:3 a:east:2:5"));
    assertThat(readState()).startsWith("PPB").doesNotContain("PPP");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void zonesOfTheEarlierReleaseThatDifferOnlyInTheirIdKeepEqualPermits(boolean hasEqualPermits)
      throws IOException {
    Plan zone = importPlans(parseFile("a::0:1")).getFirst();
    for (String name : List.of("a", "#2 a")) {
      Permits permits = hasEqualPermits || name.equals("a") ? PERMITS : Permits.NONE;
      clients.submitPlan(
          Plan.ofConstraints(
              source.operator(),
              "zones/ch/" + name,
              Closures.editPermits(zone.constraints(), _ -> permits)));
    }

    source.syncZones(parseFile("a:x:0:1 a:y:0:1"));

    assertThat(readState()).isEqualTo(hasEqualPermits ? "P......." : "B.......");
    assertThat(source.syncZones(parseFile("a:x:0:1 a:y:0:1")).changes()).isEmpty();
  }

  @Test
  void changeOfANamesakeLeavesThePermitsOfAnEndedZone() throws IOException {
    submitEndedClosure("R-12 [west]", PERMITS, -300);
    Plan namesake = importPlans(parseFile("R-12::3:4")).getFirst();
    clients.submitPlan(namesake.withReference("zones/ch/R-12 [east]"));
    source.changePermits(3, _ -> new Permits(List.of(), true));

    source.syncZones(parseFile("R-12:west:0:1 R-12:east:3:4"));

    assertThat(readState()).isEqualTo("P..B....");
  }

  @Test
  void permitOfAnEndedAndInvalidZoneDoesNotPassToItsNeighbor() throws IOException {
    submitEndedClosure("R-12", PERMITS, -300);

    source.syncZones(parseFile("invalid R-12:east:1:3"));

    assertThat(readState()).isEqualTo(".BB.....");
  }

  /** The zone over unit 2 has the permits. The third file corrects the second. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          namesake       | a:in:2:3      | a:in a:out:0:5 | BBBBB... | a:in:2:3 a:out:0:5 | BBBBB...
          without ids    | a::2:3        | a: a::0:5      | BBBBB... | a::2:3 a::0:5      | BBBBB...
          shifted row    | :1:2:3        | :1:0:5 :2      | BBBBB... | :1:0:5 :2:2:3      | BBBBB...
          exchanged name | a::2:3 b::0:6 | b: a::0:5      | BBBBBx.. | b::2:3 a::0:5      | BBBBB...
          other zone     | a::2:3        | b: a::0:5      | PPPPP... | b::6:7 a::0:5      | PPPPP.x.
          own activation | a::2:3        | a: a::0:5      | BBBBB... | a::0:5             | PPPPP...
          """)
  void permitOfAnInvalidZonePassesToNoZoneAroundIt(
      String name,
      String first,
      String second,
      String expected,
      String third,
      String expectedLast) {
    source.syncZones(parseFile(first));
    source.listClosures(2, Instant.now()).stream()
        .filter(closure -> !closure.reference().endsWith("/b"))
        .forEach(closure -> source.client().changePermits(closure.id(), _ -> PERMITS));

    ZoneSyncAnswer answer = source.syncZones(parseFile(second));

    assertThat(readState()).isEqualTo(expected);
    assertThat(answer.warnings().toString().contains("gets no permits"))
        .isEqualTo(expected.contains("B"));
    assertThat(source.syncZones(parseFile(second)).changes()).isEmpty();
    source.syncZones(parseFile(third));
    assertThat(readState()).isEqualTo(expectedLast);
  }

  @Test
  void permitPassesToNoLargerZoneWhileAFileIsUnreadable() throws IOException {
    source.syncZones(parseFile("a:in:2:3"));
    source.changePermits(2, _ -> PERMITS);
    String file =
        ResponseJson.MAPPER.writeValueAsString(ZoneSource.createFile(parseFile("a:out:0:5")));

    CommandResult result =
        runAsSource(
            "zones", "sync", cluster.writeFile(file), cluster.writeFile("{"), "--source=ch");

    assertThat(result.toString()).contains("gets no permits");
    assertThat(readState()).isEqualTo("BBBBB...");
  }

  @Test
  void permitOfAnInvalidZoneDoesNotPassToAnotherIdWithItsOutline() throws IOException {
    submitEndedClosure("R-12", PERMITS, -300);

    source.syncZones(parseFile("R-12:old R-12:new:0:1"));

    assertThat(readState()).isEqualTo("B.......");
  }

  @Test
  void endedZoneWarnsAfterANamesakeWasAddedWhileItWasInvalid() throws IOException {
    submitEndedClosure("R-12", PERMITS, -300);
    source.syncZones(parseFile("R-12:west R-12:east:1:3"));

    ZoneSyncAnswer answer = source.syncZones(parseFile("R-12:west:0:1 R-12:east:1:3"));

    assertThat(readState()).isEqualTo("BBB.....");
    assertThat(answer.warnings()).anyMatch(warning -> warning.contains("gets no permits"));
  }

  /** Only one of the two zones has a qualifier. */
  @ParameterizedTest
  @CsvSource({
    "R-12 [west], R-12, R-12:east:3:5",
    "R-12 [west], R-12, other::6:7",
    "R-12, R-12 [east], R-12:east:3:4 R-12:far:6:7"
  })
  void endedZoneKeepsItsPermitsAfterANamesakeChanges(
      String reference, String otherReference, String otherFile) throws IOException {
    submitEndedClosure(reference, PERMITS, -300);
    Plan namesake = importPlans(parseFile("R-12::3:4")).getFirst();
    clients.submitPlan(namesake.withReference("zones/ch/" + otherReference));
    source.changePermits(3, _ -> new Permits(List.of("bolt"), false));
    source.changePermits(3, _ -> Permits.NONE);
    source.syncZones(parseFile(otherFile));

    source.syncZones(parseFile("R-12:west:0:1 R-12:east:3:5"));

    assertThat(readState()).startsWith("P..");
  }

  /** The proxy shows the cluster's time 6 minutes after the sync's start. */
  @Test
  void syncThatIsMinutesOldReopensNothing() throws IOException {
    source.syncZones(parseFile("a::0:1 b::3:4"));
    Instant asOf = source.readSeparatingTime();
    SubmissionProxy proxy =
        createProxy(
            "/v1/recovery", answer -> answer.put("service_time", asOf.plusSeconds(360).toString()));

    proxy.runClient(client -> {
      ZoneSync sync = client.prepareZoneSync(source.operator(), "ch", List.of(), asOf);
      assertThat(sync.findDefect(List.of(), 10).message()).contains("over 5 minutes ago");
      assertThatThrownBy(() -> sync.applyChanges((_, _) -> {}))
          .hasMessageContaining("over 5 minutes ago");
    });

    assertThat(readState()).isEqualTo("x..x....");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a::0:3", "a::0:3 invalid"})
  void concurrentRevocationHoldsInTheAddedArea(String file) throws IOException {
    source.syncZones(parseFile("a::0:1 b::2:3"));
    source.changePermits(0, _ -> PERMITS);
    AtomicBoolean isRevoked = new AtomicBoolean();

    runSync(
        parseFile(file),
        _ -> {
          if (!isRevoked.getAndSet(true)) {
            source.changePermits(0, _ -> new Permits(List.of(), true));
          }
        });

    assertThat(readState()).isEqualTo("BBB.....");
    source.syncZones(parseFile("a::0:3"));
    assertThat(readState()).isEqualTo("BBB.....");
  }

  @Test
  void interruptedRunKeepsThePermits() throws IOException {
    source.syncZones(parseFile("a::0:1 b::2:3"));
    source.changePermits(0, _ -> PERMITS);
    Instant asOf = source.readSeparatingTime();

    runSync(
        parseFile("a::0:3"),
        plan -> {
          if (!plan.replaces().isEmpty()) {
            throw SubmissionProxy.createFailure(ErrorCode.UNAVAILABLE);
          }
        });

    assertThat(readState()).isEqualTo("BBB.....");
    assertThat(source.syncZones(parseFile("a::0:3"), asOf).defect()).isNull();
    assertThat(readState()).isEqualTo("PPP.....");
  }

  @Test
  void defectiveFileKeepsThePermitsOfAChangedZone() {
    source.syncZones(parseFile("a::0:2"));
    source.changePermits(0, _ -> PERMITS);

    source.syncZones(parseFile("a::1:3 invalid"));

    assertThat(readState()).isEqualTo("PPP.....");
    assertThat(source.syncZones(parseFile("a::1:3 invalid")).changes()).isEmpty();
    source.syncZones(parseFile("a::1:3"));
    assertThat(readState()).isEqualTo(".PP.....");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a::0:2 b::3:4 c::6:7",
        "a::0:2",
        "a::0:1 b::3:4",
        "a::0:3 b::3:4",
        "d::0:2 b::3:4"
      })
  void lateCopyUndoesNothingOfALaterSync(String laterFile) {
    List<Map<String, Object>> file = parseFile("a::0:2 b::3:4");
    source.syncZones(file);
    Instant asOf = source.readSeparatingTime();
    source.syncZones(parseFile(laterFile));
    List<PlanId> ids = source.listPlans().stream().map(ListedPlan::id).toList();

    ZoneSyncAnswer answer = source.syncZones(file, asOf);

    assertThat(answer.defect()).contains("was changed after this sync was first sent");
    assertThat(source.listPlans()).extracting(ListedPlan::id).isEqualTo(ids);
  }

  @Test
  void laterChangeOfPermitsDoesNotStopAnEnlargement() {
    source.syncZones(parseFile("a::0:1"));
    Instant asOf = source.readSeparatingTime();
    source.changePermits(0, _ -> PERMITS);

    assertThat(listActions(source.syncZones(parseFile("a::0:2"), asOf)))
        .containsExactly("replace a");
    assertThat(readState()).isEqualTo("PP......");
  }

  /** Another sync completes while the command reads its files. */
  @Test
  void commandKeepsAZoneThatWasAddedAfterItsStart() throws IOException {
    AtomicBoolean hasSynced = new AtomicBoolean();
    SubmissionProxy proxy =
        createProxy(
            "/v1/recovery",
            answer -> {
              if (!hasSynced.getAndSet(true)) {
                source.syncZones(parseFile("a::0:1 b::3:4"));
                answer.put("service_time", Instant.now().minusSeconds(3).toString());
              }
            });

    assertThat(runSync(proxy, parseFile("a::0:1 c::6:7")).exitCode()).isOne();
    assertThat(readState()).isEqualTo("x..x..x.");
  }
}

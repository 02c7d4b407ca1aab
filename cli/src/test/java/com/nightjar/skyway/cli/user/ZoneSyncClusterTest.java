package com.nightjar.skyway.cli.user;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.nightjar.skyway.api.FeedEvent;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.ZoneSync;
import com.nightjar.skyway.api.ZoneSyncAnswer;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.client.Feed;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.importer.ImportOptions;
import com.nightjar.skyway.importer.ZoneImporter;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanParts;
import com.nightjar.skyway.model.PublishedZone;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test has its own operator. A zone's index selects its place. */
class ZoneSyncClusterTest extends AbstractFlightClusterTest {
  private static final int MAX_PLAN_COUNT = 4;

  @Test
  void addsReplacesAndCancelsOnlyWhatDiffersInItsSource() throws IOException {
    String first = formatFile(formatZone("a", 0), formatZone("b", 1), formatZone("c", 2));
    String second = formatFile(formatZone("d", 3), formatZone("b", 4), formatZone("a", 0));
    assertThat(listActions(runSync("basic", first))).containsExactly("add a", "add b", "add c");
    runSync("basic", formatFile(formatZone("c", 5)), _ -> {}, "--source=other");

    assertThat(listActions(runSync("basic", first))).isEmpty();
    assertThat(listActions(runSync("basic", second, _ -> {}, "--source=ch", "--dry-run")))
        .isEqualTo(listActions(runSync("basic", second)))
        .containsExactly("add d", "replace b", "cancel c");
    assertThat(listClosedIndexes("basic")).containsExactly(0, 3, 4, 5);
    assertThat(listActions(runSync("basic", first)))
        .containsExactly("add c", "replace b", "cancel d");
    assertThat(listClosedIndexes("basic")).containsExactly(0, 1, 2, 5);
    assertThat(authority.listUnreplacedPlans("basic", "zones/oth", null).plans())
        .extracting(ListedPlan::reference)
        .containsExactly("zones/other/c");
  }

  /** Two zones exchange their areas, and a third is renamed. */
  @ParameterizedTest
  @CsvSource({"false, 5", "true, 6"})
  void interruptedRunOpensNothingAndIsCompletedByTheNext(boolean growsZones, int planCount)
      throws IOException {
    for (int savedCount = 0; savedCount < planCount; savedCount++) {
      interruptRun(growsZones, planCount, savedCount);
    }
  }

  private void interruptRun(boolean growsZones, int planCount, int savedCount) throws IOException {
    String operator = "interrupted-%b-%d".formatted(growsZones, savedCount);
    runSync(operator, formatFile(formatZone("a", 0), formatZone("b", 1), formatZone("c", 2)));
    String file =
        formatFile(formatZone("a", 1), formatZone("b", 0), formatZone("d", 2))
            .replace(".01", growsZones ? ".02" : ".01");
    AtomicInteger submissionCount = new AtomicInteger();

    CommandResult result =
        runSync(
            operator,
            file,
            plan -> {
              // A failure ends the command, so the plans before it must be saved by then.
              synchronized (submissionCount) {
                if (submissionCount.incrementAndGet() > savedCount) {
                  throw SubmissionProxy.createFailure(ErrorCode.UNAVAILABLE);
                }
                clients.submitPlan(plan);
              }
            },
            "--source=ch");

    assertThat(result.exitCode()).as("%s", result).isNotZero();
    assertThat(listClosedIndexes(operator)).containsOnly(0, 1, 2);
    assertThat(listActions(runSync(operator, file))).hasSize(planCount - savedCount);
    assertThat(listClosedIndexes(operator)).containsExactly(0, 1, 2);
  }

  /**
   * Both files close the same areas. The second run reads the closures and applies its changes at
   * every pair of points between the first run's plans.
   */
  @ParameterizedTest
  @CsvSource({
    "renamed,   a0,       b0,       a0",
    "exchanged, a0 b1,    a1 b0,    a0 b1",
    "moved,     a0 b1,    a1 c0,    a0 b1",
    "duplicate, a0 b0,    a0,       b0",
    "shifted,   a0 b0 c1, a0 b1 c1, a1 b0 c1"
  })
  void concurrentRunsNeverOpenWhatBothFilesClose(
      String name, String initial, String first, String second) throws IOException {
    assertThat(listZoneIndexes(second)).hasSameElementsAs(listZoneIndexes(first));
    for (int readCount = 0; readCount <= MAX_PLAN_COUNT; readCount++) {
      for (int applyCount = readCount; applyCount <= MAX_PLAN_COUNT; applyCount++) {
        String operator = "%s-%d-%d".formatted(name, readCount, applyCount);
        runSync(operator, formatZones(initial));

        assertThat(interleaveRuns(operator, first, second, readCount, applyCount))
            .as("open indexes of %s", operator)
            .isEmpty();

        runSync(operator, formatZones(second));
        assertThat(listClosedIndexes(operator)).isEqualTo(listZoneIndexes(second));
        assertThat(listActions(runSync(operator, formatZones(second)))).isEmpty();
      }
    }
  }

  /** Returns the indexes of {@code first} that were open at any step. */
  private Set<Integer> interleaveRuns(
      String operator, String first, String second, int readCount, int applyCount)
      throws IOException {
    SkywayClient client = clients.getClient(operator);
    List<PublishedZone> secondZones =
        importZones(client, operator, formatZones(second), client.readServiceTime());
    AtomicReference<ZoneSync> secondRun = new AtomicReference<>();
    AtomicInteger stepCount = new AtomicInteger();
    Set<Integer> openIndexes = new ConcurrentSkipListSet<>();
    Runnable runStep =
        () -> {
          int step = stepCount.getAndIncrement();
          if (step == readCount) {
            secondRun.set(
                client.prepareZoneSync(operator, "ch", secondZones, client.readServiceTime()));
          }
          if (step == applyCount) {
            RequestException _ =
                catchThrowableOfType(
                    RequestException.class, () -> secondRun.get().applyChanges((_, _) -> {}));
          }
          List<Integer> closed = listClosedIndexes(operator);
          listZoneIndexes(first).stream().filter(not(closed::contains)).forEach(openIndexes::add);
        };
    runSync(operator, formatZones(first), _ -> runStep.run(), "--source=ch");
    do {
      runStep.run();
    } while (stepCount.get() <= applyCount);
    return openIndexes;
  }

  @Test
  void defectiveFileReopensNothing() throws IOException {
    String[] zones =
        IntStream.range(0, 13)
            .mapToObj(index -> formatZone("z" + index, index))
            .toArray(String[]::new);
    String complete = formatFile(zones);
    runSync("defects", complete);
    zones[0] = formatZone("z0", 20);
    String page = formatFile(zones).replaceFirst("\\{", "{\"exceededTransferLimit\": true,");
    zones[1] = zones[1].replace("Polygon", "Blob");

    for (String file :
        List.of(
            "",
            formatFile(),
            complete.substring(0, complete.length() / 2),
            page,
            formatFile(zones),
            formatFile(zones[0]))) {
      assertThat(runSync("defects", file).exitCode()).as(file).isOne();
    }

    assertThat(listClosedIndexes("defects")).hasSize(14).startsWith(0, 1).endsWith(12, 20);
    runSync("defects", formatFile(zones[0]), _ -> {}, "--source=ch", "--max-cancellations=12");
    assertThat(listClosedIndexes("defects")).containsExactly(20);
  }

  @Test
  void invalidFileKeepsNoOtherZoneOpenAndReopensNothing() throws IOException {
    runSync("files", formatZones("a0"));

    CommandResult result =
        runSync("files", "", _ -> {}, "--source=ch", cluster.writeFile(formatZones("b1")));

    assertThat(result.exitCode()).as("%s", result).isOne();
    assertThat(listClosedIndexes("files")).containsExactly(0, 1);
  }

  @Test
  void fileWithoutZonesReopensTheLastOnesWithinAStatedLimit() throws IOException {
    runSync("last", formatZones("a0 b1"));
    assertThat(
            runSync("last", formatFile(), _ -> {}, "--source=ch", "--max-cancellations=1")
                .exitCode())
        .isOne();
    assertThat(
            listActions(
                runSync("last", formatFile(), _ -> {}, "--source=ch", "--max-cancellations=2")))
        .containsExactlyInAnyOrder("cancel a", "cancel b");

    runSync("last", formatZones("c2"));
    assertThat(listActions(postSync("last", formatFile() + ", \"max_cancellations\": 1")))
        .containsExactly("cancel c");
    assertThat(listClosedIndexes("last")).isEmpty();
  }

  @Test
  void nodeSyncsAFileLikeTheCommand() throws IOException {
    assertThat(listActions(postSync("http", formatZones("a0 b1 c2"))))
        .containsExactly("add a", "add b", "add c");
    assertThat(listActions(runSync("http", formatZones("a0 b1 c2")))).isEmpty();
    String text = ResponseJson.MAPPER.writeValueAsString(formatZones("a3 c2"));

    ZoneSyncAnswer dryRun = postSync("http", text + ", \"dry_run\": true");
    ZoneSyncAnswer truncated = postSync("http", text + ", \"max_cancellations\": 0");

    assertThat(listActions(dryRun)).containsExactly("replace a", "cancel b");
    assertThat(dryRun.session()).isNull();
    assertThat(truncated.defect()).endsWith("pass max_cancellations 1");
    assertThat(listClosedIndexes("http")).containsExactly(0, 1, 2, 3);
    assertThat(listActions(postSync("http", text))).containsExactly("replace a", "cancel b");
    for (String invalid : List.of("\"\"", "{}", "[", formatFile(), text + ", \"unknown\": 1")) {
      assertThatThrownBy(() -> postSync("http", invalid))
          .isInstanceOfSatisfying(
              RequestException.class,
              error ->
                  assertThat(error.getCode()).as(invalid).isEqualTo(ErrorCode.INVALID_REQUEST));
    }
    assertThat(listClosedIndexes("http")).containsExactly(2, 3);
    assertThat(listActions(postSync("http", formatZones("a0 b1 c2"))))
        .containsExactly("add b", "replace a");
    assertThat(listClosedIndexes("http")).containsExactly(0, 1, 2);
  }

  @Test
  void nodeExtractsAGzippedFileUpToItsLimit() throws IOException {
    SkywayClient client = clients.getClient("gzip");
    byte[] file = compressText(formatZones("a0") + " ".repeat(3 << 20));
    byte[] oversized = compressText(formatZones("a1") + " ".repeat(4 << 20));
    Function<byte[], ZoneSyncAnswer> postFile =
        content ->
            postFields(
                client,
                "gzip",
                "\"zones_base64\": \"%s\"".formatted(Base64.getEncoder().encodeToString(content)));

    assertThat(listActions(postFile.apply(file))).containsExactly("add a");
    assertThatThrownBy(() -> postFile.apply(oversized))
        .hasMessageContaining("limit of 4194304 bytes");
    assertThatThrownBy(() -> postFile.apply(Arrays.copyOf(file, file.length - 9)))
        .hasMessageContaining("not a valid gzip file");
  }

  @Test
  void nodeSyncsOnlyForTheSubjectOfATokenWithScopeConstraints() throws IOException {
    try (SkywayClient pilot = SkywayClient.connect(cluster.createConfig("pilot", 0))) {
      assertThatThrownBy(() -> postSync(pilot, "pilot", formatZones("a0")))
          .hasMessageContaining("expected scope constraints");
    }
    assertThatThrownBy(() -> postSync(authority, "pilot", formatZones("a0")))
        .hasMessageContaining("expected the token's subject");
  }

  @Test
  void earlierImportOfTheSameZoneIsNoChange() throws IOException {
    SkywayClient client = clients.getClient("earlier");
    Instant now = client.readServiceTime();
    // Ten minutes ago, the schedule had over a week left.
    String schedule =
        """
        "restriction": "PROHIBITED", "applicability": [{"endDateTime": "%s", "schedule": [
          {"day": ["ANY"], "startTime": "01:00:00Z", "endTime": "23:00:00Z"}]}], "name"
        """
            .formatted(now.plus(Duration.ofDays(7)).minusSeconds(300));
    String file = formatFile(formatZone("a", 0), formatZone("b", 1).replace("\"name\"", schedule));
    List<ZoneSync.Change> saved = new ArrayList<>();

    for (Instant time : List.of(now.minusSeconds(600), now.minusSeconds(480), now)) {
      List<PublishedZone> zones = importZones(client, "earlier", file, time);
      client
          .prepareZoneSync("earlier", "ch", zones, client.readServiceTime())
          .applyChanges((change, _) -> saved.add(change));
    }

    assertThat(saved).hasSize(2);
  }

  @Test
  void feedReportsReopeningOnlyOnceTheZoneLeavesTheFlight() throws Exception {
    Plan route = createRoute(46, 1800, 1);
    Reservation leg =
        new Reservation(CellSet.of(Cells.H3.latLngToCell(46, 30, 9)), 1, route.findFlightWindow());
    String start =
        clients.submitPlan(route.withEffects(List.of(leg), List.of(), List.of())).position();
    List<FeedEvent> events = new ArrayList<>();

    try (SkywayClient client = SkywayClient.connect(cluster.createConfig(route.operator(), 0));
        Feed feed = client.openFeed(start)) {
      for (String zone :
          List.of(
              formatZone("a", 30),
              formatZone("a", 30).replace(".01", ".02"),
              formatZone("b", 31))) {
        runSync("reopening", formatFile(zone));
        events.add(takePlanEvent(feed));
      }
    }

    assertThat(events)
        .extracting(FeedEvent::type)
        .containsExactly(FeedEvent.Type.CLOSURE, FeedEvent.Type.CLOSURE, FeedEvent.Type.REOPENED);
    assertThat(events.get(1).reopened()).isNull();
    assertThat(events.get(2).reopened()).containsExactly(events.get(1).plan().id());
    // No subscriber has read at this node, so it replays from its index.
    try (SkywayClient other = SkywayClient.connect(cluster.createConfig(route.operator(), 1));
        Feed replay = other.openFeed(events.get(1).position())) {
      assertThat(takePlanEvent(replay).reopened()).isEqualTo(events.get(2).reopened());
    }
  }

  private ZoneSyncAnswer postSync(String operator, String zones) {
    return postSync(clients.getClient(operator), operator, zones);
  }

  private ZoneSyncAnswer postSync(SkywayClient client, String operator, String zones) {
    return postFields(client, operator, "\"zones\": " + zones);
  }

  private static byte[] compressText(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(bytes)) {
      output.write(text.getBytes(StandardCharsets.UTF_8));
    }
    return bytes.toByteArray();
  }

  private static ZoneSyncAnswer postFields(SkywayClient client, String operator, String fields) {
    String body = "{\"operator\": \"%s\", \"source\": \"ch\", %s}".formatted(operator, fields);
    return client.callNode(
        client.getCluster().topology().nodes().get(1),
        "/v1/zones/sync",
        body.getBytes(StandardCharsets.UTF_8),
        ZoneSyncAnswer.class);
  }

  private static List<String> listActions(ZoneSyncAnswer answer) {
    assertThat(answer.defect()).isNull();
    return answer.changes().stream()
        .map(entry ->
            entry.action().name().toLowerCase(Locale.ROOT)
                + entry.reference().replace("zones/ch/", " "))
        .toList();
  }

  private CommandResult runSync(String operator, String file) throws IOException {
    return runSync(operator, file, _ -> {}, "--source=ch");
  }

  private CommandResult runSync(
      String operator, String file, Consumer<Plan> beforeSubmission, String... options)
      throws IOException {
    Stream<String> arguments =
        Stream.of("zones", "sync", cluster.writeFile(file), "--json", "--operator=" + operator);
    return clients
        .createProxy(operator, beforeSubmission)
        .runCommand(Stream.concat(arguments, Stream.of(options)).toArray(String[]::new));
  }

  private static List<String> listActions(CommandResult result) throws IOException {
    assertThat(result.exitCode()).as("%s", result).isZero();
    return result.parseLines().stream()
        .map(line ->
            line.path("action").asText()
                + line.path("reference").asText().replace("zones/ch/", " "))
        .toList();
  }

  /** Returns each index once for each active closure of it. */
  private List<Integer> listClosedIndexes(String operator) {
    return authority.listUnreplacedPlans(operator, null).plans().stream()
        .filter(listed -> !listed.plan().constraints().isEmpty())
        .map(listed -> Cells.H3.cellToLatLng(PlanParts.listCells(listed.plan()).getCell(0)))
        .map(location -> (int) Math.round(location.lng))
        .sorted()
        .toList();
  }

  private static List<PublishedZone> importZones(
      SkywayClient client, String operator, String file, Instant time) {
    ZoneImporter importer =
        new ZoneImporter(
            client.getAirspace(), ImportOptions.createForZones(null, null, Set.of()), time);
    importer.readFile(
        "zones", () -> new ByteArrayInputStream(file.getBytes(StandardCharsets.UTF_8)));
    return importer.createZones(operator, /* allowsNoZones= */ false);
  }

  /** Each word of {@code zones} is a name of one letter and an index. */
  private static String formatZones(String zones) {
    return formatFile(
        Stream.of(zones.split(" "))
            .map(zone -> formatZone(zone.substring(0, 1), Integer.parseInt(zone.substring(1))))
            .toArray(String[]::new));
  }

  private static List<Integer> listZoneIndexes(String zones) {
    return Stream.of(zones.split(" "))
        .map(zone -> Integer.valueOf(zone.substring(1)))
        .sorted()
        .toList();
  }

  private static String formatFile(String... zones) {
    return "{\"type\": \"FeatureCollection\", \"features\": [" + String.join(",", zones) + "]}";
  }

  private static String formatZone(String name, int index) {
    return """
    {"type": "Feature", "properties": {"name": "%s"}, "geometry": {"type": "Polygon",
     "coordinates": [[[%d, 46], [%<d.01, 46], [%<d, 46.01], [%<d, 46]]]}}
    """
        .formatted(name, index);
  }
}

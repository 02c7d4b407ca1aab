package com.nightjar.skyway.cli.user;

import static com.nightjar.skyway.cli.user.ZoneSource.createZone;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.importer.ImportOptions;
import com.nightjar.skyway.importer.Importer;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Window;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;

/**
 * A new source for each test. A file is written as words of the form {@code name:id:start:end}, or
 * {@code name:id} for an invalid zone. A state has a letter for each unit: {@code P} has {@link
 * #PERMITS}, {@code B} only binds emergencies, {@code x} is closed without either, and {@code .} is
 * open.
 */
abstract class AbstractZoneClusterTest extends AbstractFlightClusterTest {
  static final Permits PERMITS = new Permits(List.of("acme"), true);
  private static final Map<Permits, String> LETTER_BY_PERMITS =
      Map.of(PERMITS, "P", new Permits(List.of(), true), "B", Permits.NONE, "x");

  private final AtomicInteger operatorCount = new AtomicInteger();
  ZoneSource source;

  @BeforeEach
  void createSource() {
    String operator = "publisher-" + operatorCount.incrementAndGet();
    source = new ZoneSource(clients.getClient(operator), operator);
  }

  void submitEndedClosure(String reference, Permits permits, long endOffsetSeconds)
      throws IOException {
    Plan zone = importPlans(parseFile("R-12::0:1")).getFirst();
    long endSeconds = Instant.now().getEpochSecond() + endOffsetSeconds;
    Window window = Window.ofSeconds(endSeconds - 120, endSeconds);
    clients.submitPlan(
        Plan.ofConstraints(
            source.operator(),
            "zones/ch/" + reference,
            Closures.editPermits(
                List.of(zone.constraints().getFirst().withWindow(window)), _ -> permits)));
  }

  void cancelClosure(ListedPlan closure, String removal) {
    String operator = removal.equals("authority") ? "authority" : source.operator();
    SkywayClient client = removal.equals("authority") ? authority : source.client();
    assertThat(
            client
                .submitPlan(Plan.ofCancellation(operator, "reopened", List.of(closure.id())))
                .status())
        .isEqualTo(PlanStatus.ADMITTED);
  }

  SubmissionProxy createVersion5Proxy() {
    return createVersionProxy(5, _ -> {});
  }

  SubmissionProxy createVersionProxy(int clusterVersion, Consumer<Plan> beforeSubmission) {
    return createProxy(
        "/v1/status",
        answer -> answer.withObjectProperty("cluster_version").put("active", clusterVersion),
        beforeSubmission);
  }

  SubmissionProxy createProxy(String path, Consumer<ObjectNode> editAnswer) {
    return createProxy(path, editAnswer, _ -> {});
  }

  private SubmissionProxy createProxy(
      String path, Consumer<ObjectNode> editAnswer, Consumer<Plan> beforeSubmission) {
    return new SubmissionProxy(
        source.client(),
        cluster.cluster.getTopology().nodes().getFirst(),
        beforeSubmission,
        (target, answer) -> {
          if (target.equals(path)) {
            editAnswer.accept((ObjectNode) answer);
          }
          return answer;
        });
  }

  String readState() {
    List<ListedPlan> plans = source.listPlans();
    return IntStream.range(0, 8)
        .mapToObj(unit -> ZoneSource.findPermits(plans, unit, Instant.now()))
        .map(permits -> permits == null ? "." : LETTER_BY_PERMITS.get(permits))
        .collect(Collectors.joining());
  }

  List<Plan> importPlans(List<Map<String, Object>> zones) throws IOException {
    return new Importer(
            authority.getAirspace(),
            ImportOptions.createForZones(null, null, Set.of()),
            Instant.now())
        .importPlans(
            new ByteArrayInputStream(ResponseJson.formatResponse(ZoneSource.createFile(zones))),
            source.operator(),
            null);
  }

  CommandResult runSync(List<Map<String, Object>> zones, Consumer<Plan> beforeSubmission)
      throws IOException {
    return runSync(clients.createProxy(source.operator(), beforeSubmission), zones);
  }

  CommandResult runSync(SubmissionProxy proxy, List<Map<String, Object>> zones) throws IOException {
    String file =
        new String(
            ResponseJson.formatResponse(ZoneSource.createFile(zones)), StandardCharsets.UTF_8);
    return proxy.runCommand(
        "zones", "sync", cluster.writeFile(file), "--operator=" + source.operator(), "--source=ch");
  }

  CommandResult runAsSource(String... arguments) throws IOException {
    return clients
        .createProxy(source.operator(), _ -> {})
        .runCommand(
            Stream.concat(Stream.of(arguments), Stream.of("--operator=" + source.operator()))
                .toArray(String[]::new));
  }

  static List<Map<String, Object>> parseFile(String words) {
    return Stream.of(words.split(" "))
        .map(word -> word.split(":", -1))
        .map(fields ->
            fields.length == 1
                ? ZoneSource.INVALID_ZONE
                : fields.length == 2
                    ? ZoneSource.invalidateZone(createZone(fields[0], fields[1], 0, 1))
                    : createZone(
                        fields[0].replace('_', ' '),
                        fields[1],
                        Integer.parseInt(fields[2]),
                        Integer.parseInt(fields[3])))
        .toList();
  }
}

package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.AirspaceJson;
import com.nightjar.skyway.api.PlanReader;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.api.TimeFormat;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.PlanId;
import com.nimbusds.jose.JOSEException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.openqa.selenium.Keys;

/**
 * A secure cluster whose tokens come from an outside issuer, and plans in one slot on rings around
 * one cell in Dallas. Rings 8, 11 and 14 are the corridors c0 to c2.
 */
final class ConsoleFixture {
  static final long CELL = 0x8926cb91287ffffL;

  /** Links one corridor more than the limit. */
  static final String QUARANTINED_CONSTRAINT =
      "\"corridor_access\", \"at_least\": 1, \"corridors\": [\"c0\", \"c1\", \"c2\"]";

  private static final String WINDOW = "\"start\": 0, \"end\": 60";
  private static final Map<String, String> SCOPES_BY_OPERATOR =
      Map.of(
          "authority",
          "authority constraints",
          "inspector",
          "authority",
          "dispatcher",
          "authority plans",
          "pilot",
          "plans constraints",
          "city",
          "constraints",
          "ambulance",
          "emergency",
          "reader",
          "plans read",
          "admin",
          "configuration");

  final Instant slotStart = Instant.ofEpochSecond((Instant.now().getEpochSecond() / 60 + 600) * 60);
  final SecureCluster cluster;
  private final OutsideIssuer issuer;
  private final Airspace airspace;
  private final Map<String, SkywayClient> clientByOperator = new HashMap<>();

  ConsoleFixture(Path directory) throws Exception {
    String corridors =
        IntStream.range(0, 3)
            .mapToObj(index ->
                "{\"name\": \"c%d\", \"cells\": %s}".formatted(index, formatRing(8 + 3 * index)))
            .collect(Collectors.joining(", "));
    String airspaceJson =
        "{\"max_linked_corridors\": 2, \"corridor_networks\": [{\"name\": \"ring\", \"corridors\": [%s]}]}"
            .formatted(corridors);
    airspace =
        AirspaceJson.readFile(Files.writeString(directory.resolve("airspace"), airspaceJson));
    issuer = new OutsideIssuer(directory.resolve("issuer"));
    cluster = new SecureCluster(directory, 1, airspace, issuer.issuersJson);
  }

  void stopCluster() throws InterruptedException {
    clientByOperator.values().forEach(SkywayClient::close);
    cluster.nodes.stopAllNodes();
    issuer.close();
  }

  String signToken(String operator) throws JOSEException {
    return issuer.signToken(
        OutsideIssuer.createClaims("file", operator)
            .claim("scope", "openid " + SCOPES_BY_OPERATOR.getOrDefault(operator, "plans")));
  }

  void openPage(Browser browser, int nodeIndex, String fragment) {
    browser.driver.get("about:blank");
    browser.driver.get(cluster.getEndpoint(nodeIndex) + "/#/" + fragment);
  }

  void signIn(Browser browser, int nodeIndex, String operator, String fragment)
      throws JOSEException {
    browser.evaluateScript("location.protocol === 'https:' && sessionStorage.clear()");
    openPage(browser, nodeIndex, fragment);
    submitToken(browser, signToken(operator));
  }

  /** Assigns {@code token} to the field, which is faster than typing it. */
  static void submitToken(Browser browser, String token) {
    browser.driver.executeScript(
        "arguments[0].value = arguments[1]", browser.findElement("#token"), token);
    browser.findElement("#token").sendKeys(Keys.ENTER);
  }

  /**
   * Adds {@code faults} to the page, which shifts the service's time and delays or loses answers.
   */
  static void installFaults(Browser browser) {
    browser.driver.executeScript(
        """
        const sendRequest = window.fetch;
        window.faults = { serviceShiftMicros: 0 };
        window.fetch = async (url, options) => {
          if (options?.headers["Skyway-Deadline"]) {
            options.headers["Skyway-Deadline"] -= Math.round(faults.serviceShiftMicros / 1000);
          }
          const response = await sendRequest(url, options);
          if (url.startsWith("/v1/recovery")) {
            const recovery = await response.json();
            const millis = Date.parse(recovery.service_time) + faults.serviceShiftMicros / 1000;
            return Response.json({ ...recovery, service_time: new Date(millis) });
          }
          if (url.startsWith("/v1/closures?")) {
            await faults.onResponse?.();
          }
          return response;
        };
        """);
  }

  String signForeignToken() throws JOSEException {
    return issuer.forgeToken(OutsideIssuer.createClaims("file", "acme"));
  }

  SkywayClient getClient(String operator) throws IOException, JOSEException {
    SkywayClient client = clientByOperator.get(operator);
    if (client == null) {
      String token = signToken(operator);
      client = SkywayClient.connect(cluster.createConfig(operator, 0).withToken(() -> token));
      clientByOperator.put(operator, client);
    }
    return client;
  }

  void sendSignal(String signal, String... nodeNames) throws IOException, InterruptedException {
    for (String name : nodeNames) {
      String command =
          "kill -%s %d".formatted(signal, cluster.nodes.getProcess(name).getProcessId());
      assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
    }
  }

  PlanId submitPlan(String operator, String reference, PlanStatus expected, String... fields)
      throws IOException, JOSEException {
    String json =
        "{\"operator\": \"%s\", \"reference\": \"%s\", %s}"
            .formatted(operator, reference, String.join(", ", fields));
    PlanReader reader =
        new PlanReader(airspace.getConfig(), new TimeFormat.Relative(slotStart.getEpochSecond()));
    SubmitAnswer answer =
        getClient(operator).submitPlan(reader.parsePlan(json.getBytes(StandardCharsets.UTF_8)));
    assertThat(answer.status()).isEqualTo(expected);
    return answer.id();
  }

  static String formatRing(int distance) {
    return Cells.H3.gridRingUnsafe(CELL, distance).stream()
        .map(Cells::formatCell)
        .collect(Collectors.joining("\", \"", "[\"", "\"]"));
  }

  static String formatFlight(int ringDistance) {
    return "\"units\": 2, \"reservations\": [{\"cells\": %s, \"layers\": [1], %s}]"
        .formatted(formatRing(ringDistance), WINDOW);
  }

  static String formatConstraint(String typeAndFields) {
    return "\"constraints\": [{\"type\": %s, %s}]".formatted(typeAndFields, WINDOW);
  }

  static String formatTarget(PlanId id) {
    return "\"replaces\": [\"%s\"]".formatted(id);
  }
}

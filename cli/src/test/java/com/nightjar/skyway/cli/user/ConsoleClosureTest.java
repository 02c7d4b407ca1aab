package com.nightjar.skyway.cli.user;

import static com.nightjar.skyway.api.PlanStatus.ADMITTED;
import static com.nightjar.skyway.api.PlanStatus.EXCLUDED;
import static com.nightjar.skyway.cli.user.ConsoleFixture.formatConstraint;
import static com.nightjar.skyway.cli.user.ConsoleFixture.formatFlight;
import static com.nightjar.skyway.cli.user.ConsoleFixture.formatRing;
import static com.nightjar.skyway.cli.user.ConsoleFixture.formatTarget;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.ClosedArea;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Window;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.interactions.Actions;

/** The console calls an area closed exactly if it is. Each test has an area of its own. */
@Timeout(300)
final class ConsoleClosureTest {
  @TempDir static Path directory;
  private static Browser browser;
  private static ConsoleFixture fixture;
  private static int areaCount;

  private long cell;

  @BeforeAll
  static void startClusterAndBrowser() throws Exception {
    browser = new Browser();
    fixture = new ConsoleFixture(directory);
  }

  @AfterAll
  static void stopClusterAndBrowser() throws InterruptedException {
    try (var _ = browser) {
      if (fixture != null) {
        fixture.stopCluster();
      }
    }
  }

  @BeforeEach
  void openClosureForm() throws Exception {
    cell = Cells.H3.latLngToCell(32.5, -97 + 0.03 * areaCount++, 9);
    fixture.signIn(browser, 0, "authority", "airspace?center=" + Cells.formatCell(cell));
    browser.waitForText("#cell-panel", "No flight");
    ConsoleFixture.installFaults(browser);
    browser.findElement("#closure-form summary").sendKeys(Keys.ENTER);
  }

  @AfterEach
  void verifyThatNoScriptFailed() {
    assertThat(browser.takeErrors()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 30})
  void givesARetriedClosureItsWholeDuration(int minutes) throws Exception {
    shiftBrowserClock(-600);
    browser.driver.executeScript(
        "faults = { serviceShiftMicros: -600e6, onResponse: () => Promise.reject() }");
    browser.enterText("#closure-minutes", String.valueOf(minutes));
    closeArea("fire", "Freeze of 37 cells");
    browser.waitForText("#closure-outcome", "The outcome is unknown");
    shiftBrowserClock(0);
    browser.driver.executeScript("faults = { serviceShiftMicros: 0 }");
    Instant retryTime = Instant.now();

    closeArea("fire", "Freeze of 37 cells");

    browser.waitForScript("!document.querySelector('#closure-outcome .error')", "true");
    waitForFiling();
    assertThat(listClosures(Instant.now())).hasSize(1);
    assertThat(listClosures(retryTime.plusSeconds(60L * (minutes - 1)))).hasSize(1);
  }

  @Test
  void startsAClosureAtTheServicesTime() throws Exception {
    shiftBrowserClock(900);
    closeArea("fire", "Freeze of 37 cells");
    waitForFiling();
    assertThat(listClosures(Instant.now())).hasSize(1);
  }

  @Test
  void savesNoClosureThatArrivesAfterTheBrowsersTimeout() throws Exception {
    // To the node, each request looks as if a proxy had held it for the timeout of 20 s.
    browser.driver.executeScript(
        """
        const sendRequest = window.fetch;
        window.fetch = (url, options) => {
          if (options?.headers["Skyway-Deadline"]) {
            options.headers["Skyway-Deadline"] -= 21_000;
          }
          return sendRequest(url, options);
        };
        """);

    closeArea("fire", "Freeze of 37 cells");

    browser.waitForText("#closure-outcome", "Not closed", "This attempt saved nothing");
    assertThat(listClosures(Instant.now())).isEmpty();
  }

  @Test
  void keepsThePermitOfARepeatedClosureAndReopensAllOfIt() throws Exception {
    browser.enterText("#closure-minutes", "30");
    closeArea("parade", "for 30 minutes");
    waitForFiling();
    SkywayClient authority = fixture.getClient("authority");
    PlanId firstId = listClosures(Instant.now()).getFirst().plan();
    Plan first = authority.readPlan(firstId).plan();
    authority.submitPlan(
        first.withEffects(
            List.of(),
            Closures.editPermits(first.constraints(), _ -> new Permits(List.of("acme"), false)),
            List.of(firstId)));

    for (String minutes : List.of("60", "20")) {
      browser.enterText("#closure-minutes", minutes);
      closeArea("parade", "for %s minutes".formatted(minutes));
      waitForFiling();
      assertThat(listClosures(Instant.now())).hasSize(1);
      assertThat(listClosures(Instant.now().plusSeconds(45 * 60))).hasSize(1);
    }

    showPlan(listClosures(Instant.now()).getFirst().plan());
    browser.waitForText("#plan-detail", "with a permit for", "acme");
    reopenArea();
    browser.waitForText("#plan-detail", "holds no airspace", "reopened");
    assertThat(listClosures(Instant.now())).isEmpty();
  }

  @Test
  void refusesAWindowThatIsOver() throws Exception {
    browser.findElement("#slot-slider").sendKeys(Keys.HOME);
    browser.findElement("#closure-form select").sendKeys("At");
    browser.enterText("#closure-minutes", "1");
    browser.evaluateScript("window.confirm = () => true");
    browser.enterText("#closure-reason", "fire", Keys.ENTER);
    browser.waitForText("#closure-outcome", "Not sent", "is over");
  }

  @Test
  void reportsAFailureAfterAClickOnTheMap() throws Exception {
    closeAreaAndDelayResponse();
    new Actions(browser.driver).moveToElement(browser.findElement("#map"), 90, 0).click().perform();
    browser.evaluateScript("faults.loseResponse()");
    browser.waitForText("#closure-outcome", "The outcome is unknown");
    browser.evaluateScript("faults.onResponse = undefined");
    assertThat(browser.waitForText("#closure-outcome", "Closed:")).doesNotContain("unknown");
  }

  @Test
  void reportsAFailureOnAnotherPage() throws Exception {
    closeAreaAndDelayResponse();
    browser.driver.findElement(By.linkText("Plans")).click();
    browser.waitForText("main", "Find a plan");
    browser.evaluateScript("setTimeout(faults.loseResponse)");
    browser.acceptDialog("The outcome is unknown");
  }

  @Test
  void closesNoEarlierSelectionAfterARefusedLocation() throws Exception {
    browser.enterText("#location", "Atlantis", Keys.ENTER);
    browser.waitForText("#map-message", "expected a city");
    browser.evaluateScript("window.confirm = () => true");
    browser.enterText("#closure-reason", "fire", Keys.ENTER);
    browser.waitForText("#closure-outcome", "Select the area's center");
  }

  @Test
  void filesOneClosureForTwoPressesAndNamesItsPlace() throws Exception {
    for (int index = 0; index < 2; index++) {
      closeArea("fire", "Texas (32.");
      waitForFiling();
    }
    List<ClosedArea> closures = listClosures(Instant.now());
    assertThat(closures).hasSize(1);

    fixture.submitPlan("authority", "over", ADMITTED, formatTarget(closures.getFirst().plan()));
    assertThat(browser.waitForText("#closure-outcome", "Withdrawn:")).doesNotContain("reopen");
    closeArea("fire", "Freeze of 37 cells");
    browser.waitForText("#closure-outcome", "Closed:");
    assertThat(listClosures(Instant.now())).hasSize(1);
  }

  @Test
  void noticesWithdrawalUnderReferenceOfClosure() throws Exception {
    closeArea("fire", "Freeze of 37 cells");
    waitForFiling();
    PlanId id = listClosures(Instant.now()).getFirst().plan();
    String reference = fixture.getClient("authority").readPlan(id).plan().reference();
    fixture.submitPlan("authority", reference, ADMITTED, formatTarget(id));
    assertThat(browser.waitForText("#closure-outcome", "Withdrawn:")).doesNotContain("Closed:");
  }

  @Test
  void saysThatAnotherClosureRemains() throws Exception {
    submitFreeze("flood", Instant.now(), fixture.slotStart);
    showPlan(submitFreeze("fire", Instant.now(), fixture.slotStart));

    reopenArea();

    assertThat(browser.waitForText("#plan-detail", "holds no airspace", "stays closed by"))
        .doesNotContain("reopened");
  }

  @Test
  void leavesOneClosureAfterReload() throws Exception {
    closeArea("fire", "Freeze of 37 cells");
    waitForFiling();
    browser.driver.navigate().refresh();
    browser.waitForText("#cell-panel", "Closed until reopened");
    browser.findElement("#closure-form summary").sendKeys(Keys.ENTER);
    closeArea("fire", "Freeze of 37 cells");
    waitForFiling();

    assertThat(listClosures(Instant.now())).hasSize(1);
  }

  @Test
  void showsAndReopensWholeClosureOfCompactedCells() throws Exception {
    cell = Cells.H3.latLngToCell(35, -101, 9);
    String cells =
        Cells.H3.gridDisk(cell, 80).stream()
            .map(Cells::formatCell)
            .collect(Collectors.joining("\", \""));
    PlanId flight =
        fixture.submitPlan(
            "acme",
            "inside",
            ADMITTED,
            formatFlight(0).replace(formatRing(0), "[\"%x\"]".formatted(cell)));
    PlanId id =
        fixture.submitPlan(
            "authority",
            "wide",
            ADMITTED,
            formatConstraint("\"freeze\", \"cells\": [\"%s\"]".formatted(cells)));
    browser.driver.executeScript(
        """
        const color = getComputedStyle(document.documentElement).getPropertyValue("--freeze");
        const { beginPath, lineTo, stroke } = CanvasRenderingContext2D.prototype;
        window.freezeEdgeCount = 0;
        Object.assign(CanvasRenderingContext2D.prototype, {
          beginPath() { this.edgeCount = 0; beginPath.call(this); },
          lineTo(x, y) { this.edgeCount++; lineTo.call(this, x, y); },
          stroke() { freezeEdgeCount += this.strokeStyle === color ? this.edgeCount : 0; stroke.call(this); },
        });
        """);

    showFixtureSlot();
    browser.waitForText("#slot-panel", "Freeze of 19,441 cells");
    browser.waitForText("#cell-panel", "Closed until");
    browser.driver.executeAsyncScript("requestAnimationFrame(() => setTimeout(arguments[0]))");
    assertThat(browser.evaluateScript("freezeEdgeCount")).isEqualTo("0");
    cell = Cells.H3.gridRingUnsafe(cell, 80).getFirst();
    showFixtureSlot();
    browser.waitForScript("freezeEdgeCount > 0", "true");

    showPlan(id);
    browser.waitForText("#plan-detail tr[data-key='%s']".formatted(flight), "not cleared");
    reopenArea();
    browser.waitForText("#plan-detail", "reopened");
    assertThat(listClosures(fixture.slotStart)).isEmpty();
  }

  @Test
  void countsDescendantsOfHexagonsAndPentagons() {
    List<Long> parents = new ArrayList<>(Cells.H3.getPentagons(4));
    parents.addAll(Cells.H3.getRes0Cells());
    parents.addAll(Cells.H3.cellToChildren(parents.getFirst(), 5));

    Object counts =
        browser.driver.executeAsyncScript(
            "import('/console/cells.js').then(({ countCells }) => arguments[0].map((cell) => countCells([cell]))).then(arguments[1])",
            parents.stream().map(Cells::formatCell).toList());

    assertThat(counts)
        .isEqualTo(parents.stream().map(parent -> Cells.H3.cellToChildrenSize(parent, 9)).toList());
  }

  @Test
  void givesTheDateOfALaterClosureOfAReopenedArea() throws Exception {
    Instant laterStart = fixture.slotStart.plus(Duration.ofDays(21));
    submitFreeze("air show", laterStart, laterStart.plus(Duration.ofDays(1)));
    showPlan(submitFreeze("fire", Instant.now(), laterStart.plus(Duration.ofDays(2))));

    reopenArea();

    assertThat(
            browser.waitForText(
                "#plan-detail", "reopened", "will be closed by", formatTime(laterStart)))
        .doesNotContain("stays closed");
  }

  @Test
  void namesAFreezeInForceOnThePageOfAnEndedClosure() throws Exception {
    Instant now = Instant.now();
    submitFreeze("flood", now.minusSeconds(900), now.plusSeconds(3600));

    showPlan(submitFreeze("fire", now.minusSeconds(1200), now.minusSeconds(600)));

    browser.waitForText("#plan-detail", "This closure has ended", "stays closed by");
  }

  @Test
  void namesAClosedCorridorOnThePageOfACancelledClosure() throws Exception {
    cell = Cells.H3.gridRingUnsafe(ConsoleFixture.CELL, 14).getFirst();
    long startSeconds = fixture.slotStart.until(Instant.now()).toSeconds();
    PlanId corridorClosure =
        fixture.submitPlan(
            "authority",
            "works",
            ADMITTED,
            "\"constraints\": [{\"type\": \"corridor_closure\", \"corridors\": [\"c2\"], \"start\": %d, \"end\": 0}]"
                .formatted(startSeconds));
    showPlan(submitFreeze("fire", Instant.now(), fixture.slotStart));

    reopenArea();

    browser.waitForText("#plan-detail", "closure withdrawn", "stays closed by");
    fixture.submitPlan("authority", "over", ADMITTED, formatTarget(corridorClosure));
  }

  @Test
  void saysThatACellIsClosedUntilTheLastSlotOfConsecutiveFreezes() throws Exception {
    Instant start = fixture.slotStart;
    submitFreeze("first", start, start.plusSeconds(72));
    submitFreeze("second", start.plusSeconds(150), start.plusSeconds(612));
    submitFreeze("after a gap", start.plusSeconds(720), start.plusSeconds(900));

    showFixtureSlot();

    browser.waitForText(
        "#cell-panel .notice", "Closed until " + formatTime(start.plusSeconds(660)));
  }

  @Test
  void findsTheEndOfFreezesBeyondTheLastBookableDay() throws Exception {
    Instant start = fixture.slotStart.plus(Duration.ofDays(40));
    Instant end = start.plus(Duration.ofDays(2000));
    submitFreeze("first", fixture.slotStart, start);
    submitFreeze("second", start, end);

    for (Instant time : List.of(fixture.slotStart, start)) {
      showSlot(time);
      browser.waitForText("#slot-panel", formatTime(time));
      browser.waitForText("#cell-panel", "Closed until " + formatTime(end));
    }
  }

  @Test
  void hatchesTheAreaThatWasNotRead() throws Exception {
    // The share of painted pixels in a square that has no label or selection.
    String paintedShare =
        """
        ((x) => {
          const canvas = document.querySelector(".leaflet-cells-pane canvas");
          const { data } = canvas.getContext("2d").getImageData(x * canvas.width, canvas.height / 2, 16, 16);
          return data.filter((value, index) => index % 4 === 3 && value > 0).length / 256;
        })\
        """;
    browser.waitForScript("document.querySelector('#unread-label').hidden", "true");

    browser.evaluateScript("location.hash = '#/airspace?center=32.5,-97&zoom=11.25'");
    browser.waitForText("#slot-panel", "These figures omit the hatched area");
    browser.waitForText("#unread-label", "not read, and may be closed");
    browser.waitForScript(paintedShare + "(0.1) === 1 / 8", "true");
    browser.saveScreenshot("partial-grid");

    browser.findElement("#overview").click();
    browser.waitForText("#slot-panel", "newest active plans");
    browser.waitForText("#unread-label", "not read, and may be closed");
    browser.waitForScript(paintedShare + "(0.1) === 1 / 8", "true");
  }

  @Test
  void saysThatAPastSlotLacksCancelledClosures() throws Exception {
    showFixtureSlot();
    assertThat(browser.waitForText("#slot-panel", formatTime(fixture.slotStart)))
        .doesNotContain("has passed");

    showSlot(Instant.now().minusSeconds(300));

    for (String panel : List.of("#slot-panel", "#cell-panel")) {
      browser.waitForText(panel, "This slot has passed", "since cancelled", "skyway inquiry");
    }
  }

  @Test
  void listsEveryPageOfTheFlightsInsideAClosure() throws Exception {
    String flight = formatFlight(0).replace(formatRing(0), "[\"%x\"]".formatted(cell));
    fixture.submitPlan("acme", "first page", ADMITTED, flight);
    fixture.submitPlan("acme", "second page", ADMITTED, flight);
    browser.driver.executeScript(
        """
        const sendRequest = window.fetch;
        window.fetch = (url, options) => sendRequest(url.replace("limit=1000&", "limit=1&"), options);
        """);

    showPlan(submitFreeze("fire", fixture.slotStart, fixture.slotStart.plusSeconds(60)));

    browser.waitForText("#plan-detail", "At least 1 active flight", "first page");
    browser.findElement("#more-flights").sendKeys(Keys.ENTER);
    browser.waitForText("#plan-detail", "2 active flights", "first page", "second page");
  }

  @Test
  void explainsThatAPassedTakeOffBindsOnlyAnAircraftOnTheGround() throws Exception {
    long nowSeconds = fixture.slotStart.until(Instant.now()).toSeconds();
    String reservation = "{\"cells\": [\"%x\"], \"layers\": [%d], \"start\": %d, \"end\": %d}";
    PlanId id =
        fixture.submitPlan(
            "acme",
            "airborne",
            ADMITTED,
            "\"reservations\": [%s, %s]"
                .formatted(
                    reservation.formatted(cell, 0, nowSeconds - 300, nowSeconds - 200),
                    reservation.formatted(cell, 1, nowSeconds - 200, nowSeconds + 900)));

    showPlan(id);

    assertThat(browser.waitForText("#plan-detail", "take-off passed", "in the air may continue"))
        .doesNotContain("not cleared");
    browser.waitForText("#plan-list tr[data-key='%s']".formatted(id), "only if airborne");
    browser.saveScreenshot("airborne");
  }

  @Test
  void marksAFlightUnderAClosure() throws Exception {
    PlanId flight = fixture.submitPlan("acme", "covered", ADMITTED, formatFlight(1));
    PlanId closure =
        fixture.submitPlan(
            "authority",
            "fire",
            ADMITTED,
            formatConstraint("\"freeze\", \"cells\": " + formatRing(1)));
    fixture.signIn(browser, 0, "acme", "plans?id=" + flight);
    browser.waitForText("#plan-detail", "not cleared", "Do not take off");
    browser.waitForText("tr[data-key='%s']".formatted(flight), "not cleared");
    fixture.submitPlan("authority", "over", ADMITTED, formatTarget(closure));
    browser.waitForText("#plan-detail .badge.admitted", "admitted");
  }

  @Test
  void listsTheFlightsInsideAClosureWithTheirClearance() throws Exception {
    String cells = "\"cells\": [\"%s\"]".formatted(Cells.formatCell(cell));
    String reservations =
        "\"reservations\": [{%s, \"layers\": [1], \"start\": 630, \"end\": 900}]".formatted(cells);
    PlanId flight = fixture.submitPlan("acme", "same slot", ADMITTED, reservations);
    PlanId emergency =
        fixture.submitPlan("ambulance", "rescue", ADMITTED, reservations, "\"emergency\": true");
    PlanId closure =
        fixture.submitPlan(
            "authority",
            "fire",
            ADMITTED,
            "\"constraints\": [{\"type\": \"freeze\", %s, \"start\": 0, \"end\": 610}]"
                .formatted(cells));
    browser.evaluateScript("location.hash = '#/plans?id=%s'".formatted(closure));

    String row = "#plan-detail tr[data-key='%s']";
    browser.waitForText(row.formatted(flight), "not cleared");
    assertThat(browser.waitForText(row.formatted(emergency), "rescue"))
        .doesNotContain("not cleared");
    showPlan(emergency);
    browser.waitForText("#plan-detail", "may cross airspace that is closed by");
  }

  @Test
  void showsPermitsContactsAndVersions() throws Exception {
    String cells = "\"cells\": [\"%x\"]".formatted(cell);
    String reservations =
        "\"reservations\": [{%s, \"layers\": [1], \"start\": 0, \"end\": 60}]".formatted(cells);
    String aircraft = "\"aircraft_id\": \"N123AB\", \"contact\": \"+1 555 0100\"";
    PlanId first = fixture.submitPlan("acme", "first", ADMITTED, reservations);
    PlanId second =
        fixture.submitPlan("acme", "second", ADMITTED, reservations, formatTarget(first));
    PlanId third =
        fixture.submitPlan("acme", "third", ADMITTED, reservations, aircraft, formatTarget(second));
    PlanId permitted = fixture.submitPlan("bolt", "survey", ADMITTED, reservations);
    PlanId closure =
        fixture.submitPlan(
            "authority",
            "airport",
            ADMITTED,
            ConsoleFixture.formatConstraint(
                "\"freeze\", %s, \"exempt_operators\": [\"bolt\"], \"binds_emergencies\": true"
                    .formatted(cells)));
    String row = "#plan-detail tr[data-key='%s']";

    showPlan(closure);

    browser.waitForText("#plan-detail", "also for emergencies, with a permit for", "bolt");
    browser.waitForText(row.formatted(third), "not cleared", "N123AB", "+1 555 0100");
    assertThat(browser.waitForText(row.formatted(permitted), "admitted"))
        .doesNotContain("not cleared");

    fixture.signIn(browser, 0, "acme", "plans?id=" + second);

    browser.waitForText(row.formatted(first), "Amended");
    browser.waitForText(row.formatted(third), "not cleared");
    browser.setViewportWidth(390);
    try {
      browser.waitForScript(
          "[...document.querySelectorAll('.scrollable')].every(table => table.scrollWidth <= table.clientWidth)",
          "true");
    } finally {
      browser.evaluateScript("document.querySelector('#plan-detail table').scrollIntoView()");
      browser.saveScreenshot("versions");
      browser.setViewportWidth(0);
    }
    fixture.submitPlan("authority", "withdrawal", ADMITTED, formatTarget(third));
    browser.waitForText(row.formatted(third), "Withdrawn by");
    showPlan(closure);
    assertThat(browser.waitForText("#plan-detail", "also for emergencies")).doesNotContain("bolt");
  }

  @Test
  void showsTheConfiguredCapacityOfTheSelectedSlot() throws Exception {
    String change =
        "\"change\": {\"base_version\": %d, \"airspace\": {\"capacities\": [{\"cells\": [\"%s\"], \"capacity\": %d}]%s}}";
    String cellText = Cells.formatCell(cell);
    fixture.submitPlan("admin", "raise", ADMITTED, change.formatted(0, cellText, 12, ""));
    fixture.submitPlan(
        "admin",
        "close",
        ADMITTED,
        change.formatted(1, cellText, 0, ", \"start\": \"%s\"".formatted(fixture.slotStart)));
    assertThat(browser.waitForText("#cell-panel", "12 units")).doesNotContain("Closed");
    browser.evaluateScript(
        "location.hash = '#/airspace?center=%s&time=%s'".formatted(cellText, fixture.slotStart));
    browser.waitForText("#cell-panel", "Closed", "0 units");
    browser.waitForText("#slot-panel", "1 cell of capacity 0");
  }

  @Test
  void omitsThePartsOfAPlanThatDoNotApplyToTheCell() throws Exception {
    String freeze =
        "{\"type\": \"freeze\", \"cells\": [\"%s\"], \"start\": 0"
            .formatted(Cells.formatCell(cell));
    String otherDay = fixture.slotStart.atOffset(ZoneOffset.UTC).getDayOfWeek().plus(3).name();
    String constraints =
        """
        "constraints": [%s, "layers": [0]}, %s, "layers": [2, 3], "schedule": {"time_zone": "Z",
          "periods": [{"days": ["%s"], "start": "08:00", "end": "18:00"}]}}]
        """
            .formatted(freeze, freeze, otherDay.substring(0, 3).toLowerCase(Locale.ROOT));
    fixture.submitPlan("pilot", "zones", ADMITTED, constraints, formatFlight(5));

    showFixtureSlot();

    assertThat(browser.waitForText("#cell-panel", "Layers 0 closed"))
        .doesNotContain("Layers 2, 3 closed")
        .contains("No flight");
  }

  @Test
  void drawsAFlightWithTheDefaultNoiseLevel() throws Exception {
    String cells = "\"cells\": [\"%s\"]".formatted(Cells.formatCell(cell));
    fixture.submitPlan(
        "authority",
        "quiet",
        ADMITTED,
        formatConstraint("\"noise_cap\", \"limit_db\": 40, " + cells));
    PlanId id =
        fixture.submitPlan(
            "acme",
            "loud",
            EXCLUDED,
            formatFlight(0).replace("\"cells\": " + formatRing(0), cells));
    browser.evaluateScript("location.hash = '#/plans?id=%s'".formatted(id));
    assertThat(browser.waitForText(".hyperedge", "sets the limit")).contains("default level");
  }

  @Test
  void showsACorridorThatIsAddedWhileThePageIsOpen() throws Exception {
    browser.driver.executeScript(
        """
        const sendRequest = window.fetch;
        const network = { name: "added", corridors: [{ name: "new-lane", cells: [arguments[0]] }] };
        window.fetch = async (url, options) => {
          const response = await sendRequest(url, options);
          return url.startsWith("/v1/airspace")
            ? Response.json({ ...(await response.json()), corridor_networks: [network] })
            : response;
        };
        """,
        Cells.formatCell(cell));
    assertThat(browser.waitForText("#cell-panel", "Corridors")).contains("new-lane");
  }

  private PlanId submitFreeze(String reference, Instant start, Instant end) throws Exception {
    return fixture.submitPlan(
        "authority",
        reference,
        ADMITTED,
        "\"constraints\": [{\"type\": \"freeze\", \"cells\": [\"%x\"], \"start\": %d, \"end\": %d}]"
            .formatted(
                cell,
                fixture.slotStart.until(start).toSeconds(),
                fixture.slotStart.until(end).toSeconds()));
  }

  private static void showPlan(PlanId id) {
    browser.evaluateScript("location.hash = '#/plans?id=%s'".formatted(id));
  }

  private static void reopenArea() throws InterruptedException {
    browser.findElement("#reopen").click();
    browser.acceptDialog("Withdraw this plan");
  }

  private static String formatTime(Instant time) {
    return time.toString().replace('T', ' ').replace("Z", "");
  }

  private void showFixtureSlot() {
    showSlot(fixture.slotStart);
  }

  private void showSlot(Instant time) {
    browser.evaluateScript(
        "location.hash = '#/airspace?center=%s&time=%s'".formatted(Cells.formatCell(cell), time));
  }

  private static void shiftBrowserClock(int seconds) {
    browser.evaluateScript("Date.now = () => new Date().getTime() + " + 1000 * seconds);
  }

  private static void closeArea(String reason, String expectedQuestion)
      throws InterruptedException {
    browser.enterText("#closure-reason", reason, Keys.ENTER);
    browser.acceptDialog(expectedQuestion);
  }

  private static void closeAreaAndDelayResponse() throws InterruptedException {
    browser.driver.executeScript(
        """
        faults.onResponse = () => new Promise((_, reject) => {
          faults.loseResponse = reject;
          faults.onResponse = () => Promise.reject();
        });
        """);
    closeArea("fire", "Freeze of 37 cells");
    browser.waitForScript("Boolean(faults.loseResponse)", "true");
  }

  private static void waitForFiling() throws InterruptedException {
    browser.waitForScript("document.querySelector('#closure-form button').disabled", "false");
    browser.waitForText("#closure-outcome", "or reopen");
  }

  private List<ClosedArea> listClosures(Instant time) throws Exception {
    SkywayClient client = fixture.getClient("authority");
    Window window = Window.ofSeconds(time.getEpochSecond(), time.getEpochSecond() + 1);
    return client.readOccupancy(CellSet.of(cell), window).closed();
  }
}

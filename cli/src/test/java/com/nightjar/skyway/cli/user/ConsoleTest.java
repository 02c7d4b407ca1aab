package com.nightjar.skyway.cli.user;

import static com.nightjar.skyway.api.PlanStatus.ADMITTED;
import static com.nightjar.skyway.api.PlanStatus.EXCLUDED;
import static com.nightjar.skyway.api.PlanStatus.QUARANTINED;
import static com.nightjar.skyway.cli.user.ConsoleFixture.QUARANTINED_CONSTRAINT;
import static com.nightjar.skyway.cli.user.ConsoleFixture.formatConstraint;
import static com.nightjar.skyway.cli.user.ConsoleFixture.formatFlight;
import static com.nightjar.skyway.cli.user.ConsoleFixture.formatRing;
import static com.nightjar.skyway.cli.user.ConsoleFixture.formatTarget;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.PlanId;
import com.nimbusds.jose.JOSEException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.interactions.Actions;

/**
 * Uses the console of a secure cluster in Chromium. Screenshots go to target/screenshots. The tests
 * share the cluster, so those that disturb it run last.
 */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class ConsoleTest {
  private static final String HOSTILE_OPERATOR = "<img src=x onerror=alert(1)>";
  private static final String HOSTILE_REFERENCE = "</textarea><script>alert('é')</script>&amp;";
  private static final String CELL = Cells.formatCell(ConsoleFixture.CELL);

  /** A ring outside every view of the tests. */
  private static final int DISTANT_RING = 80;

  @TempDir static Path directory;
  private static Browser browser;
  private static ConsoleFixture fixture;
  private static PlanId excluded;

  @BeforeAll
  static void startClusterAndBrowser() throws Exception {
    browser = new Browser();
    fixture = new ConsoleFixture(directory);
    fixture.submitPlan(HOSTILE_OPERATOR, HOSTILE_REFERENCE, ADMITTED, formatFlight(0));
    fixture.submitPlan("bolt", "private", ADMITTED, formatFlight(0));
    excluded = fixture.submitPlan("acme", "third", EXCLUDED, formatFlight(0));
    for (String constraint :
        List.of(
            "\"capacity_cap\", \"limit\": 1, \"cells\": " + formatRing(2),
            "\"freeze\", \"cells\": " + formatRing(5),
            "\"corridor_closure\", \"at_least\": 1, \"corridors\": [\"c0\", \"c1\"]")) {
      fixture.submitPlan("authority", HOSTILE_REFERENCE, ADMITTED, formatConstraint(constraint));
    }
  }

  @AfterAll
  static void stopClusterAndBrowser() throws InterruptedException {
    try (var _ = browser) {
      if (fixture != null) {
        fixture.stopCluster();
      }
    }
  }

  @AfterEach
  void verifyThatNoMarkupWasInjected(TestInfo test) throws IOException {
    browser.saveScreenshot(test.getTestMethod().orElseThrow().getName());
    Object injectedCount =
        browser.driver.executeScript(
            "sessionStorage.clear(); return document.querySelectorAll('[onerror], body script').length");
    assertThat(injectedCount).isEqualTo(0L);
    assertThat(browser.takeErrors()).isEmpty();
  }

  @Test
  void requiresValidTokenAndKeepsItForTheTabOnly() throws Exception {
    fixture.openPage(browser, 0, "cluster");
    submitToken(fixture.signForeignToken());
    browser.waitForText(".error", "This cluster does not accept the token");
    assertThat(browser.evaluateScript("sessionStorage.length")).isEqualTo("0");
    submitToken("a.b." + "c".repeat(20_000));
    browser.waitForText(".error", "expected a JWT");
    submitToken(fixture.cluster.signToken("acme", Instant.now().minusSeconds(3600)));
    browser.waitForText(".error", "The token has expired");
    submitToken(fixture.cluster.signToken(HOSTILE_OPERATOR));
    browser.waitForText("#identity", HOSTILE_OPERATOR);

    browser.driver.navigate().refresh();
    browser.waitForText("#summary", "of 3");
    assertThat(browser.evaluateScript("localStorage.length + document.cookie")).isEqualTo("0");
    browser.findElement("#sign-out").click();
    browser.waitForText("main", "Sign in");
    assertThat(browser.evaluateScript("sessionStorage.length")).isEqualTo("0");
  }

  @Test
  void leadsFromTheOverviewToPlacesAndSlots() throws Exception {
    signIn(0, "authority", "airspace");
    browser.waitForText("#slot-panel", "Dallas, Texas");
    browser.waitForText("#map", "Denver", "Seattle");
    browser.saveScreenshot("overview");
    browser.findElement("#find-traffic").click();
    browser.waitForText("#slot-panel", "Dallas, Texas", "1 cell with load, 1 full");
    browser.waitForText(
        "#slot-panel", "Cap of 1 unit on 12 cells", "Freeze of 30 cells", "1 of c0, c1");
    browser.enterText("#location", "Los Angeles", Keys.ENTER);
    browser.waitForText("#slot-panel", "Los Angeles, California");
    browser.enterText("#location", "portland, maine ", Keys.ENTER);
    browser.waitForText("#slot-panel", "Portland, Maine");
    browser.enterText("#location", "32.777 -96.797", Keys.ENTER);
    browser.waitForText("#slot-panel", "Dallas, Texas");
    browser.enterText("#location", CELL, Keys.ENTER);
    browser.waitForText("#cell-panel", "4 of 4 units", HOSTILE_OPERATOR, "bolt");
    browser.waitForScript(
        """
        [...document.querySelectorAll(".leaflet-cells-pane canvas")].map((canvas) =>
          canvas.getContext("2d").getImageData(canvas.width / 2, canvas.height / 2, 1, 1).data.join())
        """,
        "229,72,77");
    browser.saveScreenshot("map");

    browser.findElement("#slot-slider").sendKeys(Keys.ARROW_RIGHT);
    browser.waitForText("#slot-panel", "0 cells with load", "0 constraints");
    browser.findElement("#slot-slider").sendKeys(Keys.ARROW_LEFT);
    browser.waitForText("#cell-panel", "4 of 4 units");
    new Actions(browser.driver).moveToElement(browser.findElement("#map"), 60, 0).click().perform();
    browser.waitForText("#cell-panel", "No flight");
    browser.enterText("#location", HOSTILE_OPERATOR, Keys.ENTER);
    browser.waitForText(".map .error", HOSTILE_OPERATOR, "expected a city");
  }

  @Test
  void followsTheTypedTimeAndTheClock() throws Exception {
    signIn(0, "acme", "airspace?center=" + CELL);
    browser.waitForText("#slot-panel", "0 cells with load");
    ConsoleFixture.installFaults(browser);
    browser.evaluateScript(
        "faults.serviceShiftMicros = "
            + ChronoUnit.MICROS.between(Instant.now(), fixture.slotStart));
    browser.waitForText("#slot-panel", "1 full");

    browser.findElement("#slot-time").sendKeys(Keys.ARROW_UP);
    String typedTime = browser.evaluateScript("document.querySelector('#slot-time').value");
    browser.waitForScript("decodeURIComponent(location.hash)", "time=" + typedTime);
  }

  @Test
  void restoresTheViewAndWorksByKeyboardOnNarrowScreen() throws Exception {
    browser.setViewportWidth(320);
    try {
      signIn(0, "authority", formatMapFragment());
      browser.waitForText("#cell-panel", "4 of 4 units");
      browser.findElement("#map").sendKeys("+");
      browser.findElement("#layer").sendKeys("1");
      String fragment = browser.waitForScript("location.hash", "layer=1", "zoom=", "cell=" + CELL);
      assertNoHorizontalOverflow();
      browser.waitForScript(
          "document.querySelector('#show-cell-panel').getBoundingClientRect().bottom <= innerHeight",
          "true");
      browser.saveScreenshot("narrow-map");
      browser.findElement("#show-cell-panel").click();
      browser.waitForScript(
          "document.querySelector('#cell-panel').getBoundingClientRect().top < innerHeight",
          "true");
      browser.findElement("#cell-panel a").sendKeys(Keys.ENTER);
      browser.waitForText("#explanation", "Admitted");
      browser.waitForScript(
          "document.querySelector('#explanation').getBoundingClientRect().top < innerHeight",
          "true");
      assertNoHorizontalOverflow();
      browser.driver.navigate().back();
      browser.waitForText("#cell-panel", "4 of 4 units");
      assertThat(browser.evaluateScript("location.hash"))
          .endsWith(fragment.replaceAll(".*&zoom", "&zoom"));

      browser.evaluateScript(
          "location.hash = '%s'".formatted(fragment.replace("&cell=" + CELL, "")));
      browser.waitForText("#cell-panel", "Select a cell");
      browser.findElement("#map").sendKeys(Keys.ENTER);
      browser.waitForText("#cell-panel", CELL);
    } finally {
      browser.setViewportWidth(0);
    }
  }

  @Test
  void findsPlansAndDrawsTheHyperedgeWithLabelsAsText() throws Exception {
    signIn(0, "authority", "plans");
    browser.enterText("#search-text", "THIRD ", Keys.ENTER);
    browser.waitForText("#plan-list", "Search result", "acme");
    browser.findElement(formatRowSelector(excluded) + " a").click();
    browser.waitForText("#explanation", "3 flights need 6 units, the capacity is 4");
    browser.waitForText(".hyperedge", "Hyperedge of 3 plans", "6 > 4", "<img src=x", "bolt");
    browser.waitForText("#plan-list", "Search result");
    assertThat(browser.driver.findElements(By.className("member"))).hasSize(3);
    browser.saveScreenshot("hyperedge");

    browser.enterText("#operator", HOSTILE_OPERATOR);
    browser.enterText("#search-text", HOSTILE_REFERENCE, Keys.ENTER);
    browser.waitForText("#plan-list", "Search result", HOSTILE_REFERENCE);
    browser.findElement("#plan-list a").click();
    browser.waitForText("#plan-detail", "Admitted", HOSTILE_OPERATOR, HOSTILE_REFERENCE);
    browser.enterText("#search-text", shortenId(excluded), Keys.ENTER);
    browser.waitForText("#plan-list", "Search result", "third");
  }

  @Test
  void listsTheNewestPlansAfterBurstWithoutGap() throws Exception {
    SkywayClient client = fixture.getClient("burst");
    List<String> expectedIds =
        IntStream.range(0, 450)
            .mapToObj(index ->
                client.submitPlanAsync(
                    SecureCluster.createFlight("burst", "r" + index, 30, 5, false)))
            .toList()
            .stream()
            .map(CompletableFuture::join)
            .sorted(Comparator.comparing(SubmitAnswer::position).reversed())
            .limit(15)
            .map(answer -> answer.id().toString())
            .toList();

    signIn(0, "burst", "plans");

    browser.waitForScript(
        "[...document.querySelectorAll('#plan-list a')].map((link) => link.title).join()",
        String.join(",", expectedIds));
  }

  @Test
  void hidesOtherOperatorsFlightsAndShowsTheirConstraints() throws Exception {
    signIn(0, "acme", "plans?id=" + excluded);
    browser.waitForText(".hyperedge", "another operator", "acme");
    browser.waitForText("#plan-list", "third");
    assertThat(browser.driver.getPageSource()).doesNotContain("bolt", "onerror", "private");

    browser.driver.findElement(By.linkText(CELL)).click();
    browser.waitForText("#slot-panel", "1 full", "Freeze of 30 cells");
    browser.waitForText("#cell-panel", "4 of 4 units", "No flight of yours");
    browser.findElement("#slot-panel a").click();
    assertThat(browser.waitForText("#plan-detail", "Your flights inside")).doesNotContain("Reopen");
    browser.driver.findElement(By.linkText("Quarantine")).click();
    browser.waitForText("#queue", "only your own", "None.");
  }

  @Test
  void showsWhoReplacedPlanAndKeepsTheFocusAcrossRefreshes() throws Exception {
    String flight = formatFlight(DISTANT_RING);
    PlanId original = fixture.submitPlan("kite", "original", ADMITTED, flight);
    PlanId amendment =
        fixture.submitPlan("kite", "delayed", ADMITTED, flight, formatTarget(original));
    PlanId late = fixture.submitPlan("kite", "late", EXCLUDED, flight, formatTarget(original));
    signIn(0, "kite", "plans?id=" + late);
    browser.waitForText("#plan-detail", "Did not replace");
    browser.waitForText(
        formatRowSelector(original), "holds no airspace", "Amended by kite", "delayed");
    browser.waitForText(formatRowSelector(amendment), "admitted");
    browser.findElement(formatRowSelector(amendment) + " a").sendKeys(Keys.SHIFT);
    browser.evaluateScript("getSelection().selectAllChildren(document.activeElement)");

    fixture.submitPlan("authority", "storm", ADMITTED, formatTarget(amendment));

    browser.waitForText(
        formatRowSelector(amendment), "holds no airspace", "Withdrawn by authority", "storm");
    assertThat(browser.evaluateScript("document.activeElement.title + getSelection()"))
        .isEqualTo(amendment + shortenId(amendment));
    signIn(0, "inspector", "plans?id=" + amendment);
    browser.waitForText("#plan-detail", "holds no airspace", "Withdrawn by authority", "storm");
  }

  @Test
  void closesAreaListsItsFlightsAndReopensIt() throws Exception {
    signIn(0, "authority", formatMapFragment());
    // The second closure has the same inputs as the first, which was withdrawn.
    for (int index = 0; index < 2; index++) {
      assertThat(browser.waitForText("#cell-panel", "4 of 4 units")).doesNotContain("Closed");
      browser.findElement("#closure-form summary").sendKeys(Keys.ENTER);
      browser.enterText("#closure-reason", HOSTILE_OPERATOR, Keys.ENTER);
      browser.acceptDialog("Freeze of 37 cells");
      browser.waitForText("#cell-panel", "Closed until reopened", ": " + HOSTILE_OPERATOR);
      browser.findElement("#closure-outcome a").sendKeys(Keys.ENTER);
      browser.waitForText("#plan-detail", "2 active flights", "bolt", "private");
      browser.saveScreenshot("closure");
      browser.findElement("#reopen").click();
      browser.acceptDialog("Withdraw this plan");
      browser.waitForText("#plan-detail", "holds no airspace", "reopened");
      browser.driver.navigate().back();
    }
  }

  @Test
  void revisesQuarantinedPlanForItsOperatorAndShowsTheReviewInAnotherRegion() throws Exception {
    String constraint = formatConstraint(QUARANTINED_CONSTRAINT.replace("\"c0\", ", ""));
    PlanId quarantined = fixture.submitPlan("city", "parade", QUARANTINED, constraint);
    signIn(0, "authority", "quarantine");
    browser.findElement(formatRowSelector(quarantined) + " a").click();
    browser.waitForText("#plan-detail", "the limit of 2", "Network", "ring", "Slot", "Other plans");
    String text = Objects.requireNonNull(browser.findElement("#revision").getDomProperty("value"));
    browser.findElement("#check-revision").click();
    browser.waitForText("#revision-outcome", "Not filed", "quarantined");
    browser.saveScreenshot("quarantine");
    browser.enterText("#revision", "{\"<b>\": 1}");
    assertThat(browser.findElement("#revision-outcome").getText()).isEmpty();
    browser.driver.navigate().refresh();
    browser.waitForText("#plan-detail", "Other plans");
    browser.findElement("#file-revision").click();
    browser.waitForText("#revision-outcome", "<b> is an unknown field");

    browser.enterText("#revision", text.replace("\"c2\"", "\"c0\"").replaceAll("\n *", ""));
    browser.findElement("#file-revision").click();

    browser.waitForText("#revision-outcome", "Revised by authority", "admitted");
    assertThat(fixture.getClient("city").findPlans("city", "parade (revised)")).hasSize(1);
    signIn(1, "inspector", "quarantine?id=" + quarantined);
    browser.waitForText("#queue .card:first-child", "None.");
    browser.waitForText(formatRowSelector(quarantined), "Revised by authority");
    assertThat(browser.waitForText("main", "Other plans")).doesNotContain("File revision");
  }

  @Test
  void detectsRepeatedPlanAndDismissesIt() throws Exception {
    PlanId quarantined =
        fixture.submitPlan(
            "city", HOSTILE_REFERENCE, QUARANTINED, formatConstraint(QUARANTINED_CONSTRAINT));
    signIn(0, "city", "quarantine?id=" + quarantined);
    browser.driver.executeScript(
        "arguments[0].value = arguments[0].value.replace(' (revised)', '')",
        browser.findElement("#revision"));
    browser.findElement("#check-revision").sendKeys(Keys.ENTER);
    browser.waitForText("#revision-outcome", "repeats the saved plan " + shortenId(quarantined));
    signIn(0, "inspector", "quarantine?id=" + quarantined);
    browser.waitForText("#explanation", "links 3 corridors", "the limit is 2");

    browser.findElement("#dismiss").click();
    browser.acceptDialog("Dismiss this plan");

    browser.waitForText("#queue .card:first-child", "None.");
    browser.waitForText(formatRowSelector(quarantined), "Dismissed by inspector");
  }

  @Test
  @Order(Order.DEFAULT + 1)
  void warnsOfHungNodeAndLostMajority() throws Exception {
    signIn(0, "acme", formatMapFragment());
    browser.waitForText("#summary", "3 of 3");
    browser.waitForText("#slot-panel", "1 full");
    try {
      fixture.sendSignal("STOP", "seattle-0");
      browser.findElement("#slot-slider").sendKeys(Keys.ARROW_RIGHT);
      assertThat(browser.findElement("aside").getText()).doesNotContain("1 full", "4 of 4");
      browser.waitForText("#warning", "The node does not answer", "s old");
      browser.waitForScript(
          "getComputedStyle(document.querySelector('.leaflet-cells-pane')).opacity === '0'",
          "true");
      assertThat(browser.findElement("#summary").getText()).doesNotContain("of 3");
      browser.saveScreenshot("hung-node");

      fixture.sendSignal("STOP", "san-francisco-0", "los-angeles-0");
      fixture.sendSignal("CONT", "seattle-0");
      browser.waitForText("#warning", "seattle-0 does not serve: no majority", "s old");
      browser.waitForText("#summary", "0 of 3");
    } finally {
      fixture.sendSignal("CONT", "seattle-0", "san-francisco-0", "los-angeles-0");
    }
    browser.waitForText("#slot-panel", "0 cells with load");
    browser.waitForScript("document.querySelector('#warning').textContent === ''", "true");
  }

  @Test
  @Order(Order.DEFAULT + 2)
  void showsNodeStatesAndInterruptsChartsAtRestart() throws Exception {
    signIn(0, "acme", "cluster");
    browser.waitForScript("/Plans per second0/.test(document.body.textContent)", "true");
    browser.waitForText("#summary", "3 of 3");
    fixture.submitPlan("bolt", "timed", EXCLUDED, formatFlight(0));
    browser.waitForText("tbody", "≤");

    fixture.cluster.nodes.getProcess("seattle-0").killProcess();
    browser.waitForText("#warning", "The node does not answer");
    browser.driver.findElement(By.linkText("Airspace")).click();
    browser.waitForText("#map-message", "The node");
    try {
      fixture.sendSignal("STOP", "san-francisco-0", "los-angeles-0");
      fixture.cluster.nodes.startNode("seattle-0");
      browser.waitForText("#warning", "does not serve: recovering");
    } finally {
      fixture.sendSignal("CONT", "san-francisco-0", "los-angeles-0");
    }
    browser.waitForText("#slot-panel", "newest active plans");

    fixture.cluster.nodes.waitUntilHealthy();
    fixture.cluster.nodes.getProcess("los-angeles-0").killProcess();
    browser.driver.findElement(By.linkText("Cluster")).click();
    browser.waitForText("tbody tr:nth-child(3)", "unreachable", "cannot connect", "taken over by");
    browser.waitForText("#summary", "2 of 3");
    browser.waitForScript(
        "/M.*M/.test(document.querySelector('path.reference-series').getAttribute('d'))", "true");
  }

  private static void signIn(int nodeIndex, String operator, String fragment) throws JOSEException {
    fixture.signIn(browser, nodeIndex, operator, fragment);
  }

  private static void submitToken(String token) {
    ConsoleFixture.submitToken(browser, token);
  }

  private static void assertNoHorizontalOverflow() {
    assertThat(
            browser.evaluateScript(
                "[...document.querySelectorAll('html, main')].map((box) => box.scrollWidth - box.clientWidth)"))
        .isEqualTo("[0, 0]");
  }

  private static String formatMapFragment() {
    return "airspace?center=%s&time=%s".formatted(CELL, fixture.slotStart);
  }

  private static String formatRowSelector(PlanId id) {
    return "tr[data-key='%s']".formatted(id);
  }

  private static String shortenId(PlanId id) {
    return "…" + id.toString().substring(40);
  }
}

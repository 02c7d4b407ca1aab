package com.nightjar.skyway.cli.user;

import static com.nightjar.skyway.api.PlanStatus.ADMITTED;
import static com.nightjar.skyway.api.PlanStatus.QUARANTINED;
import static com.nightjar.skyway.cli.user.ConsoleFixture.QUARANTINED_CONSTRAINT;
import static com.nightjar.skyway.cli.user.ConsoleFixture.formatConstraint;
import static com.nightjar.skyway.cli.user.ConsoleFixture.formatFlight;
import static com.nightjar.skyway.cli.user.ConsoleFixture.formatTarget;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.PlanId;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;

/** What the console says about reviews, searches and refused tokens. */
@Timeout(300)
final class ConsoleMessageTest {
  @TempDir static Path directory;
  private static Browser browser;
  private static ConsoleFixture fixture;
  private static int configurationVersion;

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

  @AfterEach
  void verifyThatNoScriptFailed() {
    assertThat(browser.takeErrors()).isEmpty();
  }

  @Test
  void checksARevisionAsItWouldBeFiled() throws Exception {
    fixture.signIn(browser, 0, "inspector", "quarantine?id=" + quarantinePlan("checked"));
    browser.findElement("#check-revision").sendKeys(Keys.ENTER);
    browser.waitForText("#revision-outcome", "Not filed", "quarantined");
    browser.driver.executeScript(
        "arguments[0].value = arguments[0].value.replace('city', 'acme')",
        browser.findElement("#revision"));
    browser.findElement("#check-revision").sendKeys(Keys.ENTER);
    browser.waitForText("#revision-outcome", "expected that of the quarantined plan, \"city\"");
  }

  @Test
  void checksARevisionInTheNameOfItsOperator() throws Exception {
    PlanId foreignId = fixture.submitPlan("acme", "foreign", ADMITTED, formatFlight(2));
    fixture.signIn(browser, 0, "inspector", "quarantine?id=" + quarantinePlan("owned"));

    checkEditedRevision("plan.reference = 'owned'");
    browser.waitForText("#revision-outcome", "repeats the saved plan");

    checkEditedRevision(
        "plan.constraints[0].corridors.pop(); plan.replaces = ['%s']".formatted(foreignId));
    browser.waitForText("#revision-outcome .error", "another operator");
  }

  @Test
  void namesTheFlightThatBlocksARevisionOnlyForTheAuthority() throws Exception {
    PlanId flight = fixture.submitPlan("acme", "blocking", ADMITTED, formatFlight(6));
    String fragment = "quarantine?id=" + quarantinePlan("blocked");
    String edit =
        "const [{ start, end }] = plan.constraints;"
            + " plan.constraints = [{ type: 'capacity_cap', limit: 1, start, end, cells: %s }]"
                .formatted(ConsoleFixture.formatRing(6));

    fixture.signIn(browser, 0, "inspector", fragment);
    checkEditedRevision(edit);
    browser.waitForText("#revision-outcome", "excluded", flight.toString().substring(40));

    fixture.signIn(browser, 0, "city", fragment);
    checkEditedRevision(edit);
    browser.waitForText("#revision-outcome", "excluded", "redacted");
  }

  @ParameterizedTest
  @CsvSource({"acme, Search result", "pilot, Recent plans"})
  void restoresSearchAfterTokenExpiryOnlyForItsUser(String nextOperator, String expectedTitle)
      throws Exception {
    fixture.signIn(browser, 0, "acme", "plans?text=private&operator=acme");
    browser.waitForText("#plan-list", "None.");

    expireToken();

    assertThat(browser.driver.getCurrentUrl()).endsWith("#/plans");
    browser.driver.navigate().refresh();
    ConsoleFixture.submitToken(browser, fixture.signToken(nextOperator));
    browser.waitForText("#plan-list", expectedTitle);
  }

  @Test
  void showsThatACancellationHoldsNoAirspace() throws Exception {
    PlanId flight = fixture.submitPlan("kite", "cancelled", ADMITTED, formatFlight(7));
    PlanId id = fixture.submitPlan("kite", "cancelled", ADMITTED, formatTarget(flight));

    fixture.signIn(browser, 0, "kite", "plans?operator=kite&text=cancelled&id=" + id);

    browser.waitForText("#plan-detail", "State holds no airspace", "This is a cancellation of");
    browser.waitForText(
        "#plan-list tr[data-key='%s']".formatted(id), "holds no airspace", "A cancellation");
    assertThat(browser.evaluateScript("document.querySelector('.badge.admitted')"))
        .isEqualTo("null");
    browser.saveScreenshot("cancellation");
  }

  @Test
  void listsTheActiveOneOfManyVersionsFirst() throws Exception {
    String flight = formatFlight(9);
    PlanId first = fixture.submitPlan("heron", "survey", ADMITTED, flight);
    PlanId active = first;
    for (int index = 0; index < 55; index++) {
      active = fixture.submitPlan("heron", "survey", ADMITTED, flight, formatTarget(active));
    }

    fixture.signIn(browser, 0, "heron", "plans?operator=heron&text=survey&id=" + first);

    browser.waitForText("#plan-list", "50 of 56 matches");
    browser.waitForText("#plan-list tbody tr", active.toString().substring(40), "admitted");
    browser.waitForText("#plan-versions tr[data-key='%s']".formatted(active), "admitted");
    assertThat(browser.driver.findElements(By.cssSelector("#plan-versions tbody tr"))).hasSize(56);
    String readCount =
        "new Set(performance.getEntriesByType('resource').map(({ name }) => name).filter((url) => url.includes('/v1/plans/'))).size";
    assertThat(Integer.parseInt(browser.evaluateScript(readCount))).isLessThan(10);
  }

  @Test
  void explainsAnExcludedAmendmentAndAPreemption() throws Exception {
    String flight = formatFlight(12);
    PlanId id = fixture.submitPlan("swift", "delivery", ADMITTED, flight);
    PlanId amendment =
        fixture.submitPlan(
            "swift",
            "delivery",
            PlanStatus.EXCLUDED,
            flight.replace("\"units\": 2", "\"units\": 9"),
            formatTarget(id));
    fixture.signIn(browser, 0, "swift", "plans?id=" + amendment);
    browser.waitForText("#plan-detail", "Still active: …" + id.toString().substring(40));

    fixture.submitPlan("dispatcher", "rescue", ADMITTED, flight, formatTarget(id));

    browser.waitForText("#plan-list", "Preempted by another operator's flight");
    browser.setViewportWidth(1280);
    try {
      browser.waitForScript(
          "[...document.querySelectorAll('.scrollable')].every(table => table.scrollWidth <= table.clientWidth)",
          "true");
      browser.saveScreenshot("plans-1280");
    } finally {
      browser.setViewportWidth(0);
    }
  }

  @Test
  void restoresTheFocusAfterBack() throws Exception {
    PlanId id = fixture.submitPlan("tern", "focus", ADMITTED, formatFlight(13));
    fixture.signIn(browser, 0, "tern", "plans");
    browser.findElement("#plan-list a").sendKeys(Keys.ENTER);
    String mapLink = "#plan-detail a[href^='#/airspace']";
    String mapLinkText = browser.waitForText(mapLink, "UTC");
    browser.findElement(mapLink).sendKeys(Keys.ENTER);
    browser.waitForScript("document.activeElement.id", "map");

    browser.driver.navigate().back();
    browser.waitForScript(
        "document.activeElement.tagName + document.activeElement.textContent", "A" + mapLinkText);
    browser.driver.navigate().back();
    browser.waitForScript("document.activeElement.title", id.toString());
  }

  @Test
  void keepsAnUnknownOutcomeAfterALaterRefusal() throws Exception {
    fixture.signIn(browser, 0, "inspector", "quarantine?id=" + quarantinePlan("uncertain"));
    browser.enterText("#revision", "{}");
    browser.findElement("#file-revision").sendKeys(Keys.ENTER);
    browser.waitForText("#revision-outcome", "This attempt saved nothing");
    browser.driver.executeScript(
        """
        const sendRequest = window.fetch;
        window.fetch = async (url, options) => {
          if (!url.includes("/review?")) {
            return sendRequest(url, options);
          }
          window.fetch = sendRequest;
          return Response.json({ error: { code: 503, message: "upstream reset" } }, { status: 503 });
        };
        """);

    browser.findElement("#file-revision").sendKeys(Keys.ENTER);
    browser.waitForText("#revision-outcome", "The outcome is unknown", "upstream reset");
    browser.findElement("#file-revision").sendKeys(Keys.ENTER);
    browser.waitForText("#revision-outcome", "The outcome of an earlier attempt is unknown");
  }

  @Test
  void findsAnOperatorByAPartOfItsName() throws Exception {
    fixture.submitPlan("Falcon Air", "by operator", ADMITTED, formatFlight(10));

    for (String operator : List.of("inspector", "Falcon Air")) {
      fixture.signIn(browser, 0, operator, "plans?operator=falcon");
      browser.waitForText("#plan-list", "Falcon Air", "by operator");
    }
  }

  @Test
  void countsRefusedPlansSeparatelyInTheSummary() throws Exception {
    fixture.signIn(browser, 0, "acme", "cluster");
    browser.waitForText("#summary", "of 3");

    browser.driver.executeAsyncScript(
        """
        import("/console/api.js").then(({ callApi }) => {
          setInterval(() => callApi("/v1/plans", { body: {} }).catch(() => {}), 100);
        }).then(arguments[0]);
        """);

    browser.waitForScript(
        "document.querySelector('#summary').textContent", "Plans per second0Failed per second");
    browser.saveScreenshot("refusals");
  }

  @Test
  void hidesSearchInHistoryFromNextUser() throws Exception {
    fixture.signIn(browser, 0, "acme", "plans?text=private");
    browser.waitForText("#plan-list", "None.");
    browser.driver.findElement(By.linkText("Cluster")).click();
    browser.findElement("#sign-out").click();
    ConsoleFixture.submitToken(browser, fixture.signToken("pilot"));
    browser.waitForText("#identity", "pilot");

    browser.driver.navigate().back();

    browser.waitForText("#plan-list", "Recent plans");
    assertThat(browser.driver.getCurrentUrl()).doesNotContain("private");
  }

  @ParameterizedTest
  @CsvSource({"inspector, true", "city, false"})
  void keepsDraftAfterTokenExpiryOnlyForItsAuthor(String nextOperator, boolean isKept)
      throws Exception {
    String fragment = "quarantine?id=" + quarantinePlan("draft for " + nextOperator);
    fixture.signIn(browser, 0, "inspector", fragment);
    browser.enterText("#revision", "unsent");

    expireToken();
    ConsoleFixture.submitToken(browser, fixture.signToken(nextOperator));
    browser.waitForText("#identity", nextOperator);
    browser.evaluateScript("location.hash = '#/%s'".formatted(fragment));

    assertThat(browser.findElement("#revision").getDomProperty("value").equals("unsent"))
        .isEqualTo(isKept);
  }

  @Test
  void keepsSignInPageWhenRequestWithoutTokenIsRefused() throws Exception {
    fixture.signIn(browser, 0, "inspector", "plans");
    browser.waitForText("#identity", "inspector");
    expireToken();
    browser.enterText("#token", "unsent");

    browser.driver.executeAsyncScript(
        "import('/console/api.js').then((api) => api.callApi('/v1/identity')).catch(() => arguments[0]())");

    assertThat(browser.findElement("main").getText()).contains("The token has expired");
    assertThat(browser.findElement("#token").getDomProperty("value")).isEqualTo("unsent");
  }

  @Test
  void listsTheReviewOfAnOldPlanAsAReview() throws Exception {
    PlanId oldest = quarantinePlan("oldest");
    for (int index = 0; index < 25; index++) {
      quarantinePlan("newer " + index);
    }
    // The record of a review whose revision was never saved. The next record's reference names it.
    fixture.submitPlan(
        "inspector",
        "revised as " + new PlanId(1, 2, 3),
        PlanStatus.EXCLUDED,
        "\"replaces\": [\"%s\"]".formatted(oldest));
    PlanId reviewId = fixture.getClient("inspector").reviewPlan(oldest, null).review().id();
    fixture.signIn(browser, 0, "inspector", "quarantine");
    browser.waitForText("#queue .card:last-child", "oldest", "Dismissed by inspector");
    browser.evaluateScript("location.hash = '#/plans?id=%s'".formatted(reviewId));
    assertThat(browser.waitForText("#plan-detail", "Reviews")).doesNotContain("Excluded");
    browser.waitForText("#plan-list .card:last-child", "Recently excluded", "None.");
  }

  @Test
  void listsAReviewBeyondTheFirstPageOfTheQueue() throws Exception {
    List<PlanId> ids = new ArrayList<>();
    while (ids.size() < 130) {
      ids.add(quarantinePlan("queued " + ids.size()));
    }
    SkywayClient inspector = fixture.getClient("inspector");
    inspector.reviewPlan(ids.get(105), null);

    fixture.signIn(browser, 0, "inspector", "quarantine?id=" + ids.get(105));

    browser.waitForText("#queue .card:last-child", "queued 105");
    assertThat(browser.waitForText("#plan-detail", "Dismissed by", "Quarantined:"))
        .doesNotContain("listed for review");
    // The other tests expect their plans on the first page, and their reviews among the latest.
    ids.reversed().forEach(id -> inspector.reviewPlan(id, null));

    // The oldest plan now has the latest review.
    fixture.signIn(browser, 0, "inspector", "quarantine");
    browser.waitForText("#queue .card:last-child tbody tr", "queued 0");
  }

  @ParameterizedTest
  @CsvSource({"İZMİR-7, izmir", "ΟΔΟΣΑ-1, ΟΔΟΣ", "Zu\u0308rich  Nord, zürich nord"})
  void searchIgnoresCaseAccentsAndRepeatedSpaces(String reference, String text) throws Exception {
    PlanId id = quarantinePlan(reference);

    fixture.signIn(browser, 0, "city", "plans?text=" + text);

    browser.waitForText("#plan-list tr[data-key='%s']".formatted(id), "city");
  }

  @Test
  void findsCorridorsAndCoordinatesWithHemispheres() throws Exception {
    String cell = Cells.formatCell(Cells.H3.latLngToCell(32.777, -96.797, 9));
    fixture.signIn(browser, 0, "city", "airspace");

    for (String text : List.of("32.777N 96.797W", "32.777°, -96.797°")) {
      browser.enterText("#location", "c1", Keys.ENTER);
      browser.waitForText("#cell-panel", "Corridors");
      browser.enterText("#location", text, Keys.ENTER);
      browser.waitForText("#cell-panel", cell);
    }
  }

  @Test
  void findsACityByItsCommonNames() throws Exception {
    fixture.signIn(browser, 0, "city", "airspace");
    for (var place :
        Map.of(
                "Portland, ME", "Maine",
                "Saint Louis", "Missouri",
                "New York City", "New York",
                "Washington DC", "District of Columbia")
            .entrySet()) {
      browser.enterText("#location", place.getKey(), Keys.ENTER);
      browser.waitForText("#slot-panel", "Near", place.getValue());
    }
  }

  @Test
  void listsOneOperatorAndFindsAReferenceThatLooksLikeAnId() throws Exception {
    String reference = "ab".repeat(24);
    PlanId id = fixture.submitPlan("courier", reference, ADMITTED, formatFlight(3));
    fixture.submitPlan("acme", "unrelated", ADMITTED, formatFlight(4));
    fixture.signIn(browser, 0, "inspector", "plans");

    browser.enterText("#search-text", reference, Keys.ENTER);
    browser.waitForText("#plan-list", "Search result", "courier");
    browser.enterText("#search-text", "");
    browser.enterText("#operator", "courier", Keys.ENTER);

    assertThat(
            browser.waitForText(
                "#plan-list", "The operator's newest plans", id.toString().substring(40)))
        .doesNotContain("unrelated");
  }

  @Test
  void describesOnlyScopesThatTheIssuerMayGrant() throws Exception {
    fixture.signIn(browser, 0, "reader", "quarantine");

    browser.waitForText("#queue", "You see only your own");
  }

  @Test
  void findsAPlanThatIsFiledAfterTheSearch() throws Exception {
    fixture.signIn(browser, 0, "acme", "plans?text=late");
    browser.waitForText("#plan-list", "None.");
    fixture.submitPlan("acme", "late", ADMITTED, formatFlight(0));
    browser.waitForText("#plan-list", "late", "admitted");
  }

  @Test
  void removesTheSearchFromTheAddressAtSignOut() throws Exception {
    fixture.signIn(browser, 0, "acme", "plans?text=private");
    browser.waitForText("#plan-list", "None.");
    browser.findElement("#sign-out").click();
    browser.waitForText("main", "Sign in");
    assertThat(browser.driver.getCurrentUrl()).doesNotContain("private");
  }

  @Test
  void reportsALostSessionAndContinuesWithoutIt() throws Exception {
    PlanId id = quarantinePlan("lost");
    fixture.signIn(browser, 0, "inspector", "cluster");
    browser.waitForText("#summary", "of 3");
    // The node answers as after a restore that lost the dismissal.
    browser.driver.executeScript(
        """
        const sendRequest = window.fetch;
        const error = { code: "history_lost", message: "Skyway-Session is lost" };
        window.fetch = async (url, options) =>
          options.headers["Skyway-Session"]
            ? Response.json({ error }, { status: 503 })
            : sendRequest(url, options);
        import("/console/changes.js").then(({ postChange }) =>
          postChange("review", `/v1/plans/${arguments[0]}/review`, { action: "dismiss" }));
        """,
        id.toString());
    browser.waitForText("main .error", "restored from a backup", "may be lost");
    browser.findElement("#reload").click();
    browser.waitForText("#summary", "of 3");
  }

  @Test
  void namesASuspensionAndARevocation() throws Exception {
    PlanId flight = fixture.submitPlan("bolt", "own flight", ADMITTED, formatFlight(5));
    fixture.signIn(browser, 0, "bolt", "cluster");
    browser.waitForText("#summary", "of 3");
    changeOperator("\"suspended\": true");
    assertThat(browser.waitForText("#warning", "is suspended")).doesNotContain("another region");
    fixture.openPage(browser, 0, "plans?id=" + flight);
    browser.waitForText("#warning", "is suspended");
    browser.waitForText("#plan-list", "own flight");
    browser.waitForText("#plan-detail", "own flight");
    changeOperator(
        "\"tokens_revoked_before\": \"%s\""
            .formatted(Instant.now().plusSeconds(1).truncatedTo(ChronoUnit.SECONDS)));
    browser.waitForText("main .error", "The token was revoked");
  }

  private static void expireToken() throws InterruptedException {
    browser.evaluateScript(
        "import('/console/api.js').then((api) => api.apiEvents.dispatchEvent(new CustomEvent('unauthenticated', { detail: new Error('expired') })))");
    browser.waitForText("main", "The token has expired");
  }

  /** {@code edit} is JavaScript that changes {@code plan}. */
  private static void checkEditedRevision(String edit) {
    browser.driver.executeScript(
        "const plan = JSON.parse(arguments[0].value); %s; arguments[0].value = JSON.stringify(plan)"
            .formatted(edit),
        browser.findElement("#revision"));
    browser.findElement("#check-revision").sendKeys(Keys.ENTER);
  }

  private static PlanId quarantinePlan(String reference) throws Exception {
    return fixture.submitPlan(
        "city", reference, QUARANTINED, formatConstraint(QUARANTINED_CONSTRAINT));
  }

  private static void changeOperator(String settings) throws Exception {
    fixture.submitPlan(
        "admin",
        "change",
        ADMITTED,
        "\"change\": {\"base_version\": %d, \"operator\": {\"operator\": \"bolt\", %s}}"
            .formatted(configurationVersion++, settings));
  }
}

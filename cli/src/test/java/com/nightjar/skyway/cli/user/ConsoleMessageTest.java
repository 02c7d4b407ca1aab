package com.nightjar.skyway.cli.user;

import static com.nightjar.skyway.api.PlanStatus.ADMITTED;
import static com.nightjar.skyway.api.PlanStatus.QUARANTINED;
import static com.nightjar.skyway.cli.user.ConsoleFixture.QUARANTINED_CONSTRAINT;
import static com.nightjar.skyway.cli.user.ConsoleFixture.formatConstraint;
import static com.nightjar.skyway.cli.user.ConsoleFixture.formatFlight;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.model.PlanId;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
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
    browser.waitForText("#revision-outcome", "expected \"city\"");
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
    fixture.getClient("inspector").reviewPlan(oldest, null);
    fixture.signIn(browser, 0, "inspector", "quarantine");
    browser.waitForText("#queue .card:last-child", "oldest", "Dismissed by inspector");
    browser.evaluateScript("location.hash = '#/plans'");
    browser.waitForText("#plan-list .card:last-child", "Recently excluded", "None.");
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
        import("/console/api.js").then((api) =>
          api.postChange(`/v1/plans/${arguments[0]}/review`, { action: "dismiss" }));
        """,
        id.toString());
    browser.waitForText("main .error", "restored from a backup", "may be lost");
    browser.findElement("#reload").click();
    browser.waitForText("#summary", "of 3");
  }

  @Test
  void namesASuspensionAndARevocation() throws Exception {
    fixture.signIn(browser, 0, "bolt", "cluster");
    browser.waitForText("#summary", "of 3");
    changeOperator("\"suspended\": true");
    assertThat(browser.waitForText("#warning", "is suspended")).doesNotContain("another region");
    changeOperator(
        "\"tokens_revoked_before\": \"%s\""
            .formatted(Instant.now().plusSeconds(1).truncatedTo(ChronoUnit.SECONDS)));
    browser.waitForText("main .error", "The token was revoked");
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

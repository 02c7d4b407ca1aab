package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.NoAlertPresentException;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium, which resolves no host name. Elements are named by CSS selectors. */
final class Browser implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /**
   * Refusals of the API, requests to a stopped node, and a hint about the tests' reads of pixels.
   */
  private static final String EXPECTED_MESSAGES =
      ".*(/v1/.* Failed to load resource|ERR_CONNECTION_REFUSED|willReadFrequently).*";

  final ChromeDriver driver;

  /** Skips the test if Chromium is missing, unless SKYWAY_REQUIRE_BROWSER is set. */
  Browser() {
    Optional<File> browser = findProgram("chromium");
    Optional<File> driverProgram = findProgram("chromedriver");
    assumeTrue(
        System.getenv("SKYWAY_REQUIRE_BROWSER") != null
            || (browser.isPresent() && driverProgram.isPresent()),
        "chromium and chromedriver are not on PATH");
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(browser.orElseThrow())
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--disable-dev-shm-usage",
                "--no-first-run",
                "--no-proxy-server",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--window-size=1440,1000");
    if (System.getProperty("user.name").equals("root")) {
      // Chromium does not start as root with its sandbox.
      options.addArguments("--no-sandbox");
    }
    options.setAcceptInsecureCerts(true);
    options.setCapability("goog:loggingPrefs", Map.of(LogType.BROWSER, "WARNING"));
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(driverProgram.orElseThrow())
                .build(),
            options);
    driver.manage().timeouts().implicitlyWait(TIMEOUT);
  }

  WebElement findElement(String selector) {
    return driver.findElement(By.cssSelector(selector));
  }

  void enterText(String selector, CharSequence... text) {
    WebElement element = findElement(selector);
    element.clear();
    element.sendKeys(text);
  }

  /** Waits until the element's text has each of {@code expectedParts}, and returns that text. */
  String waitForText(String selector, String... expectedParts) throws InterruptedException {
    return pollText(selector, () -> findElement(selector).getText(), expectedParts);
  }

  /** Like {@link #waitForText}, for the value of a JavaScript expression. */
  String waitForScript(String expression, String... expectedParts) throws InterruptedException {
    return pollText(expression, () -> evaluateScript(expression), expectedParts);
  }

  String evaluateScript(String expression) {
    return String.valueOf(driver.executeScript("return " + expression));
  }

  void acceptDialog(String expectedPart) throws InterruptedException {
    pollText("the dialog", () -> driver.switchTo().alert().getText(), expectedPart);
    driver.switchTo().alert().accept();
  }

  /** A width of 0 restores the window's own. */
  void setViewportWidth(int widthPixels) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", widthPixels, "height", 0, "deviceScaleFactor", 1, "mobile", false));
  }

  private static String pollText(
      String description, Supplier<String> reader, String... expectedParts)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    String text = "";
    while (!Stream.of(expectedParts).allMatch(text::contains)
        && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(POLL_INTERVAL);
      try {
        text = reader.get();
      } catch (StaleElementReferenceException | NoAlertPresentException _) {
        // The page replaced the element between two calls, or has yet to open the dialog.
      }
    }
    assertThat(text).as(description).contains(expectedParts);
    return text;
  }

  /** Returns the script errors and policy violations since the last call. */
  List<String> takeErrors() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(LogEntry::getMessage)
        .filter(message -> !message.matches(EXPECTED_MESSAGES))
        .toList();
  }

  void saveScreenshot(String name) throws IOException {
    Path directory = Files.createDirectories(Path.of("target", "screenshots"));
    Files.write(directory.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
  }

  @Override
  public void close() {
    driver.quit();
  }

  static Optional<File> findProgram(String name) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .map(directory -> new File(directory, name))
        .filter(File::canExecute)
        .findFirst();
  }
}

package dev.braid.systemtests.process;

import static dev.braid.systemtests.OmittedTests.findProgram;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.systemtests.OmittedTests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.logging.Level;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/**
 * A headless Chromium for each test. It saves the last page under target/screenshots. Without the
 * programs the class is left out with a message, or fails if {@code BRAID_REQUIRE_CHROMIUM} is set.
 */
final class TestBrowser implements ExecutionCondition, BeforeEachCallback, AfterEachCallback {
  private ChromeDriver driver;

  @Override
  public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
    return OmittedTests.requirePrograms(context, "chromium", "chromedriver");
  }

  @Override
  public void beforeEach(ExtensionContext context) {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findProgram("chromium").orElseThrow())
            .addArguments(
                "--headless",
                "--window-size=1280,1400",
                "--disable-gpu",
                "--disable-quic",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    options.setAcceptInsecureCerts(true);
    options.setCapability(
        ChromeOptions.LOGGING_PREFS, Map.of(LogType.BROWSER, Level.SEVERE.getName()));
    // With both paths given, Selenium downloads nothing.
    ChromeDriverService service =
        new ChromeDriverService.Builder()
            .usingDriverExecutable(findProgram("chromedriver").orElseThrow())
            .build();
    driver = new ChromeDriver(service, options);
  }

  /** Fails after a script error or a violation of the page's content security policy. */
  @Override
  public void afterEach(ExtensionContext context) throws IOException {
    try {
      Path directory = Files.createDirectories(Path.of("target/screenshots"));
      Files.write(
          directory.resolve(context.getRequiredTestMethod().getName() + ".png"),
          driver.getScreenshotAs(OutputType.BYTES));
      assertThat(driver.manage().logs().get(LogType.BROWSER))
          .extracting(LogEntry::getMessage)
          .allMatch(message -> message.contains("Failed to load resource"));
    } finally {
      driver.quit();
    }
  }

  void openPage(String url) {
    driver.get(url);
  }

  /** Returns the visible text of every element that matches, all at one instant. */
  List<String> listTexts(String selector) {
    Object texts =
        driver.executeScript(
            "return [...document.querySelectorAll(arguments[0])].filter(e => e.checkVisibility())"
                + ".map(e => e.innerText ?? '')",
            selector);
    return ((List<?>) texts)
        .stream().map(text -> text.toString().replaceAll("\\s+", " ").strip()).toList();
  }

  boolean hasHorizontalOverflow(String selector) {
    return (Boolean)
        driver.executeScript(
            "const e = document.querySelector(arguments[0]); return e.scrollWidth > e.clientWidth",
            selector);
  }

  void waitForText(String selector, String pattern) {
    Polling.waitUntilAsserted(
        () ->
            assertThat(listTexts(selector))
                .anySatisfy(text -> assertThat(text).containsPattern(pattern)));
  }

  void waitForCount(String selector, int count) {
    Polling.waitUntilAsserted(() -> assertThat(listTexts(selector)).as(selector).hasSize(count));
  }

  /** Retries while the element is missing, or is replaced between the search and the click. */
  void clickElement(String selector) {
    Polling.waitUntilAsserted(
        () -> {
          try {
            driver.findElement(By.cssSelector(selector)).click();
          } catch (WebDriverException failure) {
            throw new AssertionError(selector, failure);
          }
        });
  }

  /** Replaces the content of an input, and presses Enter. */
  void enterText(String selector, String text) {
    driver.findElement(By.cssSelector(selector)).clear();
    driver.findElement(By.cssSelector(selector)).sendKeys(text + "\n");
  }
}

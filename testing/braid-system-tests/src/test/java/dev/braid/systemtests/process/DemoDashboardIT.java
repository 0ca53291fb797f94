package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A visitor of {@code braid demo}, in Chromium. */
class DemoDashboardIT {
  private static final Pattern ADDRESS = Pattern.compile("Dashboard: (\\S+)");

  @RegisterExtension static final TestBrowser BROWSER = new TestBrowser();

  @TempDir Path directory;

  @Test
  void visitorKillsAndStartsWorkersAndCountsStayExact() {
    BraidScript braid =
        new BraidScript(directory)
            .withVariable("BRAID_JAVA_OPTIONS", "-Djava.io.tmpdir=" + directory);
    BraidScript.Execution demo = braid.startCommand("demo", "--rate", "3000");
    try {
      Polling.waitUntilAsserted(() -> assertThat(demo.readOutput()).containsPattern(ADDRESS));
      BROWSER.openPage(
          ADDRESS.matcher(demo.readOutput()).results().findFirst().orElseThrow().group(1));
      // The demo kills the first worker itself.
      BROWSER.waitForText("#summary", "running .* 2 of 3 workers");

      BROWSER.clickElement("button[aria-label^='kill']");

      BROWSER.waitForText("#summary", "running .* 1 of 3 workers");
      BROWSER.waitForCount("#map-cards .card.critical", 2);
      BROWSER.waitForText("#recoveries tr:nth-child(2)", "worker lost");
      BROWSER.waitForText("#keys tr:has(.activity .healthy:last-child)", "sellers");

      BROWSER.clickElement("button[aria-label^='kill']");

      BROWSER.waitForText("#action-error", "is the last worker that runs");

      BROWSER.clickElement("button[aria-label^='start']");

      BROWSER.waitForCount("#map-cards .card.healthy", 2);
    } finally {
      demo.process().destroy();
      demo.waitForResult();
    }
    assertThat(demo.readOutput()).contains("EXACT");
  }
}

package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The dashboard of a cluster with TLS and tokens, in Chromium. */
class SecuredDashboardIT {
  private static final String ADMIN_TOKEN = "a".repeat(32);
  private static final String READ_TOKEN = "r".repeat(32);

  @RegisterExtension static final TestBrowser BROWSER = new TestBrowser();

  @TempDir Path directory;

  @Test
  void pageShowsNothingUntilItGetsTheReadToken() throws IOException {
    Path caFile = directory.resolve("ca.pem");
    BraidScript node =
        new BraidScript(directory)
            .withVariable("BRAID_CLUSTER_SECRET", "7c1e94b0d35fa8267e09c4b1f3a5d862")
            .withVariable("BRAID_ADMIN_TOKEN", ADMIN_TOKEN)
            .withVariable("BRAID_READ_TOKEN", READ_TOKEN);
    Files.writeString(caFile, node.runCommand("ca-certificate").expectSuccess());
    BraidScript braid =
        node.withVariable("BRAID_CA_FILE", caFile.toString())
            .withVariable("BRAID_TOKEN", ADMIN_TOKEN);
    try {
      braid
          .runCommand(
              "cluster up --dir cluster --workers 1 --coordinators 1 --worker-memory 512m --worker-threads 1"
                  .split(" "))
          .expectSuccess();
      BROWSER.openPage(
          LocalCluster.openCluster(directory.resolve("cluster"))
              .readManifest()
              .getNode("worker-0")
              .url());
      BROWSER.waitForCount("#token", 1);

      BROWSER.enterText("#token", "w".repeat(32));

      BROWSER.waitForText("#notice", "token");
      assertThat(BROWSER.listTexts("main, #summary *")).isEmpty();

      BROWSER.enterText("#token", "r…r");

      BROWSER.waitForText("#token-error", "ASCII");

      BROWSER.enterText("#token", "“" + READ_TOKEN + "”");

      BROWSER.waitForText("#notice", "The cluster has no job");

      braid
          .runCommand("submit", BraidScript.CHECKOUT.resolve("examples/pollenfeed.sql").toString())
          .expectSuccess();

      BROWSER.waitForText("#summary", "running .* 1 of 1 workers");
      assertThat(BROWSER.listTexts("#token")).isEmpty();
    } finally {
      braid.runCommand("cluster", "down", "--dir", "cluster");
    }
  }
}

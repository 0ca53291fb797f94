package dev.braid.systemtests.process;

import static dev.braid.cli.pollenfeed.PollenfeedJob.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.Json;
import dev.braid.systemtests.process.MainJob.Load;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The dashboard of a running cluster, in Chromium. */
class DashboardIT {
  @RegisterExtension static final TestBrowser BROWSER = new TestBrowser();

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--workers 2 --partitions 2 --worker-memory 512m --worker-threads 1");

  private static MainJob job;

  @BeforeAll
  static void submitJob() {
    job = new MainJob(CLUSTER);
    job.submitJob();
  }

  @Test
  void pageShowsTrendsTasksHotKeysAndRecoveries() {
    try (Load load = job.startSteadyLoad(1)) {
      BROWSER.openPage(getUrl("worker-0"));

      BROWSER.waitForText(
          "#summary", "running .* 2 of 2 workers 3 of 3 coordinators storage reachable");
      BROWSER.waitForText("#trends .panel", "Throughput [0-9.]+K ?records/s");
      BROWSER.waitForText("#trends .panel", "Lag [0-9.K]+ ?offsets");
      BROWSER.waitForText("#trends .panel", "Freshness [0-9.]+ m?s ?median [0-9.]+ m?s ?worst");
      JsonNode tasks = job.openClient().getTasks(NAME);
      String limitMegabytes =
          BigDecimal.valueOf(tasks.findValue("buffer_limit_bytes").asLong(), 6)
              .round(new MathContext(3))
              .stripTrailingZeros()
              .toPlainString();
      BROWSER.waitForText(
          "#trends .panel",
          "Output buffers [0-9.]+ [kM]B.* of " + limitMegabytes + " MB on worker-");
      BROWSER.waitForCount("#map-cards .task", job.readRunningTasks().tasks().size());
      assertThat(BROWSER.listTexts("#map-cards h3")).containsExactly("rack-0", "rack-1");
      assertThat(BROWSER.listTexts("#map-cards button")).isEmpty();
      BROWSER.waitForText("#map-cards h4", "worker-0 ?[0-9]+ tasks, [0-9]+% busy");
      BROWSER.waitForText(
          "#load", "^The mean utilization is [0-9]+%, and the busiest worker is worker-");
      BROWSER.waitForText(
          "#keys tr:has(.task.partial):has(.activity .healthy)", load.getCelebrity() + " ");
      assertThat(BROWSER.hasHorizontalOverflow("#keys")).isFalse();

      job.openClient().restartTask(NAME, "aggregate-sellers-1", Duration.ofSeconds(5));

      BROWSER.waitForText("#map-cards .task.critical", "^1$");
      BROWSER.waitForText("#recoveries tr", "task restart .* aggregate-sellers-1 [0-9.]+ m?s$");
      assertThat(BROWSER.listTexts("#recoveries tr:first-child .phases > *")).hasSize(5);
      assertThat(BROWSER.listTexts("#trends .band")).isNotEmpty();
    }
  }

  @Test
  void hotKeyStaysListedWhileItsSourcesAreHeld() {
    try (Load load = job.startSteadyLoad(3)) {
      job.readRunningTasks();
      BROWSER.openPage(getUrl("worker-0"));
      BROWSER.waitForText("#keys tr", load.getCelebrity() + " [1-9][0-9,]* ");

      job.openClient().restartTask(NAME, "source-0", Duration.ofSeconds(32));
      job.openClient().restartTask(NAME, "source-1", Duration.ofSeconds(32));

      BROWSER.waitForText(
          "#keys tr:has(.pill.critical)",
          load.getCelebrity() + " 0 [0-9,]+ (2[5-9]|3[0-9])[0-9.]* s ");
    }
    job.readRunningTasks();
  }

  @Test
  void pageNamesABlockedSinkAndShowsHowFarEachTopicIsBehind() throws Exception {
    try (Load load = job.startSteadyLoad(7);
        var producer = DegradedJobIT.openTransaction(CLUSTER, "seller-counters")) {
      try {
        BROWSER.openPage(getUrl("coordinator-0"));

        BROWSER.waitForText(
            "#failures .banner",
            "Degraded, sink blocked \\(1 task, for .* partition 0 of topic 'seller-counters'");
        BROWSER.waitForText("#summary", "^degraded ");
        BROWSER.waitForText(
            "#sinks tr", "^seller-counters seller_results sellers [0-9]{2,}[0-9.]* s$");
        BROWSER.waitForText("#sinks tr", "^item-counters item_results items [0-9.]+ m?s$");
      } finally {
        producer.abortTransaction();
      }
    }
  }

  @Test
  void watchedKeyIsShownLiveAsTextWithExactNumbers() throws Exception {
    String key = "<img src=x onerror=alert(1)>/ &amp; \"é";
    String event =
        Json.MAPPER.writeValueAsString(
            Map.of(
                "type",
                "payment",
                "seller_id",
                key,
                "item_id",
                "i",
                "amount_cents",
                (1L << 53) + 1));
    Topics topics = new Topics(CLUSTER.readManifest().kafka());
    BROWSER.openPage(getUrl("coordinator-1"));
    BROWSER.waitForText("#lookup-view", "sellers");

    BROWSER.enterText("#lookup-key", key);

    BROWSER.waitForText("#keys tr", Pattern.quote(key) + ".* absent");

    long[] offsets = topics.sendValues("events", 1, List.of(event, "<b>no JSON</b>"));

    BROWSER.waitForText(
        "#keys tr", Pattern.quote(key) + ".* revenue_cents 9007199254740993 .*worker-");
    BROWSER.waitForText("#rejected tr", "^1 " + offsets[1] + " .+");
    assertThat(BROWSER.listTexts("#rejected-count")).containsExactly("1");
    assertThat(BROWSER.listTexts("main img, main b")).isEmpty();
  }

  @Test
  void mapOf40000TasksOn2000WorkersFindsATaskAndShowsTheFailedRack() throws IOException {
    try (LargeClusterStub stub = new LargeClusterStub(getUrl("coordinator-0"))) {
      BROWSER.openPage(stub.getUrl());

      BROWSER.waitForCount("#map-tiles .tile", LargeClusterStub.WORKER_COUNT);
      assertThat(BROWSER.listTexts("#map-tiles .tile.critical"))
          .hasSize(LargeClusterStub.RACK_SIZE);
      assertThat(BROWSER.listTexts("#map-cards h3"))
          .containsExactly("rack-" + LargeClusterStub.FAILED_RACK);

      BROWSER.enterText("#map-filter", "aggregate-sellers-31234");

      BROWSER.waitForCount("#map-cards .card", 1);
      BROWSER.waitForText("#map-cards .card:has(.task.selected)", "^worker-234 20 tasks");

      BROWSER.enterText("#map-filter", "sellers 3123");

      BROWSER.waitForText("#map-cards .card:has(.task.selected)", "^worker-123 20 tasks");
      BROWSER.waitForCount("#map-cards .card", 1);
      BROWSER.waitForText("#other-jobs .banner", "^The job other has failed");

      BROWSER.clickElement(".tile[value='worker-1999']");

      BROWSER.waitForText("#map-cards .card", "^worker-1999 ");
    }
  }

  private static String getUrl(String nodeId) {
    return CLUSTER.readManifest().getNode(nodeId).url();
  }
}

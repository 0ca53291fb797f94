package dev.braid.cli.demo;

import dev.braid.cli.client.ApiException;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.cluster.ClusterManifest;
import dev.braid.cli.cluster.TemporaryCluster;
import dev.braid.cli.load.EventGenerator;
import dev.braid.cli.load.KafkaEventWriter;
import dev.braid.cli.load.KafkaEventWriter.Partitioning;
import dev.braid.cli.load.LoadRunner;
import dev.braid.cli.load.TerminationSignal;
import dev.braid.cli.load.Workload;
import dev.braid.cli.pollenfeed.PollenfeedJob;
import dev.braid.cli.pollenfeed.ResultVerifier;
import dev.braid.cli.pollenfeed.Row;
import dev.braid.cli.pollenfeed.RowListener;
import dev.braid.cli.pollenfeed.Verification;
import dev.braid.cli.pollenfeed.View;
import dev.braid.cli.pollenfeed.Violations;
import dev.braid.server.api.DemoGateway;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** The demo's sequence: submit the job, write events, kill a worker, and verify the results. */
final class FlashSale {
  private static final Duration STATUS_PERIOD = Duration.ofSeconds(1);
  private static final Duration READ_TIMEOUT = Duration.ofMillis(200);
  private static final Duration MAX_KILL_DELAY = Duration.ofSeconds(10);
  private static final String STATUS_HEADER =
      "     events  celebrity     clicks     carts  payments   revenue_cents  split over";

  private final TemporaryCluster cluster;
  private final ClusterManifest manifest;
  private final BraidClient client;
  private final DemoWorkers workers;
  private final Workload workload;
  private final EventGenerator generator;
  private final PrintWriter output;

  FlashSale(TemporaryCluster cluster, Workload workload, PrintWriter output) {
    this.cluster = cluster;
    this.workload = workload;
    this.output = output;
    manifest = cluster.getCluster().readManifest();
    client = cluster.getCluster().openClient();
    workers = new DemoWorkers(cluster.getCluster());
    generator = new EventGenerator(workload);
  }

  Verification runSale(Duration duration, TerminationSignal signal)
      throws IOException, InterruptedException {
    PollenfeedJob.startJob(client, PollenfeedJob.readSql(), manifest.kafka());
    cluster.getCluster().registerAsDefault();
    try (ResultVerifier verifier =
        new ResultVerifier(
            manifest.kafka(), workload.sellerCount(), new Violations(), RowListener.NONE)) {
      long eventCount;
      try (DemoGateway gateway = workers.openGateway()) {
        printIntroduction(gateway.getUrl());
        eventCount = runLoad(duration, signal);
      }
      output.println("\nThe load has ended. Comparing every key with an independent count.");
      verifier.countEvents(generator::generateEvent, eventCount);
      return verifier.verifyResults(cluster.openWorkerClients());
    }
  }

  private void printIntroduction(String dashboardUrl) {
    output.format(
        Locale.ROOT,
        """
        The job %s runs %d tasks.
          Dashboard: %s/ (you can kill workers there)
          Kafka:     %s
          Try:       bin/braid tasks %s
                     bin/braid get %s sellers %s
        Writing %,d events/s. A celebrity seller gets %.0f%% of them. Ctrl-C ends the demo.

        """,
        PollenfeedJob.NAME,
        client.listTasks(PollenfeedJob.NAME).size(),
        dashboardUrl,
        manifest.kafka(),
        PollenfeedJob.NAME,
        PollenfeedJob.NAME,
        getCelebrityKey(0),
        workload.eventsPerSecond(),
        100 * workload.celebrityShare());
  }

  /** Prints a status line each second while the load runs, and returns the number of events. */
  private long runLoad(Duration duration, TerminationSignal signal) throws InterruptedException {
    long eventLimit = Workload.countEvents(duration, workload.eventsPerSecond());
    long killIndex =
        Math.min(eventLimit / 3, Workload.countEvents(MAX_KILL_DELAY, workload.eventsPerSecond()));
    LoadRunner load =
        LoadRunner.startLoad(
            generator::generateEvent,
            workload.eventsPerSecond(),
            eventLimit,
            KafkaEventWriter.openWriters(
                manifest.kafka(), PollenfeedJob.INPUT_TOPIC, Partitioning.ROUND_ROBIN, 1));
    signal.runOnRequest(load::requestStop);
    output.println(STATUS_HEADER);
    boolean hasKilledWorker = false;
    while (!load.hasEnded() && !signal.awaitRequest(STATUS_PERIOD)) {
      printStatus(load.getEventCount());
      if (!hasKilledWorker && load.getEventCount() >= killIndex) {
        hasKilledWorker = true;
        WorkerFailure failure = new WorkerFailure(cluster.getCluster(), client, output);
        workers.runIfAllAreRunning(() -> failure.killOwner(getCelebrityKey(load.getEventCount())));
        output.println(STATUS_HEADER);
      }
    }
    return load.awaitCompletion();
  }

  private void printStatus(long eventCount) {
    // A celebrity that has just changed has no hot row yet, so the line shows the earlier one.
    String key = getCelebrityKey(Math.max(0, eventCount - workload.eventsPerSecond()));
    String view = View.SELLERS.getViewName();
    try {
      Row row =
          Row.ofResult(client.getRows(PollenfeedJob.NAME, view, List.of(key), READ_TIMEOUT).get(0));
      if (row.equals(Row.UNAVAILABLE)) {
        output.format(Locale.ROOT, "%,11d  %-9s  unavailable%n", eventCount, key);
        return;
      }
      int partialCount = client.getPath(PollenfeedJob.NAME, view, key).partials().size();
      output.format(
          Locale.ROOT,
          "%,11d  %-9s  %,9d  %,8d  %,8d  %,14d  %d partial tasks%n",
          eventCount,
          key,
          row.clicks(),
          row.carts(),
          row.payments(),
          row.revenueCents(),
          partialCount);
    } catch (ApiException e) {
      output.format(Locale.ROOT, "%,11d  %-9s  %s%n", eventCount, key, e.getMessage());
    }
  }

  private String getCelebrityKey(long index) {
    return View.SELLERS.formatKey(generator.getCelebrity(index));
  }
}

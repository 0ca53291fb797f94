package dev.braid.benchmarks.soak;

import dev.braid.benchmarks.soak.SoakFaults.Fault;
import dev.braid.cli.Deadline;
import dev.braid.cli.client.ApiException;
import dev.braid.cli.cluster.LocalCluster;
import dev.braid.cli.pollenfeed.PollenfeedJob;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** The phases of a soak run, on a cluster that runs the main job. */
final class SoakRun implements AutoCloseable {
  /** Each list has a thread, so a worker's failure can overlap with any other fault. */
  private static final List<List<Fault>> FAULT_SEQUENCES =
      List.of(
          List.of(Fault.KILL_WORKER, Fault.KILL_WORKER, Fault.KILL_WORKER, Fault.KILL_COORDINATOR),
          List.of(Fault.HOLD_SINKS, Fault.KILL_BROKER, Fault.PAUSE_BROKER, Fault.PAUSE_STORE));

  private static final long INITIAL_CAPACITY = 50_000;
  private static final long MIN_CAPACITY = 2_000;
  private static final Duration OVERLOAD_DURATION = Duration.ofSeconds(60);
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(3);
  private static final long PROGRESS_INTERVAL_SECONDS = 15;

  private final LocalCluster cluster;
  private final List<SoakView> views;
  private final SoakProducer producer;
  private final SoakFaults faults;
  private final SoakLog log;
  private final ExecutorService threads = Executors.newCachedThreadPool();

  private interface Activity {
    void run() throws Exception;
  }

  SoakRun(
      LocalCluster cluster,
      List<SoakView> views,
      SoakProducer producer,
      SoakFaults faults,
      SoakLog log) {
    this.cluster = cluster;
    this.views = views;
    this.producer = producer;
    this.faults = faults;
    this.log = log;
  }

  void runPhases(Duration duration, long seed) throws InterruptedException, ExecutionException {
    List<SoakVerifier> verifiers =
        views.stream().map(view -> new SoakVerifier(cluster, view, log)).toList();
    for (SoakVerifier verifier : verifiers) {
      var unused = startActivity(verifier::followTopic);
    }
    var unused = startActivity(this::printProgress);
    BooleanSupplier isFinished = startTimer(duration);
    List<? extends Future<?>> injectors =
        FAULT_SEQUENCES.stream()
            .map(
                sequence ->
                    startActivity(
                        () ->
                            faults.injectFaults(
                                sequence,
                                2 * seed + FAULT_SEQUENCES.indexOf(sequence),
                                isFinished)))
            .toList();
    sendLoad(isFinished);
    for (Future<?> injector : injectors) {
      injector.get();
    }
    log.printLine(
        "the load has ended after %d events and %d faults"
            .formatted(producer.getSentCount(), faults.getFaultCount()));
    waitForTopics();
    verifiers.forEach(SoakVerifier::verifyRows);
    faults.restartExitedNodes();
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  /**
   * Alternates between twice the capacity, and a quarter of it until the backlog is gone. The job
   * has a backlog throughout such a cycle, so its mean rate is the next cycle's capacity.
   */
  private void sendLoad(BooleanSupplier isFinished) throws InterruptedException {
    long capacity = INITIAL_CAPACITY;
    while (!isFinished.getAsBoolean()) {
      long startNanos = System.nanoTime();
      long startCount = producer.getSentCount() - countBacklog();
      long maxBacklog = 2 * capacity;
      log.printLine("sending %d events/s".formatted(2 * capacity));
      BooleanSupplier hasOverloadEnded = startTimer(OVERLOAD_DURATION);
      producer.sendEvents(
          2 * capacity, () -> isFinished.getAsBoolean() || hasOverloadEnded.getAsBoolean());
      producer.sendEvents(
          capacity / 4, () -> isFinished.getAsBoolean() || countBacklog() < maxBacklog);
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      long publishedCount = producer.getSentCount() - countBacklog() - startCount;
      capacity = Math.max(MIN_CAPACITY, (long) (publishedCount / seconds));
    }
  }

  /** Waits for as long as the backlog shrinks. */
  private void waitForTopics() {
    while (countBacklog() > 0) {
      long backlog = countBacklog();
      faults.restartExitedNodes();
      if (!new Deadline(PROGRESS_TIMEOUT).waitUntil(() -> countBacklog() < Math.max(1, backlog))) {
        log.reportViolation("the result topics have stopped " + backlog + " events behind");
        return;
      }
    }
  }

  /** Returns the number of events that the slower result topic lacks. */
  private long countBacklog() {
    return views.stream().mapToLong(SoakView::countMissingEvents).max().orElseThrow();
  }

  private void printProgress() throws InterruptedException {
    while (true) {
      TimeUnit.SECONDS.sleep(PROGRESS_INTERVAL_SECONDS);
      log.printLine(
          "%d events, the topics lack %s, the job is %s"
              .formatted(
                  producer.getSentCount(),
                  views.stream().map(SoakView::countMissingEvents).toList(),
                  getJobState()));
    }
  }

  private String getJobState() {
    try {
      return cluster.openClient().getJob(PollenfeedJob.NAME).path("state").asText();
    } catch (ApiException failure) {
      return "unknown";
    }
  }

  /** Returns a condition that holds once {@code duration} has passed. */
  private static BooleanSupplier startTimer(Duration duration) {
    long startNanos = System.nanoTime();
    return () -> System.nanoTime() - startNanos >= duration.toNanos();
  }

  private Future<?> startActivity(Activity activity) {
    return threads.submit(
        () -> {
          try {
            activity.run();
          } catch (Exception failure) {
            if (!threads.isShutdown()) {
              log.reportViolation("a part of the run has failed: " + failure);
            }
          }
        });
  }
}

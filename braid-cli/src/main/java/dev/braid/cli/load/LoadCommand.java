package dev.braid.cli.load;

import dev.braid.cli.CommandException;
import dev.braid.cli.Progress;
import dev.braid.cli.load.KafkaEventWriter.Partitioning;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code braid load} command. */
@Command(
    name = "load",
    description = "Generates Pollenfeed events, to Kafka or as JSON Lines on standard output.",
    showDefaultValues = true,
    sortOptions = false)
public final class LoadCommand implements Callable<Integer> {
  /** The rate that timestamps and the celebrity period assume without {@code --rate}. */
  private static final int NOMINAL_EVENTS_PER_SECOND = 1_000_000;

  private static final int MAX_THREAD_COUNT = 64;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  @Spec private CommandSpec spec;

  @Option(names = "--count", paramLabel = "N", description = "Ends after this many events.")
  private @Nullable Long count;

  @Option(names = "--duration", paramLabel = "TIME", description = "Ends after this time.")
  private @Nullable Duration duration;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Events per second. Without it, as fast as possible.")
  private @Nullable Integer rate;

  @Option(
      names = "--kafka",
      paramLabel = "HOST:PORT",
      description = "Writes to this Kafka cluster instead of standard output.")
  private @Nullable String kafka;

  @Option(names = "--topic", paramLabel = "NAME", description = "The Kafka topic.")
  private String topic = "events";

  @Option(
      names = "--key-by-seller",
      description = "Sets each record's key to its seller_id. Otherwise partitions take turns.")
  private boolean isKeyedBySeller;

  @Option(names = "--threads", paramLabel = "N", description = "The number of Kafka producers.")
  private int threadCount = KafkaEventWriter.getDefaultWriterCount();

  @Option(names = "--seed", paramLabel = "N", description = "Determines the events.")
  private long seed = 1;

  @Option(
      names = "--sellers",
      paramLabel = "N",
      description = "The number of sellers. Each has 20 items.")
  private int sellerCount = Workload.DEFAULT_SELLER_COUNT;

  @Option(
      names = "--celebrity-share",
      paramLabel = "FRACTION",
      description = "The share of events that go to one seller, from 0 to 1.")
  private double celebrityShare = Workload.DEFAULT_CELEBRITY_SHARE;

  @Option(
      names = "--celebrity-period",
      paramLabel = "TIME",
      description =
          "Changes the celebrity at this period of event time. Without --rate, one second is"
              + " 1,000,000 events. Without this option, the celebrity stays.")
  private @Nullable Duration celebrityPeriod;

  @Option(
      names = "--start-millis",
      paramLabel = "N",
      description = "The first event's ts in epoch milliseconds. Without it, the current time.")
  private @Nullable Long startMillis;

  @Override
  public Integer call() throws InterruptedException {
    validateOptions();
    EventGenerator generator = new EventGenerator(createWorkload());
    // The producer would warn at each retry, before the one error that names the topic or broker.
    System.getProperties()
        .putIfAbsent("org.slf4j.simpleLogger.log.org.apache.kafka.clients.NetworkClient", "error");
    List<? extends EventWriter> writers = openWriters();
    try (TerminationSignal signal = new TerminationSignal()) {
      long startNanos = System.nanoTime();
      LoadRunner runner =
          LoadRunner.startLoad(
              generator::generateEvent,
              rate == null ? LoadRunner.UNLIMITED_RATE : rate,
              getEventLimit(),
              writers);
      signal.runOnRequest(runner::requestStop);
      if (rate == null && duration != null) {
        signal.requestAfter(duration);
      }
      Progress progress = new Progress(spec.commandLine().getErr());
      while (!runner.hasEnded() && !signal.awaitRequest(POLL_INTERVAL)) {
        progress.maybePrint(() -> "Events so far: " + runner.getEventCount());
      }
      long eventCount = runner.awaitCompletion();
      printSummary(eventCount, System.nanoTime() - startNanos, runner.takeMaxLagNanos());
    }
    return 0;
  }

  private void validateOptions() {
    if (count != null && count < 0) {
      throw new CommandException("--count must be at least 0, but is " + count);
    }
    if (threadCount < 1 || threadCount > MAX_THREAD_COUNT) {
      throw new CommandException(
          "--threads must be from 1 to " + MAX_THREAD_COUNT + ", but is " + threadCount);
    }
    if (isKeyedBySeller && kafka == null) {
      throw new CommandException("--key-by-seller needs --kafka, because JSON Lines have no keys");
    }
  }

  private Workload createWorkload() {
    int eventsPerSecond = rate == null ? NOMINAL_EVENTS_PER_SECOND : rate;
    return new Workload(
        seed,
        sellerCount,
        celebrityShare,
        celebrityPeriod == null
            ? Workload.CONSTANT_CELEBRITY
            : Workload.countEvents(celebrityPeriod, eventsPerSecond),
        startMillis == null ? System.currentTimeMillis() : startMillis,
        eventsPerSecond);
  }

  /** At a fixed rate a duration is a count, so that the same options write the same events. */
  private long getEventLimit() {
    long limit = count == null ? Long.MAX_VALUE : count;
    return rate == null || duration == null
        ? limit
        : Math.min(limit, Workload.countEvents(duration, rate));
  }

  private List<? extends EventWriter> openWriters() {
    if (kafka == null) {
      // System.out would hide a closed pipe.
      return List.of(new JsonLinesWriter(new FileOutputStream(FileDescriptor.out)));
    }
    Partitioning partitioning = isKeyedBySeller ? Partitioning.SELLER : Partitioning.ROUND_ROBIN;
    return KafkaEventWriter.openWriters(kafka, topic, partitioning, threadCount);
  }

  private void printSummary(long eventCount, long elapsedNanos, long maxLagNanos) {
    double seconds = elapsedNanos / 1e9;
    String lag = rate == null ? "" : ", at most " + maxLagNanos / 1_000_000 + " ms behind schedule";
    spec.commandLine()
        .getErr()
        .format(
            Locale.ROOT,
            "Wrote %d events in %.1f s (%.0f events/s%s)%n",
            eventCount,
            seconds,
            eventCount / seconds,
            lag)
        .flush();
  }
}

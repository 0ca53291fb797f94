package dev.braid.blackbox.record;

import dev.braid.blackbox.history.Event.Outcome;
import dev.braid.blackbox.history.HistoryWriter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;

/** A plain and a transactional producer, which share the partitions and the keys. */
public final class Load {
  private static final double TRANSACTIONAL_SHARE = 0.1;
  private static final long INTERVAL_MILLIS = 5;

  private final TrackedJob job;
  private final Workload workload;
  private final HistoryWriter history;
  private final KafkaProducer<byte[], byte[]> plainProducer;
  private final TransactionWriter transactionWriter;
  private final ClientThreads threads = new ClientThreads();
  private volatile List<Integer> partitions;

  Load(RecorderSettings settings, Workload workload, HistoryWriter history) {
    this.job = settings.job();
    this.workload = workload;
    this.history = history;
    partitions = IntStream.range(0, settings.partitionCount()).boxed().toList();
    plainProducer = KafkaClients.createProducer(job, Map.of());
    transactionWriter = new TransactionWriter(job, history, settings.seed());
    RateLimiter plainRate = new RateLimiter(settings.eventsPerSecond() * (1 - TRANSACTIONAL_SHARE));
    RateLimiter transactionalRate =
        new RateLimiter(settings.eventsPerSecond() * TRANSACTIONAL_SHARE);
    threads.startLoop(
        "plain-producer",
        INTERVAL_MILLIS,
        () -> planEvents(plainRate, false).forEach(this::sendEvent));
    threads.startLoop(
        "transactional-producer",
        10 * INTERVAL_MILLIS,
        () ->
            transactionWriter.writeTransaction(
                isAborted -> planEvents(transactionalRate, isAborted)));
  }

  /** Sends later events only to {@code activePartitions}. An empty list suspends the load. */
  public void setPartitions(List<Integer> activePartitions) {
    partitions = List.copyOf(activePartitions);
  }

  /** Returns when the history has the outcome of every event. May be called again. */
  public void stopLoad() throws InterruptedException, ExecutionException {
    threads.stopLoops();
    plainProducer.close();
    transactionWriter.close();
  }

  private List<PlannedEvent> planEvents(RateLimiter rate, boolean isAborted) {
    List<Integer> activePartitions = partitions;
    int eventCount = rate.takePermits();
    return IntStream.range(0, activePartitions.isEmpty() ? 0 : eventCount)
        .mapToObj(unused -> workload.planEvent(activePartitions, isAborted))
        .toList();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback gets the outcome.
  private void sendEvent(PlannedEvent event) {
    long startMicros = RecorderClock.getMicros();
    plainProducer.send(
        event.createRecord(job.getInputTopic()),
        (metadata, failure) ->
            history.appendEntry(
                failure == null
                    ? event.createEntry(metadata.offset(), Outcome.ACKNOWLEDGED, startMicros)
                    : event.createEntry(-1, Outcome.UNKNOWN, startMicros)));
  }

  /** A fixed rate that makes up for at most one second of a stall. */
  private static final class RateLimiter {
    private final double permitsPerSecond;
    private long lastMicros = RecorderClock.getMicros();
    private double permits;

    RateLimiter(double permitsPerSecond) {
      this.permitsPerSecond = permitsPerSecond;
    }

    int takePermits() {
      long nowMicros = RecorderClock.getMicros();
      permits += permitsPerSecond * Math.min(1, (nowMicros - lastMicros) / 1e6);
      lastMicros = nowMicros;
      int permitCount = (int) permits;
      permits -= permitCount;
      return permitCount;
    }
  }
}

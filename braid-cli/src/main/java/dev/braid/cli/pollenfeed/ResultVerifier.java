package dev.braid.cli.pollenfeed;

import dev.braid.cli.Deadline;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.load.Event;
import dev.braid.cli.load.IdentifierFormat;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * Checks that every key's final row is exact, over HTTP and in the result topics (P1), and that a
 * key's versions strictly increase in its topic (P2).
 */
public final class ResultVerifier implements AutoCloseable {
  /** A topic that covers no further event for this long is compared as it is. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(45);

  private static final int MAX_READERS_PER_TOPIC = 4;

  private final Violations violations;
  private final List<ViewCheck> checks;
  private final ExpectedRows expectedRows;

  /**
   * Starts reading the result topics, which must exist.
   *
   * @param sellerCount exceeds every seller in the input
   * @param violations receives the violations, and may hold others that the caller found
   */
  public ResultVerifier(
      String kafka, int sellerCount, Violations violations, RowListener topicListener) {
    this(
        kafka,
        JobInstance.DEFAULT,
        new ExpectedRows(sellerCount, IdentifierFormat.PREFIXED),
        violations,
        topicListener);
  }

  /** Starts reading the result topics of {@code job}. Verifiers may share {@code expectedRows}. */
  public ResultVerifier(
      String kafka,
      JobInstance job,
      ExpectedRows expectedRows,
      Violations violations,
      RowListener topicListener) {
    this(kafka, job, expectedRows, violations, topicListener, PartitionShare.ALL);
  }

  /** Reads only {@code share}. {@code expectedRows} must in the end have only its keys. */
  public ResultVerifier(
      String kafka,
      JobInstance job,
      ExpectedRows expectedRows,
      Violations violations,
      RowListener topicListener,
      PartitionShare share) {
    this.violations = violations;
    this.expectedRows = expectedRows;
    int readerCount =
        Math.max(
            1, Math.min(MAX_READERS_PER_TOPIC, Runtime.getRuntime().availableProcessors() / 4));
    checks =
        Arrays.stream(View.values())
            .map(
                view -> {
                  ViewVerifier verifier = new ViewVerifier(job, view, expectedRows, violations);
                  return new ViewCheck(
                      verifier,
                      IntStream.range(0, readerCount)
                          .mapToObj(
                              index ->
                                  new ResultTopicReader(
                                      kafka,
                                      view,
                                      verifier,
                                      topicListener,
                                      share.selectPart(index, readerCount)))
                          .toList());
                })
            .toList();
    streamReaders().forEach(ResultTopicReader::startReading);
  }

  /** Adds the events with indexes from 0 to {@code eventCount - 1} to the expected rows. */
  public void countEvents(LongFunction<Event> events, long eventCount) {
    expectedRows.countEvents(events, eventCount);
  }

  /** Returns the most committed rows that a topic's reader was behind, since the previous call. */
  public long takeMaxReaderLagRows() {
    return streamReaders().mapToLong(ResultTopicReader::takeMaxLagRows).max().orElse(0);
  }

  /**
   * Waits until the topics cover all counted events, and compares every key there, and over HTTP
   * unless {@code workers} is empty.
   */
  public Verification verifyResults(List<BraidClient> workers) throws InterruptedException {
    Map<TopicPartition, Long> lastRowOffsets = new HashMap<>();
    long keyCount = 0;
    long topicRowCount = 0;
    checks.forEach(this::waitUntilTopicIsComplete);
    for (ViewCheck check : checks) {
      if (!workers.isEmpty()) {
        check.verifier().compareHttpRows(workers);
      }
      for (ResultTopicReader reader : check.readers()) {
        lastRowOffsets.putAll(reader.finishReading());
      }
      keyCount += check.verifier().compareTopicRows();
      topicRowCount += check.verifier().getTopicRowCount();
    }
    return new Verification(
        expectedRows.getEventCount(),
        keyCount,
        topicRowCount,
        lastRowOffsets,
        violations.getCount(),
        violations.listExamples());
  }

  @Override
  public void close() {
    streamReaders().forEach(ResultTopicReader::cancelReading);
  }

  private void waitUntilTopicIsComplete(ViewCheck check) {
    ViewVerifier verifier = check.verifier();
    boolean hasProgress = true;
    while (hasProgress) {
      long versionSum = verifier.getTopicVersionSum();
      hasProgress =
          versionSum < expectedRows.getEventCount(verifier.getView())
              && new Deadline(PROGRESS_TIMEOUT)
                  .waitUntil(() -> verifier.getTopicVersionSum() > versionSum);
    }
  }

  private Stream<ResultTopicReader> streamReaders() {
    return checks.stream().flatMap(check -> check.readers().stream());
  }

  private record ViewCheck(ViewVerifier verifier, List<ResultTopicReader> readers) {}
}

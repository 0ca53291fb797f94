package dev.braid.benchmarks.state;

import dev.braid.benchmarks.freshness.Percentiles;
import dev.braid.benchmarks.state.ReadChecker.Sample;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The freshness of active and of cold accounts, after the load has ended. */
record StateFreshness(
    AccountJob job,
    EventSchedule schedule,
    AccountLoad load,
    TopicObserver topic,
    List<Sample> samples) {
  /** The same keys in this time before an outage show what is normal. */
  private static final long NORMAL_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Returns the time from an event's due time to its acknowledgement. */
  String formatDriverLine(int firstIndex) {
    return "driver ack="
        + Percentiles.ofNanos(
                IntStream.range(firstIndex, load.getSentCount())
                    .mapToLong(index -> load.getAcknowledgedNanos(index) - load.getDueNanos(index)))
            .formatTail();
  }

  List<String> listSteadyLines(long startNanos) {
    return List.of(
        "active http=%s topic=%s"
            .formatted(
                formatWaits(selectSamples(startNanos, false)),
                formatEvents(startNanos, schedule::isActiveEvent)),
        "cold read=%s topic=%s"
            .formatted(
                formatWaits(selectSamples(startNanos, true)),
                formatEvents(startNanos, index -> !schedule.isActiveEvent(index))));
  }

  List<String> listOutageLines(Outage outage) {
    long startNanos = outage.startNanos();
    BitSet owners = AccountJob.collectIndexes(outage.lostTasks(), "aggregate");
    BitSet sources = AccountJob.collectIndexes(outage.lostTasks(), "source");
    BitSet sinks = AccountJob.collectIndexes(outage.lostTasks(), "sink");
    IntPredicate hasLostOwner = index -> owners.get(job.getOwner(schedule.getRank(index)));
    IntPredicate isOnPath =
        hasLostOwner.or(
            index ->
                sources.get(load.getPartition(schedule.getRank(index)))
                    || sinks.get(job.hashKey(schedule.getRank(index)) % topic.getPartitionCount()));
    long[] firstAnswerNanos = findFirstAnswers(outage.killedNanos());
    Percentiles coldReads =
        Percentiles.ofNanos(
            selectSamples(startNanos, true)
                .mapToLong(
                    sample ->
                        sample.endNanos()
                            - Math.max(
                                sample.read().startNanos(),
                                Math.min(
                                    sample.endNanos(),
                                    firstAnswerNanos[job.getOwner(sample.read().rank())]))));
    return List.of(
        "active http=%s topic=%s"
            .formatted(
                formatWaits(selectSamples(startNanos, false)),
                formatEvents(startNanos, hasLostOwner.and(schedule::isActiveEvent))),
        "cold read=%s read_with_outage=%s topic=%s"
            .formatted(
                formatPercentiles(coldReads),
                formatWaits(selectSamples(startNanos, true)),
                formatEvents(
                    startNanos, hasLostOwner.and(index -> !schedule.isActiveEvent(index)))),
        "off_path topic=%s normal=%s"
            .formatted(
                formatEvents(startNanos, isOnPath.negate()),
                formatEvents(
                    startNanos - NORMAL_PERIOD_NANOS,
                    isOnPath.negate().and(index -> topic.getPublishedNanos(index) <= startNanos))));
  }

  /**
   * Returns for each owner when it first answered a read, or published an event, of after the kill.
   */
  private long[] findFirstAnswers(long killedNanos) {
    long[] firstNanos = new long[job.aggregateCount()];
    Arrays.fill(firstNanos, Long.MAX_VALUE);
    for (Sample sample : samples) {
      if (sample.read().startNanos() > killedNanos) {
        int owner = job.getOwner(sample.read().rank());
        firstNanos[owner] = Math.min(firstNanos[owner], sample.endNanos());
      }
    }
    for (int index = 0; index < load.getSentCount(); index++) {
      if (load.getDueNanos(index) > killedNanos) {
        int owner = job.getOwner(schedule.getRank(index));
        firstNanos[owner] = Math.min(firstNanos[owner], topic.getPublishedNanos(index));
      }
    }
    return firstNanos;
  }

  private Stream<Sample> selectSamples(long startNanos, boolean isCold) {
    return samples.stream()
        .filter(
            sample ->
                sample.endNanos() > startNanos && (sample.read().eventCount() == 0) == isCold);
  }

  /** Covers every selected event that was not published at {@code startNanos}. */
  private String formatEvents(long startNanos, IntPredicate selectsEvent) {
    return formatPercentiles(
        Percentiles.ofNanos(
            IntStream.range(0, load.getSentCount())
                .parallel()
                .filter(
                    index ->
                        topic.getPublishedNanos(index) > startNanos && selectsEvent.test(index))
                .mapToLong(
                    index -> topic.getPublishedNanos(index) - load.getAcknowledgedNanos(index))));
  }

  private static String formatWaits(Stream<Sample> selected) {
    return formatPercentiles(
        Percentiles.ofNanos(
            selected.mapToLong(sample -> sample.endNanos() - sample.read().startNanos())));
  }

  private static String formatPercentiles(Percentiles percentiles) {
    return percentiles.p50Millis() + "/" + percentiles.formatTail();
  }
}

package dev.braid.peers.streams;

import dev.braid.peers.common.JobEvent;
import dev.braid.peers.common.JobSettings;
import dev.braid.peers.common.PartialAggregator;
import org.apache.kafka.streams.processor.api.ProcessorContext;

/** Runs a {@link PartialAggregator}. A batch's key is its partition of the repartition topic. */
@SuppressWarnings("NullAway.Init") // Kafka Streams calls init first.
final class PartialProcessor extends BufferingProcessor<byte[], Integer, byte[]>
    implements PartialAggregator.Shuffle {
  private final JobSettings settings;
  private PartialAggregator aggregator;

  PartialProcessor(JobSettings settings, String hookName) {
    super(hookName);
    this.settings = settings;
  }

  @Override
  void openBuffer(ProcessorContext<Integer, byte[]> context) {
    aggregator = new PartialAggregator(settings, this);
    JobEvent.printEvent(settings, JobEvent.SOURCE_PREFIX + context.taskId().partition());
  }

  @Override
  void addValue(byte[] event) {
    aggregator.addEvent(event);
  }

  @Override
  void flushBuffer() {
    aggregator.flushRows();
  }

  @Override
  public int selectTask(long key) {
    return (int) ((((key * 0xD6E8FEB86659FD93L) >>> 32) * settings.parallelism()) >>> 32);
  }

  @Override
  public void sendBatch(long firstKey, byte[] batch) {
    forwardRecord(selectTask(firstKey), batch);
  }
}

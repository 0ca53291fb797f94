package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.control.CoordinatorSettings;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.routing.KeyRouter;
import dev.braid.simulation.workload.EventProducer;
import dev.braid.simulation.workload.KeyHistory;
import dev.braid.state.store.StoreSettings;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When changed cold keys reach the topic after a restore on an empty disk. */
class ColdKeyScheduleTest {
  private static final int KEY_COUNT = 30_000;
  private static final int OUTAGE_EVENT_COUNT = 20;

  private final ScriptedJob job =
      new ScriptedJob(
          options -> {
            options.sinkTaskCount = 1;
            options.checkpointIntervalNanos = 30 * SECOND;
            options.storeLatencyNanos = 30 * MILLISECOND;
            options.maxFetchOffsetCount = 1000;
            options.store = new StoreSettings(64 << 20, 4 << 10, 64, SECOND);
            options.coordinator = CoordinatorSettings.DEFAULT.withStoreBytesPerSecond(8 << 10);
          });

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eventsOfTheOutageWaitForNeitherTheDownloadNorTheOtherReplayedKeys(boolean isSourceLost) {
    job.produceEvents(KEY_COUNT, 1);
    job.simulation.runFor(5 * SECOND);
    job.runUntilCheckpoint(job.owner);
    Iterator<KeyHistory> keys = listOwnedKeys().iterator();
    produceEvents(keys, 400, 50 * MILLISECOND);
    job.simulation.runFor(500 * MILLISECOND);
    long writtenRowCount = job.getMetric(job.sink, TaskMetric.ROWS_WRITTEN);

    job.getLoop(job.owner).getWorker().getDisk().eraseFiles();
    job.simulation.getClient().disableRecoveryReads();
    job.faults.restartTask(job.owner, SECOND);
    if (isSourceLost) {
      job.faults.restartTask(ScriptedJob.SOURCE, SECOND);
    }
    produceEvents(keys, OUTAGE_EVENT_COUNT, 50 * MILLISECOND);
    job.runUntilEpoch(job.owner, 2);
    job.simulation.runFor(SECOND);

    assertThat(job.getMetric(job.owner, TaskMetric.RESTORE_PENDING_BYTES)).isPositive();
    assertThat(job.getMetric(job.sink, TaskMetric.ROWS_WRITTEN) - writtenRowCount)
        .isEqualTo(OUTAGE_EVENT_COUNT);
    job.assertConverges();
  }

  private List<KeyHistory> listOwnedKeys() {
    KeyRouter router = new KeyRouter(job.simulation.getTopology());
    return IntStream.range(0, KEY_COUNT)
        .mapToObj(index -> job.simulation.getProducer().getEventKey(0, "k" + index))
        .filter(key -> router.getOwner(0, key.encodeKey()).equals(job.owner))
        .toList();
  }

  private void produceEvents(Iterator<KeyHistory> keys, int eventCount, long intervalNanos) {
    EventProducer producer = job.simulation.getProducer();
    for (int index = 0; index < eventCount; index++) {
      producer.produceEvent(index % 2, List.of(keys.next()), false);
      job.simulation.runFor(intervalNanos);
    }
  }
}

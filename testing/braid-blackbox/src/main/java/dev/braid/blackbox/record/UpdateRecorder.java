package dev.braid.blackbox.record;

import dev.braid.blackbox.history.Fault;
import dev.braid.blackbox.history.HistoryWriter;
import dev.braid.blackbox.history.Observation;
import dev.braid.blackbox.history.ViewObservation;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Adds a view or a sink to the running job at a seeded time, and then reads what it added. */
final class UpdateRecorder implements FeatureRecorder {
  private static final long MAX_DELAY_MILLIS = 60_000;
  private static final long INTERVAL_MILLIS = 100;
  private static final int BATCH_SIZE = 10;

  private final Feature feature;
  private final TrackedJob job;
  private final HistoryWriter history;
  private final JobClient jobClient;
  private final Workload workload;
  private final List<WorkerReader> readers;
  private final SplittableRandom seeds;
  private volatile long updateMillis;
  private volatile @Nullable ResultConsumer consumer;

  UpdateRecorder(
      Feature feature,
      RecorderSettings settings,
      HistoryWriter history,
      JobClient jobClient,
      Workload workload) {
    this.feature = feature;
    this.history = history;
    this.jobClient = jobClient;
    this.workload = workload;
    job = settings.job();
    readers =
        WorkerReader.createReaders(
            settings, feature == Feature.ADDED_VIEW ? TrackedJob.ADDED_VIEW : TrackedJob.VIEW);
    seeds = new SplittableRandom(settings.seed() + feature.name().hashCode());
    updateMillis = RecorderClock.getMillis() + seeds.nextLong(MAX_DELAY_MILLIS);
  }

  @Override
  public void startClients(ClientThreads threads) {
    threads.startLoop(feature + "-results", INTERVAL_MILLIS, this::updateJobOrPollRows);
    for (WorkerReader reader : readers) {
      SplittableRandom random = seeds.split();
      threads.startLoop(
          feature + "-reads",
          INTERVAL_MILLIS,
          () -> {
            if (consumer != null) {
              reader
                  .readBatch(workload.drawKeyNames(random, BATCH_SIZE))
                  .forEach(this::recordObservation);
            }
          });
    }
  }

  @Override
  public boolean hasConverged(InputScan input) {
    // A short run can end before the seeded time.
    updateMillis = 0;
    ResultConsumer results = consumer;
    return results != null && results.coversInput(input);
  }

  @Override
  public void finishRecording() throws InterruptedException {
    if (consumer != null) {
      consumer.close();
    }
    for (WorkerReader reader : readers) {
      reader.readFinalRows(workload.getAllKeys()).forEach(this::recordObservation);
    }
  }

  private void updateJobOrPollRows() throws IOException, InterruptedException {
    if (consumer != null) {
      consumer.pollRows().forEach(this::recordObservation);
    } else if (RecorderClock.getMillis() >= updateMillis) {
      long startMillis = RecorderClock.getMillis();
      if (jobClient.updateJob(feature)) {
        history.appendEntry(
            new Fault(
                "update: " + feature,
                startMillis,
                RecorderClock.getMillis(),
                List.of(),
                List.of(),
                false));
        consumer = new ResultConsumer(job, job.getTopic(feature.toString()));
      }
    }
  }

  private void recordObservation(Observation observation) {
    history.appendEntry(new ViewObservation(feature.toString(), observation));
  }
}

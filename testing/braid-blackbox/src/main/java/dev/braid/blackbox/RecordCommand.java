package dev.braid.blackbox;

import dev.braid.blackbox.record.Recorder;
import dev.braid.blackbox.record.RecorderClock;
import dev.braid.blackbox.record.RecorderSettings;
import dev.braid.blackbox.record.TrackedJob;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "record",
    description = "Records the history of a new job on a running cluster. Injects no fault.")
final class RecordCommand implements Callable<Integer> {
  @Mixin private LoadOptions load;

  @Option(
      names = "--kafka",
      required = true,
      paramLabel = "HOST:PORT,...",
      description = "The brokers, as the workers reach them too.")
  private String bootstrapServers;

  @Option(
      names = "--workers",
      required = true,
      split = ",",
      paramLabel = "ID=URL",
      description = "Every worker's id and HTTP address.")
  private Map<String, URI> workerUrls;

  @Option(names = "--duration", required = true, description = "How long the load runs.")
  private Duration duration;

  @Option(names = "--job", description = "A new name for the job, and the prefix of its topics.")
  private String jobName = "blackbox-" + RecorderClock.getMillis();

  @Option(
      names = "--batch-timeout",
      description = "The timeout_ms of batch reads. It must exceed the round trip between workers.")
  private Duration batchTimeout = RecorderSettings.DEFAULT_BATCH_TIMEOUT;

  @Override
  public Integer call() throws Exception {
    Path directory = load.createOutputDirectory();
    Recorder recorder =
        Recorder.startRecording(
            new RecorderSettings(
                new TrackedJob(jobName, bootstrapServers, load.features),
                workerUrls,
                load.partitionCount,
                load.parallelism,
                load.eventsPerSecond,
                load.seed,
                batchTimeout),
            directory);
    System.out.println("Recording job " + jobName + " since " + RecorderClock.getMillis());
    Thread.sleep(duration.toMillis());
    recorder.finishRecording(true);
    System.out.println("The history is in " + directory);
    return 0;
  }
}

package dev.braid.peers.flink;

import dev.braid.peers.common.JobEvent;
import dev.braid.peers.common.JobSettings;
import java.nio.file.Path;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.graph.StreamGraph;

/** Submits the job that a settings file describes to a session cluster, and waits for its end. */
public final class FlinkClient {
  private FlinkClient() {}

  public static void main(String[] arguments) throws Exception {
    JobSettings settings = JobSettings.readSettings(Path.of(arguments[0]));
    // getExecutionEnvironment would ignore execution.target, and start a cluster in this JVM.
    StreamExecutionEnvironment environment =
        new StreamExecutionEnvironment(Configuration.fromMap(settings.properties()));
    environment.setParallelism(settings.parallelism());
    if (Boolean.parseBoolean(settings.getProperty("job.sql"))) {
      SqlJob.defineJob(environment, settings);
    } else {
      DataStreamJob.defineJob(environment, settings);
    }
    StreamGraph graph = environment.getStreamGraph();
    graph.setJobName(settings.name());
    JobEvent.printEvent(settings, JobEvent.SUBMITTED);
    environment.execute(graph);
    JobEvent.printEvent(settings, JobEvent.STOPPED);
  }
}

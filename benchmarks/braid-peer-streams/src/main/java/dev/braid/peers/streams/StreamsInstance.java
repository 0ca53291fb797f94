package dev.braid.peers.streams;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.peers.common.JobEvent;
import dev.braid.peers.common.JobSettings;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.Properties;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;

/**
 * A process that runs one application after another, so that later ones find a warm JVM. A line on
 * standard input names a settings file, and the next line stops that application. The argument is
 * the state directory.
 */
public final class StreamsInstance {
  private StreamsInstance() {}

  public static void main(String[] arguments) throws IOException {
    BufferedReader commands = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String file = commands.readLine(); file != null; file = commands.readLine()) {
      JobSettings settings = JobSettings.readSettings(Path.of(file));
      KafkaStreams streams =
          new KafkaStreams(
              CounterTopology.createTopology(settings), createProperties(settings, arguments[0]));
      streams.setUncaughtExceptionHandler(failure -> StreamThreadExceptionResponse.REPLACE_THREAD);
      streams.start();
      commands.readLine();
      streams.close();
      streams.cleanUp();
      JobEvent.printEvent(settings, JobEvent.STOPPED);
    }
  }

  private static Properties createProperties(JobSettings settings, String stateDirectory) {
    Properties properties = new Properties();
    properties.putAll(settings.properties());
    properties.put(StreamsConfig.APPLICATION_ID_CONFIG, settings.name());
    properties.put(StreamsConfig.BOOTSTRAP_SERVERS_CONFIG, settings.kafka());
    properties.put(StreamsConfig.STATE_DIR_CONFIG, stateDirectory);
    properties.put(StreamsConfig.ROCKSDB_CONFIG_SETTER_CLASS_CONFIG, RocksDbSettings.class);
    return properties;
  }
}

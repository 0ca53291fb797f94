package dev.braid.benchmarks.scale;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.benchmarks.scale.UniqueProbes.Channel;
import dev.braid.cli.client.TaskInfo;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** Writes what a report is computed from, so that an expensive run can be analyzed again. */
final class RawResults {
  private final Path directory;

  RawResults(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
  }

  /** Writes one line for each arrival of a probe. Without a {@code checker}, none is excused. */
  void writeProbes(
      UniqueProbes probes, TaskLayout layout, long startMillis, @Nullable FaultChecker checker)
      throws IOException {
    try (Writer writer = openWriter("probes.csv.gz")) {
      writer.write("scheduled_ms,acknowledged_ms,channel,delay_ms,read_ms,path,is_excused\n");
      for (int probe = 0; probe < probes.size(); probe++) {
        for (Channel channel : Channel.values()) {
          if (probes.getArrivalMillis(probe, channel) != UniqueProbes.NEVER) {
            writer.write(
                "%s,%s,%s,%s,%s,%s,%s\n"
                    .formatted(
                        probe * 1000L / UniqueProbes.PROBES_PER_SECOND,
                        probes.getAcknowledgementMillis(probe) - startMillis,
                        channel,
                        probes.getDelayMillis(probe, channel),
                        channel == Channel.HTTP ? probes.getReadMillis(probe) : 0,
                        String.join(" ", layout.listPath(probes, probe, channel)),
                        checker != null && checker.isExcused(probes, probe, channel)));
          }
        }
      }
    }
  }

  void writeTasks(String name, TaskLayout layout) throws IOException {
    try (Writer writer = openWriter(name + ".csv.gz")) {
      writer.write("task,epoch,worker\n");
      for (TaskInfo task : layout.getTasks()) {
        writer.write(task.id() + "," + task.epoch() + "," + task.worker() + "\n");
      }
    }
  }

  void writeText(String name, List<String> parts) throws IOException {
    try (Writer writer = openWriter(name + ".gz")) {
      for (String part : parts) {
        writer.write(part);
      }
    }
  }

  private Writer openWriter(String fileName) throws IOException {
    return new OutputStreamWriter(
        new GZIPOutputStream(Files.newOutputStream(directory.resolve(fileName))), UTF_8);
  }
}

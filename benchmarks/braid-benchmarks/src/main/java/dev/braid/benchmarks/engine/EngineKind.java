package dev.braid.benchmarks.engine;

import dev.braid.benchmarks.cluster.BenchmarkBroker;
import java.io.IOException;
import java.io.PrintWriter;

/** The values of {@code --engines}. */
public enum EngineKind {
  BRAID,
  FLINK_HEAP,
  FLINK_ROCKSDB,
  FLINK_SQL,
  STREAMS;

  public Engine startEngine(BenchmarkBroker broker, EngineOptions options, PrintWriter output)
      throws IOException, InterruptedException {
    return switch (this) {
      case BRAID -> BraidEngine.startEngine(broker, options.cluster(), output);
      case FLINK_HEAP -> new FlinkEngine("heap", broker, options, output).startNodes();
      case FLINK_ROCKSDB -> new FlinkEngine("rocksdb", broker, options, output).startNodes();
      case FLINK_SQL -> new FlinkEngine("sql", broker, options, output).startNodes();
      case STREAMS -> new StreamsEngine(broker, options, output).startNodes();
    };
  }
}

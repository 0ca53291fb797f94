package dev.braid.core.control;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.bytes.FormatException;
import dev.braid.core.job.DeliveryProblem;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.placement.FieldCodec;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The binary form in which a worker pushes its tasks' statistics. It is never stored. */
public final class StatisticsCodec {
  /** Fits over 100,000 tasks, and leaves half of a connection's queue to heartbeats. */
  private static final int MAX_BYTES = 8 << 20;

  private static final TaskMetric[] METRICS = TaskMetric.values();

  private StatisticsCodec() {}

  /** Encodes {@code tasks}, and leaves out those that would start beyond {@link #MAX_BYTES}. */
  public static EncodedStatistics encodeTasks(List<TaskStatistics> tasks) {
    ByteWriter writer = new ByteWriter();
    for (int index = 0; index < tasks.size() && writer.size() < MAX_BYTES; index++) {
      writeTask(writer, tasks.get(index));
    }
    return new EncodedStatistics(writer.toByteArray());
  }

  /** Decodes a result of {@link #encodeTasks}, or throws {@link FormatException}. */
  public static List<TaskStatistics> decodeTasks(EncodedStatistics encodedTasks) {
    ByteReader reader = new ByteReader(encodedTasks.bytes());
    List<TaskStatistics> tasks = new ArrayList<>();
    while (reader.hasRemaining()) {
      tasks.add(readTask(reader));
    }
    return tasks;
  }

  private static void writeTask(ByteWriter writer, TaskStatistics task) {
    writer.writeVarLong(task.jobId());
    writer.writeVarLong(task.task().pack());
    writer.writeVarLong(task.epoch());
    writer.writeVarLong(task.values().size());
    task.values()
        .forEach(
            (metric, value) -> {
              FieldCodec.writeEnum(writer, metric);
              writer.writeSignedVarLong(value);
            });
    FieldCodec.writeList(
        writer,
        task.hotKeys(),
        (output, hotKey) -> {
          output.writeVarLong(hotKey.view());
          output.writeSizedBytes(hotKey.key(), 0, hotKey.key().length);
        });
    FieldCodec.writeList(
        writer,
        task.recentRejections(),
        (output, rejection) -> {
          output.writeVarLong(rejection.partition());
          output.writeSignedVarLong(rejection.offset());
          output.writeString(rejection.reason());
        });
    writer.writeVarLong(task.rejectedCountsByView().size());
    task.rejectedCountsByView()
        .forEach(
            (view, count) -> {
              writer.writeVarLong(view);
              writer.writeSignedVarLong(count);
            });
    FieldCodec.writeList(
        writer,
        task.problems(),
        (output, problem) -> {
          FieldCodec.writeEnum(output, problem.cause());
          output.writeSignedVarLong(problem.durationMillis());
          output.writeString(problem.message());
        });
    FieldCodec.writeList(
        writer,
        task.sinkBacklogs(),
        (output, backlog) -> {
          output.writeVarLong(backlog.sink());
          output.writeSignedVarLong(backlog.ageMillis());
          output.writeSignedVarLong(backlog.completeThroughMillis());
        });
  }

  private static TaskStatistics readTask(ByteReader reader) {
    return new TaskStatistics(
        reader.readVarInt(),
        TaskId.unpack(reader.readVarInt()),
        reader.readVarInt(),
        readValues(reader),
        FieldCodec.readList(
            reader, input -> new TaskStatistics.HotKey(input.readVarInt(), input.readSizedBytes())),
        FieldCodec.readList(
            reader,
            input ->
                new TaskStatistics.RejectedRecord(
                    input.readVarInt(), input.readSignedVarLong(), input.readString())),
        readRejectedCounts(reader),
        FieldCodec.readList(
            reader,
            input ->
                new DeliveryProblem(
                    FieldCodec.readEnum(input, DeliveryProblem.Cause.class),
                    input.readSignedVarLong(),
                    input.readString())),
        FieldCodec.readList(
            reader,
            input ->
                new TaskStatistics.SinkBacklog(
                    input.readVarInt(), input.readSignedVarLong(), input.readSignedVarLong())));
  }

  private static Map<TaskMetric, Long> readValues(ByteReader reader) {
    Map<TaskMetric, Long> values = new EnumMap<>(TaskMetric.class);
    for (int count = reader.readCount(); count > 0; count--) {
      int ordinal = reader.readByte();
      if (ordinal >= METRICS.length) {
        throw new FormatException("TaskMetric has no value with ordinal " + ordinal);
      }
      values.put(METRICS[ordinal], reader.readSignedVarLong());
    }
    return values;
  }

  private static Map<Integer, Long> readRejectedCounts(ByteReader reader) {
    Map<Integer, Long> countsByView = new TreeMap<>();
    for (int count = reader.readCount(); count > 0; count--) {
      countsByView.put(reader.readVarInt(), reader.readSignedVarLong());
    }
    return countsByView;
  }
}

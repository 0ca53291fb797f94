package dev.braid.core.load;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A worker's smoothed load.
 *
 * @param speed the rate at which one core does a fixed computation, or 0 while that is unknown
 * @param cpuShare the fraction of their busy time for which the event loops had a core
 * @param baseLoopCores the mean CPU time of an event loop that no task has caused
 * @param baseCores the same for the whole process
 * @param foreignUtilization the fraction of the machine that other processes and the hypervisor
 *     take
 */
public record LoadMeasurement(
    int speed,
    int coreCount,
    double cpuShare,
    double baseLoopCores,
    double baseCores,
    double foreignUtilization,
    List<TaskLoad> tasks) {
  private static final double MIN_CPU_SHARE = 0.05;

  /** Fractions travel as multiples of the inverse of this number. */
  private static final double WIRE_SCALE = 10_000;

  public LoadMeasurement {
    coreCount = Math.max(1, coreCount);
    cpuShare = Math.min(1, Math.max(MIN_CPU_SHARE, cpuShare));
  }

  /**
   * Returns the load of a worker that has its cores to itself, and uses them only for {@code
   * tasks}.
   */
  public static LoadMeasurement ofTasks(int speed, int coreCount, List<TaskLoad> tasks) {
    return new LoadMeasurement(speed, coreCount, 1, 0, 0, 0, tasks);
  }

  /** Returns the utilization of the cores or of the busiest event loop, whichever is higher. */
  public double computeUtilization() {
    Map<Integer, Double> coresByLoop = new TreeMap<>();
    double usedCores = baseCores;
    double maxLoopCores = 0;
    for (TaskLoad task : tasks) {
      usedCores += task.totalCores();
      maxLoopCores =
          Math.max(maxLoopCores, coresByLoop.merge(task.loop(), task.loopCores(), Double::sum));
    }
    return Math.max(usedCores / coreCount, (baseLoopCores + maxLoopCores) / cpuShare);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(speed);
    writer.writeVarLong(coreCount);
    writeFraction(writer, cpuShare);
    writeFraction(writer, baseLoopCores);
    writeFraction(writer, baseCores);
    writeFraction(writer, foreignUtilization);
    writer.writeVarLong(tasks.size());
    for (TaskLoad task : tasks) {
      writer.writeVarLong(task.key());
      writer.writeVarLong(task.loop());
      writeFraction(writer, task.loopCores());
      writeFraction(writer, task.totalCores());
      writer.writeVarLong(task.stateBytes());
    }
  }

  public static LoadMeasurement readFrom(ByteReader reader) {
    return new LoadMeasurement(
        reader.readVarInt(),
        reader.readVarInt(),
        readFraction(reader),
        readFraction(reader),
        readFraction(reader),
        readFraction(reader),
        readTasks(reader));
  }

  private static List<TaskLoad> readTasks(ByteReader reader) {
    List<TaskLoad> tasks = new ArrayList<>();
    for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
      tasks.add(
          new TaskLoad(
              reader.readVarLong(),
              reader.readVarInt(),
              readFraction(reader),
              readFraction(reader),
              reader.readVarLong()));
    }
    return tasks;
  }

  private static void writeFraction(ByteWriter writer, double value) {
    writer.writeVarLong(Math.round(value * WIRE_SCALE));
  }

  private static double readFraction(ByteReader reader) {
    return reader.readVarInt() / WIRE_SCALE;
  }
}

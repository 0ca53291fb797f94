package dev.braid.server.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Measures the CPU time that this process could have used, and that no process did use. It is not
 * thread-safe.
 */
public final class IdleCpuMeter {
  /** The unit of {@code /proc/stat} on every architecture that runs Braid. */
  private static final long NANOS_PER_TICK = 10_000_000;

  private static final Pattern ALLOWED_CPUS = Pattern.compile("Cpus_allowed:\\s*([0-9a-f,]+)");

  /** The groups are the CPU's number, its idle ticks, and those in which it waited for I/O. */
  private static final Pattern CPU_TIMES =
      Pattern.compile("cpu([0-9]+)(?: [0-9]+){3} ([0-9]+) ([0-9]+)");

  private final Path procDirectory;
  private final int coreCount;
  private final LongSupplier processCpuNanos;
  private long lastSampleNanos;
  private long lastProcessNanos;
  private OptionalLong lastIdleNanos = OptionalLong.empty();

  IdleCpuMeter(Path procDirectory, int coreCount, LongSupplier processCpuNanos) {
    this.procDirectory = procDirectory;
    this.coreCount = coreCount;
    this.processCpuNanos = processCpuNanos;
  }

  public static IdleCpuMeter ofThisProcess() {
    return new IdleCpuMeter(
        Path.of("/proc"),
        Runtime.getRuntime().availableProcessors(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getProcessCpuTime);
  }

  /**
   * Returns that time since the previous call. It is the idle time of the CPUs on which the process
   * may run, up to the unused part of its {@code coreCount}, which reflects a container's quota.
   * Without Linux's {@code /proc} only the latter is known.
   */
  public long measureIdleNanos(long nowNanos) {
    long processNanos = processCpuNanos.getAsLong();
    long spareNanos = coreCount * (nowNanos - lastSampleNanos) - (processNanos - lastProcessNanos);
    OptionalLong idleNanos = readIdleNanos();
    if (idleNanos.isPresent() && lastIdleNanos.isPresent()) {
      spareNanos = Math.min(spareNanos, idleNanos.getAsLong() - lastIdleNanos.getAsLong());
    }
    lastSampleNanos = nowNanos;
    lastProcessNanos = processNanos;
    lastIdleNanos = idleNanos;
    return Math.max(0, spareNanos);
  }

  int getCoreCount() {
    return coreCount;
  }

  private OptionalLong readIdleNanos() {
    try (Stream<String> lines = Files.lines(procDirectory.resolve("stat"))) {
      Matcher allowed =
          ALLOWED_CPUS.matcher(Files.readString(procDirectory.resolve("self/status")));
      if (!allowed.find()) {
        return OptionalLong.empty();
      }
      BigInteger cpuMask = new BigInteger(allowed.group(1).replace(",", ""), 16);
      long tickCount =
          lines
              .takeWhile(line -> line.startsWith("cpu"))
              .map(CPU_TIMES::matcher)
              .filter(
                  times -> times.lookingAt() && cpuMask.testBit(Integer.parseInt(times.group(1))))
              .mapToLong(times -> Long.parseLong(times.group(2)) + Long.parseLong(times.group(3)))
              .sum();
      return OptionalLong.of(tickCount * NANOS_PER_TICK);
    } catch (IOException | UncheckedIOException unavailable) {
      return OptionalLong.empty();
    }
  }
}

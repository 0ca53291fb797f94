package dev.braid.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdleCpuMeterTest {
  private static final long MILLISECOND = 1_000_000;

  @TempDir Path procDirectory;
  private long processNanos;

  @Test
  void countsOnlyTheCpusOfTheAffinityMask() throws IOException {
    assertThat(measureOneSecond("00000001,00000002", 2)).isEqualTo(400 * MILLISECOND);
  }

  @Test
  void quotaLimitsTheIdleTimeOfALargerMachine() throws IOException {
    assertThat(measureOneSecond("1,ffffffff", 1)).isEqualTo(700 * MILLISECOND);
  }

  @Test
  void withoutProcFilesOnlyTheOwnUseCounts() {
    IdleCpuMeter meter = new IdleCpuMeter(procDirectory, 2, () -> processNanos);
    meter.measureIdleNanos(0);
    processNanos = 300 * MILLISECOND;

    assertThat(meter.measureIdleNanos(1000 * MILLISECOND)).isEqualTo(1700 * MILLISECOND);
  }

  /** The process uses 300 ms. CPUs 0, 1 and 32 are idle for 1,000, 150 and 250 ms. */
  private long measureOneSecond(String cpuMask, int coreCount) throws IOException {
    Files.writeString(
        Files.createDirectory(procDirectory.resolve("self")).resolve("status"),
        "Name:\tjava\nCpus_allowed:\t" + cpuMask + "\nCpus_allowed_list:\t1,32\n");
    Path statistics = Files.writeString(procDirectory.resolve("stat"), "cpu  0 0 0 0 0 0\n");
    IdleCpuMeter meter = new IdleCpuMeter(procDirectory, coreCount, () -> processNanos);
    meter.measureIdleNanos(0);
    processNanos = 300 * MILLISECOND;
    Files.writeString(
        statistics,
        """
        cpu  160 0 0 135 5 0
        cpu0 0 0 0 100 0 0
        cpu1 85 0 0 10 5 0
        cpu32 75 0 0 25 0 0
        intr 7
        """);
    return meter.measureIdleNanos(1000 * MILLISECOND);
  }
}

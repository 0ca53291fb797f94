package dev.braid.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuContentionMeterTest {
  @Test
  void shareIsThatOfTheLastIntervalAndZeroWithoutTheFile(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("stat");
    CpuContentionMeter meter =
        new CpuContentionMeter(file, new IdleCpuMeter(directory, 1, () -> 0), Runnable::run);
    assertThat(meter.measureStolenPercent(0)).isZero();

    Files.writeString(file, "cpu  500 0 100 300 0 0 0 100 7 0\ncpu0 1 1 1 1 1 1 1 1 1 1\n");
    assertThat(meter.measureStolenPercent(TimeUnit.SECONDS.toNanos(1))).isEqualTo(10);

    Files.writeString(file, "cpu  560 0 110 310 0 0 0 220 99 0\n");
    assertThat(meter.measureStolenPercent(TimeUnit.SECONDS.toNanos(2))).isEqualTo(60);
  }

  @Test
  void oneIntervalWithoutIdleTimeOnTheAllowedCoreCountsForFiveSeconds(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("stat");
    Files.writeString(
        Files.createDirectory(directory.resolve("self")).resolve("status"), "Cpus_allowed:\t2\n");
    CpuContentionMeter meter =
        new CpuContentionMeter(file, new IdleCpuMeter(directory, 1, () -> 0), Runnable::run);
    List<Integer> saturatedSeconds = new ArrayList<>();

    int idleTicks = 0;
    for (int second = 0; second < 10; second++) {
      idleTicks += second == 3 ? 15 : 25;
      Files.writeString(
          file, "cpu0 0 0 0 %d 0\ncpu1 0 0 0 %d 0\n".formatted(100 * second, idleTicks));
      if (meter.isSaturated(TimeUnit.SECONDS.toNanos(second))) {
        saturatedSeconds.add(second);
      }
    }

    assertThat(saturatedSeconds).containsExactly(3, 4, 5, 6, 7);
  }
}

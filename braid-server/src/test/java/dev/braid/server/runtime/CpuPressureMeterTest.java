package dev.braid.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuPressureMeterTest {
  private static final long MILLISECOND = 1_000_000;

  @TempDir Path procDirectory;
  private long processNanos;

  @ParameterizedTest
  @CsvSource({"450, 0, 3", "450, 800, 0.5", "30, 0, 0.2", "150, 400, 1"})
  void pressureNeedsBothAWaitingLoopAndFewIdleCores(
      long waitMillis, long idleMillis, double expectedPressure) throws IOException {
    CpuPressureMeter meter =
        new CpuPressureMeter(new IdleCpuMeter(procDirectory, 1, () -> processNanos));
    meter.addThread(writeSchedulerFile("busy", 5000));
    meter.addThread(writeSchedulerFile("quiet", 9000));
    meter.addThread(procDirectory.resolve("missing"));
    meter.measurePressure(1000 * MILLISECOND);

    writeSchedulerFile("busy", 5000 + waitMillis);
    writeSchedulerFile("quiet", 9010);
    processNanos = (1000 - idleMillis) * MILLISECOND;

    assertThat(meter.measurePressure(2000 * MILLISECOND)).isCloseTo(expectedPressure, within(0.01));
  }

  private Path writeSchedulerFile(String name, long waitMillis) throws IOException {
    return Files.writeString(procDirectory.resolve(name), "7 " + waitMillis * MILLISECOND + " 3\n");
  }
}

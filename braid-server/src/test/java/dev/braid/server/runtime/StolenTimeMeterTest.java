package dev.braid.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StolenTimeMeterTest {
  @Test
  void shareIsThatOfTheLastIntervalAndZeroWithoutTheFile(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("stat");
    StolenTimeMeter meter = new StolenTimeMeter(file, Runnable::run);
    assertThat(meter.measurePercent(0)).isZero();

    Files.writeString(file, "cpu  500 0 100 300 0 0 0 100 7 0\ncpu0 1 1 1 1 1 1 1 1 1 1\n");
    assertThat(meter.measurePercent(TimeUnit.SECONDS.toNanos(1))).isEqualTo(10);

    Files.writeString(file, "cpu  560 0 110 310 0 0 0 220 99 0\n");
    assertThat(meter.measurePercent(TimeUnit.SECONDS.toNanos(2))).isEqualTo(60);
  }
}

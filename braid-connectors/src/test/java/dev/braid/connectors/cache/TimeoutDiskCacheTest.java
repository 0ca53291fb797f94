package dev.braid.connectors.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchIOException;

import java.io.File;
import java.io.FileOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TimeoutDiskCacheTest {
  @Test
  void hungReadFailsAllCallsUntilItEnds(@TempDir Path directory) throws Exception {
    DirectoryDiskCache disk = new DirectoryDiskCache(directory, 1 << 20);
    disk.write("hung", new byte[1]);
    // Opening a named pipe blocks until it has a writer.
    File pipe = directory.toFile().listFiles()[0];
    Files.delete(pipe.toPath());
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    disk.write("intact", new byte[] {7});

    try (TimeoutDiskCache cache =
        new TimeoutDiskCache(disk, Duration.ofSeconds(3), Executors.defaultThreadFactory())) {
      assertThatIOException()
          .isThrownBy(() -> cache.read("hung", 0, 1))
          .withMessageContaining("timed out");
      assertThatIOException()
          .isThrownBy(() -> cache.write("intact", new byte[] {8}))
          .withMessageContaining("earlier operation");

      new FileOutputStream(pipe).close();
      while (catchIOException(() -> cache.delete("hung")) != null) {
        Thread.sleep(10);
      }
      assertThat(cache.read("intact", 0, 1)).containsExactly(7);
    }
  }
}

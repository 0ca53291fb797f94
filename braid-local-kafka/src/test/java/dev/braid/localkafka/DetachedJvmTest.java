package dev.braid.localkafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DetachedJvmTest {
  @TempDir Path directory;

  @Test
  void processIsFoundOnlyThroughItsOwnPidFileAndOnlyWhileItRuns() throws IOException {
    DetachedJvm jvm = new DetachedJvm(directory.resolve("a.pid"), directory.resolve("a.log"));
    DetachedJvm other = new DetachedJvm(directory.resolve("b.pid"), directory.resolve("b.log"));
    jvm.startProcess(List.of(SleepingMain.class.getName()));
    ProcessHandle process = jvm.findProcess().orElseThrow();
    try {
      // As if the pid of the other JVM had been reused.
      Files.copy(jvm.pidFile(), other.pidFile());

      assertThat(other.findProcess()).isEmpty();
    } finally {
      process.destroyForcibly();
      process.onExit().join();
    }
    assertThat(jvm.findProcess()).isEmpty();
  }

  public static final class SleepingMain {
    private SleepingMain() {}

    public static void main(String[] arguments) throws InterruptedException {
      Thread.sleep(600_000);
    }
  }
}

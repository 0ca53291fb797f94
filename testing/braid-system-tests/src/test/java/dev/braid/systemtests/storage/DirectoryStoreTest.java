package dev.braid.systemtests.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.connectors.storage.BlockingObjectStore;
import dev.braid.connectors.storage.BlockingObjectStores;
import dev.braid.connectors.storage.DirectoryObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class DirectoryStoreTest extends ObjectStoreContract {
  @TempDir Path root;

  /** A process that increments the counter 100 times. */
  static final class CounterProcess {
    public static void main(String[] arguments) throws IOException {
      incrementCounter(new DirectoryObjectStore(Path.of(arguments[0])), 100);
    }
  }

  @Override
  BlockingObjectStore openClient() {
    return BlockingObjectStores.openStore(root.toUri());
  }

  @Test
  @Timeout(120)
  void compareAndSwapIsAtomicAcrossProcesses() throws Exception {
    store.put("counter", encodeText("0"));
    ProcessBuilder command =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                CounterProcess.class.getName(),
                root.toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    List<Process> processes = new ArrayList<>();
    try {
      for (int index = 0; index < 3; index++) {
        processes.add(command.start());
      }
      for (Process process : processes) {
        assertThat(process.waitFor()).isZero();
      }
    } finally {
      processes.forEach(Process::destroyForcibly);
    }
    assertThat(store.get("counter").orElseThrow().content()).isEqualTo(encodeText("300"));
  }
}

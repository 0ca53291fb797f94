package dev.braid.connectors.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryObjectStoreTest extends ObjectStoreContract {
  @TempDir Path root;
  @TempDir Path otherDirectory;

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

  @Test
  void writerPausedBeforeItsRenameNeitherBlocksNorOverwrites() throws IOException {
    String tag = store.put("a/b", encodeText("old"));
    try (StagedFile paused = new StagedFile(new StorageRoot(root), "a/b")) {
      paused.writeContent(encodeText("paused"));
      paused.abortCompetitors();
      assertThat(store.list("a/")).hasSize(1);

      assertThat(store.compareAndSwap("a/b", tag, encodeText("new"))).isPresent();

      assertThat(paused.renameTo(root.resolve("a/b"))).isFalse();
    }
    assertThat(store.get("a/b").orElseThrow().content()).isEqualTo(encodeText("new"));
  }

  @Test
  void oldStagedFileOfAnotherObjectIsDeleted() throws IOException {
    Path staging = Files.createDirectory(root.resolve(StagedFile.DIRECTORY_NAME));
    Files.createFile(staging.resolve("abc_1000_x"));
    store.put("a", new byte[0]);
    assertThat(staging).isEmptyDirectory();
  }

  @Test
  void missingRootIsAnOutageUntilItReturns() throws IOException {
    store.put("a/b", encodeText("1"));
    Path moved = Files.move(root, otherDirectory.resolve("moved"));

    assertThatIOException().isThrownBy(() -> store.get("a/b")).withMessageContaining("not exist");
    assertThatIOException().isThrownBy(() -> store.list("a/"));
    assertThatIOException().isThrownBy(() -> store.delete("a/b"));
    assertThatIOException().isThrownBy(() -> store.put("a/c", new byte[0]));
    assertThatIOException().isThrownBy(() -> store.compareAndSwap("a/b", null, new byte[0]));
    assertThat(root).doesNotExist();

    Files.move(moved, root);
    assertThat(store.get("a/b")).isPresent();
  }

  @Test
  void replacedRootIsAnOutage() throws IOException {
    store.put("a", encodeText("1"));
    Files.move(root, otherDirectory.resolve("moved"));
    Files.createDirectory(root);
    assertThatIOException().isThrownBy(() -> store.get("a")).withMessageContaining("replaced");
  }

  @Test
  void deletingTheLastObjectRemovesItsDirectories() throws IOException {
    store.put("a/b/c", new byte[0]);
    store.delete("a/b/c");
    assertThat(root.resolve("a")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"gs://bucket/prefix", "relative/path", "file://host/path"})
  void unsupportedUriIsRefused(String uri) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> BlockingObjectStores.openStore(URI.create(uri)))
        .withMessageContainingAll(uri, "file:///PATH");
  }
}

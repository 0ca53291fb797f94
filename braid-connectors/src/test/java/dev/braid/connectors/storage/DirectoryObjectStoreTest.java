package dev.braid.connectors.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryObjectStoreTest {
  @TempDir Path root;
  @TempDir Path otherDirectory;

  private BlockingObjectStore store;

  @BeforeEach
  void openStore() {
    store = BlockingObjectStores.openStore(root.toUri());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/a", "a/", "a//b", "../a", "a/./b", "a b", "~staging/a"})
  void invalidNameIsRefused(String name) {
    assertThatThrownBy(() -> store.put(name, new byte[0]))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("invalid segment");
  }

  @Test
  void fileOfAnotherProgramIsNotListed() throws IOException {
    store.put("a/b", new byte[1]);
    Files.createFile(root.resolve("a/b~"));

    assertThat(store.list("a/")).map(object -> object.name()).containsExactly("a/b");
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
    Files.setLastModifiedTime(
        Files.createFile(staging.resolve("abc_1000_x")), FileTime.fromMillis(1000));
    store.put("a", new byte[0]);
    assertThat(staging).isEmptyDirectory();
  }

  @Test
  void newStagedFileOfAWriterWhoseClockIsBehindIsKept() throws IOException {
    Path staging = Files.createDirectory(root.resolve(StagedFile.DIRECTORY_NAME));
    Path staged = Files.createFile(staging.resolve("abc_1000_x"));
    store.put("a", new byte[0]);
    assertThat(staged).exists();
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

  private static byte[] encodeText(String text) {
    return text.getBytes(UTF_8);
  }
}

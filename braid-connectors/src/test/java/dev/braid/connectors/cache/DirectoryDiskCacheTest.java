package dev.braid.connectors.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.state.store.DiskCache;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class DirectoryDiskCacheTest {
  private static final int ENTRY_BYTES = 4096;

  @TempDir Path directory;

  @Test
  void deletedDirectoryIsCreatedAgain() throws IOException {
    DiskCache cache = new DirectoryDiskCache(directory.resolve("cache"), ENTRY_BYTES);
    Files.delete(directory.resolve("cache"));

    cache.write("a", new byte[] {7});

    assertThat(cache.read("a", 0, 1)).containsExactly(7);
  }

  @Test
  void pinnedEntryIsEvictedOnlyAfterItsPinEnds() throws IOException {
    DiskCache cache = new DirectoryDiskCache(directory, ENTRY_BYTES);
    cache.setPinned("a", true);
    cache.write("a", new byte[] {7});

    assertThatThrownBy(() -> cache.write("b", new byte[1])).isInstanceOf(IOException.class);
    assertThat(cache.read("a", 0, 1)).containsExactly(7);

    cache.setPinned("a", false);
    cache.write("b", new byte[1]);
    assertThat(cache.read("a", 0, 1)).isNull();
  }

  @Test
  void cacheHasRoomUpToNineTenthsOfItsLimit() throws IOException {
    DiskCache cache = new DirectoryDiskCache(directory, 10 * ENTRY_BYTES);
    cache.write("a", new byte[8 * ENTRY_BYTES]);

    assertThat(cache.hasRoom(ENTRY_BYTES)).isTrue();
    assertThat(cache.hasRoom(ENTRY_BYTES + 1)).isFalse();
  }

  @Test
  void cacheShrinksWhenOtherFilesFillTheFileSystem() throws IOException {
    AtomicInteger availableEntryCount = new AtomicInteger(16);
    DiskCache cache =
        new DirectoryDiskCache(
            directory,
            100 * ENTRY_BYTES,
            () ->
                (long) (availableEntryCount.get() - directory.toFile().list().length)
                    * ENTRY_BYTES);
    for (int index = 0; index < 20; index++) {
      cache.write("entry-" + index, new byte[1]);
    }
    assertThat(directory.toFile().list()).hasSize(12);

    availableEntryCount.set(12);
    cache.write("newest", new byte[] {7});

    assertThat(directory.toFile().list()).hasSize(9);
    assertThat(cache.read("newest", 0, 1)).containsExactly(7);
  }

  @Test
  void entriesOfOtherPrefixesAreDeletedAlsoAfterARestart() throws IOException {
    DiskCache earlier = new DirectoryDiskCache(directory, 2 * ENTRY_BYTES);
    earlier.write("jobs/kept/task/1.run", new byte[] {7});
    earlier.write("jobs/deleted/task/1.run", new byte[] {8});
    DirectoryDiskCache cache = new DirectoryDiskCache(directory, 2 * ENTRY_BYTES);

    cache.retainPrefixes(List.of("jobs/kept/task/"));

    assertThat(cache.read("jobs/kept/task/1.run", 0, 1)).containsExactly(7);
    assertThat(directory.toFile().list()).hasSize(1);
  }

  @Test
  void unusedEntriesOfOneTaskAreDeleted() throws IOException {
    DiskCache cache = new DirectoryDiskCache(directory, 4 * ENTRY_BYTES);
    List<String> kept = List.of("jobs/j/a/used.run", "jobs/j/a/pinned.run", "jobs/j/b/other.run");
    for (String name : kept) {
      cache.write(name, new byte[] {7});
    }
    cache.write("jobs/j/a/unused.run", new byte[] {8});
    cache.setPinned("jobs/j/a/pinned.run", true);

    cache.retainEntries("jobs/j/a/", List.of("jobs/j/a/used.run"));

    assertThat(kept).allSatisfy(name -> assertThat(cache.read(name, 0, 1)).containsExactly(7));
    assertThat(directory.toFile().list()).hasSize(3);
  }

  @Test
  void readsRangesUntilTheEntryIsDeleted() throws IOException {
    DiskCache cache = new DirectoryDiskCache(directory, ENTRY_BYTES);
    cache.write("task/a", new byte[] {1, 2, 3, 4});

    assertThat(cache.read("task/a", 1, 2)).containsExactly(2, 3);
    assertThat(cache.read("task/a", 3, 9)).containsExactly(4);
    assertThat(cache.read("task/a", 9, 9)).isEmpty();
    cache.delete("task/a");
    assertThat(cache.read("task/a", 0, 1)).isNull();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void evictsTheLeastRecentlyUsedEntry() throws IOException {
    DiskCache cache = new DirectoryDiskCache(directory, 2 * ENTRY_BYTES);
    cache.write("a", new byte[ENTRY_BYTES]);
    cache.write("b", new byte[ENTRY_BYTES]);
    assertThat(cache.read("a", 0, 1)).isNotNull();

    cache.write("c", new byte[ENTRY_BYTES]);

    assertThat(cache.read("b", 0, 1)).isNull();
    assertThat(cache.read("a", 0, 1)).isNotNull();
    assertThat(listFiles()).hasSize(2);
  }

  @Test
  void refusesAnEntryAboveTheBudgetAndKeepsTheOthers() throws IOException {
    DiskCache cache = new DirectoryDiskCache(directory, ENTRY_BYTES);
    cache.write("a", new byte[1]);

    assertThatThrownBy(() -> cache.write("b", new byte[ENTRY_BYTES + 1]))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("disk budget of 4096");
    assertThat(cache.read("a", 0, 1)).isNotNull();
  }

  @Test
  void reusesItsFilesAfterARestartAndLeavesOthersAlone() throws IOException {
    new DirectoryDiskCache(directory, ENTRY_BYTES).write("a", new byte[] {7});
    Path foreign = Files.writeString(directory.resolve("notes.segment"), "text");
    Files.writeString(directory.resolve("0".repeat(32) + "-1.partial"), "interrupted write");

    assertThat(new DirectoryDiskCache(directory, ENTRY_BYTES).read("a", 0, 1)).containsExactly(7);
    assertThat(new DirectoryDiskCache(directory, 0).read("a", 0, 1)).isNull();
    assertThat(listFiles()).containsExactly(foreign);
  }

  @Test
  void neverUsesANameAsAPath() throws IOException {
    new DirectoryDiskCache(directory.resolve("cache"), ENTRY_BYTES).write("../a", new byte[1]);

    assertThat(listFiles()).containsExactly(directory.resolve("cache"));
  }

  @Test
  void aFailedWriteReturnsItsShareOfTheBudget() throws IOException {
    DiskCache cache = new DirectoryDiskCache(directory, ENTRY_BYTES);
    cache.write("a", new byte[1]);
    Path entryFile = listFiles().get(0);
    cache.delete("a");
    Files.createDirectory(entryFile);
    assertThatThrownBy(() -> cache.write("a", new byte[1])).isInstanceOf(IOException.class);
    Files.delete(entryFile);

    cache.write("a", new byte[] {7});

    assertThat(cache.read("a", 0, 1)).containsExactly(7);
  }

  @Test
  void openFileIsNotReadAfterItsEntryIsReplacedOrDeleted() throws IOException {
    DiskCache cache = new DirectoryDiskCache(directory, 2 * ENTRY_BYTES);
    cache.write("a", new byte[] {1});
    assertThat(cache.read("a", 0, 2)).containsExactly(1);

    cache.write("a", new byte[] {2, 3});
    assertThat(cache.read("a", 0, 2)).containsExactly(2, 3);
    cache.delete("a");

    assertThat(cache.read("a", 0, 2)).isNull();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void openFilesAreLimitedAndCloseWithTheirEntries() throws IOException {
    DirectoryDiskCache cache = new DirectoryDiskCache(directory, Long.MAX_VALUE / 2);
    for (int index = 0; index < DirectoryDiskCache.MAX_OPEN_FILE_COUNT + 10; index++) {
      cache.write("entry-" + index, new byte[] {(byte) index});
      assertThat(cache.read("entry-" + index, 0, 1)).containsExactly((byte) index);
    }
    assertThat(cache.read("entry-1", 0, 1)).containsExactly(1);
    assertThat(countOpenFiles()).isEqualTo(DirectoryDiskCache.MAX_OPEN_FILE_COUNT);

    cache.retainPrefixes(List.of());

    assertThat(countOpenFiles()).isZero();
  }

  @Test
  void failedRangeDoesNotFailTheOthersOfItsBatch() throws IOException {
    DiskCache cache = new DirectoryDiskCache(directory, 100 * ENTRY_BYTES);
    cache.write("truncated", new byte[2]);
    assertThat(cache.read("truncated", 0, 2)).hasSize(2);
    Files.write(listFiles().get(0), new byte[1]);
    byte[] content = new byte[200_000];
    new Random(1).nextBytes(content);
    cache.write("intact", content);

    assertThat(
            cache.readRanges(
                List.of(
                    new DiskCache.Range("truncated", 0, 2),
                    new DiskCache.Range("missing", 0, 2),
                    new DiskCache.Range("intact", 1, content.length))))
        .containsExactly(null, null, Arrays.copyOfRange(content, 1, content.length));
  }

  private int countOpenFiles() throws IOException {
    int openFileCount = 0;
    for (File descriptor : new File("/proc/self/fd").listFiles()) {
      try {
        Path target = Files.readSymbolicLink(descriptor.toPath());
        openFileCount += target.startsWith(directory.toRealPath()) ? 1 : 0;
      } catch (NoSuchFileException closed) {
        // The listing's own descriptor is closed by now.
      }
    }
    return openFileCount;
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }
}

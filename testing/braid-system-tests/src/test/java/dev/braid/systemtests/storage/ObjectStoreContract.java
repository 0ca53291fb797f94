package dev.braid.systemtests.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.connectors.storage.BlockingObjectStore;
import dev.braid.state.object.ObjectStore.ObjectSummary;
import dev.braid.state.object.ObjectStore.StoredObject;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What every {@link BlockingObjectStore} must do. */
abstract class ObjectStoreContract {
  @AutoClose BlockingObjectStore store;

  /** Returns a new client of the store, which is empty at the start of each test. */
  abstract BlockingObjectStore openClient();

  boolean mayIgnoreTagOfAbsentObject() {
    return false;
  }

  @BeforeEach
  void openStore() {
    store = openClient();
  }

  @Test
  void absentObjectIsEmpty() throws IOException {
    assertThat(store.get("a/b")).isEmpty();
    assertThat(store.getRange("a/b", 0, 1)).isEmpty();
    assertThat(store.list("a/")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3_000_001, 34_000_001})
  void anotherClientReadsContentAndTag(int sizeBytes) throws IOException {
    byte[] content = new byte[sizeBytes];
    new Random(1).nextBytes(content);
    String tag = store.put("a/b/c", content);

    try (BlockingObjectStore client = openClient()) {
      StoredObject object = client.get("a/b/c").orElseThrow();
      assertThat(object.content()).isEqualTo(content);
      assertThat(object.tag()).isEqualTo(tag);
    }
  }

  @Test
  void copyIsIndependentOfItsSource() throws IOException {
    store.put("a/b", encodeText("first"));
    store.put("c/d", encodeText("replaced"));

    assertThat(store.copy("a/b", "c/d")).isTrue();
    store.put("a/b", encodeText("second"));
    store.delete("a/b");

    assertThat(store.copy("a/b", "c/d")).isFalse();
    assertThat(store.get("c/d").orElseThrow().content()).isEqualTo(encodeText("first"));
  }

  @Test
  void rangeIsClampedToTheObject() throws IOException {
    store.put("a", encodeText("0123456789"));
    assertThat(store.getRange("a", 2, 3)).contains(encodeText("234"));
    assertThat(store.getRange("a", 8, 5)).contains(encodeText("89"));
    assertThat(store.getRange("a", 2, 0)).contains(new byte[0]);
    assertThat(store.getRange("a", 10, 5)).contains(new byte[0]);
    assertThat(store.getRange("a", 12, 5)).contains(new byte[0]);
  }

  @Test
  void rangeOfAnEmptyObjectIsEmptyButPresent() throws IOException {
    store.put("a", new byte[0]);
    assertThat(store.getRange("a", 0, 5)).contains(new byte[0]);
  }

  @Test
  void listingOfMoreThanOnePageIsComplete() throws IOException {
    List<String> names = IntStream.rangeClosed(1000, 2000).mapToObj(index -> "a/" + index).toList();
    for (String name : names) {
      store.put(name, new byte[0]);
    }
    assertThat(store.list("a/")).map(ObjectSummary::name).isEqualTo(names);
  }

  @Test
  void listingIsRecursiveSortedAndLimitedToThePrefix() throws IOException {
    for (String name : new String[] {"a/z", "a/b/c", "a/b.1", "ab/c"}) {
      store.put(name, encodeText(name));
    }
    assertThat(store.list("a/"))
        .containsExactly(
            new ObjectSummary("a/b.1", 5),
            new ObjectSummary("a/b/c", 5),
            new ObjectSummary("a/z", 3));
  }

  @Test
  void listingAfterANameHasOnlyTheLaterNamesOfThePrefix() throws IOException {
    for (String name : new String[] {"a/1.x", "a/2-1.y", "a/2.x", "a/2.xz", "a/3.x", "b/4.x"}) {
      store.put(name, new byte[0]);
    }
    assertThat(store.listAfter("a/", "a/2.x"))
        .map(ObjectSummary::name)
        .containsExactly("a/2.xz", "a/3.x");
    assertThat(store.listAfter("a/", "a/2.w")).hasSize(3);
  }

  @Test
  void deletionIsIdempotent() throws IOException {
    store.put("a/b", encodeText("1"));
    store.delete("a/b");
    store.delete("a/b");
    assertThat(store.get("a/b")).isEmpty();
    assertThat(store.list("a/")).isEmpty();
  }

  @Test
  void compareAndSwapWithATagOnAnAbsentObjectReportsItsEffect() throws IOException {
    Optional<String> tag = store.compareAndSwap("a", "unknown", encodeText("0"));
    assertThat(store.get("a").map(StoredObject::tag)).isEqualTo(tag);
    assertThat(tag.isEmpty() || mayIgnoreTagOfAbsentObject()).isTrue();
  }

  @Test
  void compareAndSwapWritesOnlyOverTheExpectedTag() throws IOException {
    String firstTag = store.compareAndSwap("a", null, encodeText("1")).orElseThrow();
    assertThat(store.compareAndSwap("a", null, encodeText("2"))).isEmpty();
    assertThat(store.compareAndSwap("a", firstTag, encodeText("3"))).isPresent();
    assertThat(store.compareAndSwap("a", firstTag, encodeText("4"))).isEmpty();
    assertThat(store.get("a").orElseThrow().content()).isEqualTo(encodeText("3"));
  }

  @Test
  void concurrentCompareAndSwapLosesNoIncrement() throws Exception {
    store.put("counter", encodeText("0"));
    Callable<Void> writer =
        () -> {
          try (BlockingObjectStore client = openClient()) {
            incrementCounter(client, 50);
          }
          return null;
        };
    ExecutorService threads = Executors.newFixedThreadPool(4);
    try {
      for (Future<Void> result : threads.invokeAll(Collections.nCopies(4, writer))) {
        result.get();
      }
    } finally {
      threads.shutdownNow();
    }
    assertThat(store.get("counter").orElseThrow().content()).isEqualTo(encodeText("200"));
  }

  static void incrementCounter(BlockingObjectStore client, int incrementCount) throws IOException {
    for (int successCount = 0; successCount < incrementCount; ) {
      StoredObject current = client.get("counter").orElseThrow();
      int next = Integer.parseInt(new String(current.content(), UTF_8)) + 1;
      if (client.compareAndSwap("counter", current.tag(), encodeText("" + next)).isPresent()) {
        successCount++;
      }
    }
  }

  static byte[] encodeText(String text) {
    return text.getBytes(UTF_8);
  }
}

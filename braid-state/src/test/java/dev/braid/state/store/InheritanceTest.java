package dev.braid.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.state.KeyFilter;
import dev.braid.state.KeyScan;
import dev.braid.state.PageRead;
import dev.braid.state.ParentStore;
import dev.braid.state.RowPage;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The store of a child that continues from its parent's objects (R16). */
class InheritanceTest {
  private static final int KEY_COUNT = 2_000;
  private static final String CHILD_PREFIX = "child/";
  private static final KeyFilter EVEN_LENGTHS = (key, offset, length) -> length % 2 == 0;

  private final TestWorker worker = new TestWorker(1, TestWorker.SMALL_SEGMENTS);
  private TestTask child;

  @BeforeEach
  void storeParent() {
    worker.storeKeys(KEY_COUNT);
    worker.parent =
        new ParentStore(
            TestWorker.PREFIX, "backups/" + TestWorker.PREFIX, TestWorker.PREFIX, 2, EVEN_LENGTHS);
    restoreChild();
  }

  @Test
  void pagesAndScansOfInheritedRunsHaveOnlyTheChildsKeys() {
    worker.loop.runFor(1_000 * TestLoop.MILLISECOND);

    assertThat(child.store.getInheritedBytes()).isPositive();
    assertThat(readAllPages()).containsExactlyInAnyOrderElementsOf(listExpectedKeys());
    assertThat(scanAllKeys()).containsExactlyInAnyOrderElementsOf(listExpectedKeys());
    child.verifyAllRows();
  }

  @Test
  void childChangesNoObjectOfItsParentAndNeedsNoneOnceItIsIndependent() {
    Map<String, byte[]> parentObjects = Map.copyOf(worker.objects.objects);
    long parentBytes = child.store.getStateBytes();

    for (int round = 0; !child.store.isIndependent(); round++) {
      assertThat(round).isLessThan(100);
      if (child.store.isCheckpointNeeded()) {
        child.completeCheckpoint();
      }
      worker.loop.runFor(100 * TestLoop.MILLISECOND);
    }

    assertThat(worker.objects.objects).containsAllEntriesOf(parentObjects);
    assertThat(child.store.getStateBytes()).isLessThan(parentBytes * 2 / 3);
    child.close();
    worker.objects.objects.keySet().removeIf(name -> !name.startsWith("backups/" + CHILD_PREFIX));
    worker.replaceMachine(TestWorker.SMALL_SEGMENTS);
    worker.parent = null;
    restoreChild();
    child.verifyAllRows();
    assertThat(readAllPages()).containsExactlyInAnyOrderElementsOf(listExpectedKeys());
  }

  private void restoreChild() {
    child = worker.openTask(CHILD_PREFIX);
    child.awaitRestore();
    child.reference.lazyRows().keySet().removeIf(key -> TestTask.encodeKey(key).length % 2 != 0);
  }

  private List<String> listExpectedKeys() {
    Set<Integer> keys = child.reference.lazyRows().keySet();
    assertThat(keys).hasSizeBetween(KEY_COUNT / 3, KEY_COUNT * 2 / 3);
    return keys.stream().map(key -> decodeKey(TestTask.encodeKey(key))).toList();
  }

  private List<String> readAllPages() {
    List<String> keys = new ArrayList<>();
    for (long hash = RowPage.START; hash != RowPage.END; ) {
      PageRead read = child.store.getLazyTable().readPage(hash, 100);
      RowPage[] page = new RowPage[1];
      worker.loop.runUntil(
          "the page is loaded", () -> page[0] != null || (page[0] = read.pollPage()) != null);
      page[0].rows().forEach(row -> keys.add(decodeKey(row.key())));
      hash = page[0].endHash();
    }
    return keys;
  }

  private List<String> scanAllKeys() {
    List<String> keys = new ArrayList<>();
    KeyScan scan =
        child.store.getLazyTable().scanKeys(words -> true, Long.MIN_VALUE, RowPage.START);
    worker.loop.runUntil(
        "the scan is finished",
        () -> {
          for (byte[] key; (key = scan.pollKey()) != null; ) {
            keys.add(decodeKey(key));
          }
          return scan.isFinished();
        });
    return keys;
  }

  private static String decodeKey(byte[] key) {
    return new String(key, StandardCharsets.UTF_8);
  }
}

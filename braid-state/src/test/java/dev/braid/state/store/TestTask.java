package dev.braid.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.runtime.Clock;
import dev.braid.state.BackupSpecification;
import dev.braid.state.ResidentTable;
import dev.braid.state.RestoredCheckpoint;
import dev.braid.state.StoreSpecification;
import dev.braid.state.TaskStore;
import dev.braid.state.table.Blobs;
import dev.braid.state.table.RowMerger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Steps one epoch's store as a task does, and compares it with a reference map. */
final class TestTask {
  static final int WIDTH = 3;
  static final int RESIDENT_WIDTH = 2;
  private static final int MAX_POLLED_KEYS = 2000;
  private static final int BLOB_BYTES_PER_DELTA = 500;
  static final RowMerger ADDITION =
      new RowMerger() {
        @Override
        public int getWidth() {
          return WIDTH;
        }

        @Override
        public void merge(long[] target, int targetOffset, long[] source, int sourceOffset) {
          for (int word = 0; word < WIDTH; word++) {
            target[targetOffset + word] += source[sourceOffset + word];
          }
        }
      };

  /** Adds a blob, whose length is {@link #BLOB_BYTES_PER_DELTA} for each delta. */
  static final RowMerger CONCATENATION =
      new RowMerger() {
        @Override
        public int getWidth() {
          return WIDTH;
        }

        @Override
        public void merge(long[] target, int targetOffset, long[] source, int sourceOffset) {
          ADDITION.merge(target, targetOffset, source, sourceOffset);
        }

        @Override
        public int getBlobCount() {
          return 1;
        }

        @Override
        public byte[] mergeBlob(int index, byte[] left, byte[] right) {
          return Arrays.copyOf(left, left.length + right.length);
        }
      };

  final TaskStore store;
  Reference reference = new Reference(new TreeMap<>(), new LinkedHashMap<>());

  /** The index in {@link TestWorker#checkpoints} of the restored checkpoint, or -1. */
  int restoredIndex = -1;

  boolean isStored;

  /** What the last step threw, if {@link #isFailureExpected}. */
  RuntimeException failure;

  boolean isFailureExpected;
  private final TestWorker worker;
  private final TestLoop loop;
  private long nextStepNanos = Clock.NEVER;
  private boolean isClosed;

  /** The expected rows by key number. The arrays are never modified. */
  record Reference(Map<Integer, long[]> lazyRows, Map<Integer, long[]> residentRows) {
    Reference copyRows() {
      return new Reference(new TreeMap<>(lazyRows), new LinkedHashMap<>(residentRows));
    }
  }

  TestTask(TestWorker worker, String prefix, int epoch) {
    this.worker = worker;
    this.loop = worker.loop;
    this.store =
        new LogStructuredStores(worker.objects, loop, loop.random, loop, worker.resources)
            .openStore(
                new StoreSpecification(
                    prefix,
                    prefix,
                    /* requiresStateName= */ false,
                    epoch,
                    worker.merger,
                    RESIDENT_WIDTH,
                    0,
                    0,
                    new BackupSpecification(
                        "backups/" + prefix,
                        worker.backupRefreshCount,
                        worker.spreadNanos,
                        worker.fallback,
                        UnaryOperator.identity()),
                    worker.parent),
                () -> scheduleStep(loop.getNanos()));
  }

  /** Key 0 is empty, and every seventh key is too long for its row. */
  static byte[] encodeKey(int key) {
    String text = key == 0 ? "" : "k" + key + "x".repeat(key % 7 == 0 ? key % 131 : key % 5);
    return text.getBytes(StandardCharsets.UTF_8);
  }

  void awaitRestore() {
    loop.runUntil("the store is restored", () -> store.isRestored() || failure != null);
    if (failure == null && store.getRestoredCheckpoint().isPresent()) {
      restoredIndex = new ByteReader(getCheckpoint().metadata()).readVarInt();
      reference = worker.checkpoints.get(restoredIndex).copyRows();
    }
  }

  RestoredCheckpoint getCheckpoint() {
    return store.getRestoredCheckpoint().orElseThrow();
  }

  boolean checkNoNewerCheckpoint() {
    List<Boolean> results = new ArrayList<>();
    store.checkNoNewerCheckpoint(results::add);
    loop.runUntil("the listing has arrived", () -> !results.isEmpty() || failure != null);
    return failure == null && results.get(0);
  }

  int mergeKey(int key) {
    long[] delta = {1, loop.random.nextInt(-500, 500), key % 3 == 0 ? loop.random.nextLong() : 0};
    long[] value = getExpectedValue(key).clone();
    ADDITION.merge(value, 0, delta, 0);
    reference.lazyRows().put(key, value);
    byte[] bytes = encodeKey(key);
    scheduleStep(loop.getNanos());
    int row = store.getLazyTable().mergeRow(bytes, 0, bytes.length, delta);
    byte[][] blobs = Blobs.createBlobs(worker.merger.getBlobCount());
    Arrays.setAll(blobs, index -> new byte[BLOB_BYTES_PER_DELTA]);
    store.getLazyTable().mergeBlobs(row, blobs);
    return row;
  }

  void mergeKeys(int firstKey, int endKey) {
    IntStream.range(firstKey, endKey).forEach(this::mergeKey);
  }

  void writeResidentKey(int key) {
    long[] value = {loop.random.nextLong(), loop.random.nextInt(3)};
    reference.residentRows().put(key, value);
    byte[] bytes = encodeKey(key);
    ResidentTable table = store.getResidentTable();
    table.writeRow(table.findOrInsertRow(bytes, 0, bytes.length), value);
  }

  /** Returns whether the key's value is known, and checks it if so. */
  boolean pollKey(int key) {
    long[] value = {-1, -1, -1};
    byte[] bytes = encodeKey(key);
    byte[][] blobs = Blobs.createBlobs(worker.merger.getBlobCount());
    boolean isKnown = store.getLazyTable().readKey(bytes, 0, bytes.length, value, blobs);
    for (byte[] blob : isKnown ? blobs : Blobs.NONE) {
      assertThat(blob == null ? 0 : blob.length).isEqualTo(value[0] * BLOB_BYTES_PER_DELTA);
    }
    return isKnown && checkValue(key, value);
  }

  /** Like {@link #pollKey}, for the key's row number. */
  boolean pollRow(int key, int row) {
    ByteWriter rowKey = new ByteWriter();
    store.getLazyTable().copyKey(row, rowKey);
    assertThat(rowKey.toByteArray()).isEqualTo(encodeKey(key));
    long[] value = {-1, -1, -1};
    return store.getLazyTable().readRow(row, value) && checkValue(key, value);
  }

  void awaitKeys(Collection<Integer> keys) {
    List<Integer> unknownKeys = new ArrayList<>(keys);
    loop.runUntil(
        "all keys are readable",
        () -> {
          if (failure == null) {
            unknownKeys
                .subList(0, Math.min(unknownKeys.size(), MAX_POLLED_KEYS))
                .removeIf(this::pollKey);
          }
          return unknownKeys.isEmpty() || failure != null;
        });
  }

  void verifyAllRows() {
    ResidentTable table = store.getResidentTable();
    assertThat(table.getRowCount()).isEqualTo(reference.residentRows().size());
    int row = 0;
    for (Map.Entry<Integer, long[]> expected : reference.residentRows().entrySet()) {
      byte[] key = encodeKey(expected.getKey());
      assertThat(table.findRow(key, 0, key.length)).isEqualTo(row);
      long[] value = new long[RESIDENT_WIDTH];
      table.readRow(row++, value);
      assertThat(value).isEqualTo(expected.getValue());
    }
    awaitKeys(reference.lazyRows().keySet());
  }

  /** Returns the checkpoint's index in {@link TestWorker#checkpoints}. */
  int beginCheckpoint() {
    ByteWriter metadata = new ByteWriter();
    metadata.writeVarLong(worker.checkpoints.size());
    worker.checkpoints.add(reference.copyRows());
    isStored = false;
    store.writeCheckpoint(metadata.toByteArray(), () -> isStored = true);
    return worker.checkpoints.size() - 1;
  }

  int completeCheckpoint() {
    int index = beginCheckpoint();
    loop.runUntil("the checkpoint is stored", () -> isStored);
    store.confirmCheckpoint();
    return index;
  }

  /** Changes the same keys and checkpoints, {@code checkpointCount} times, 50 ms apart. */
  void repeatCheckpoints(int checkpointCount, int firstKey, int endKey) {
    for (int count = 0; count < checkpointCount; count++) {
      mergeKeys(firstKey, endKey);
      completeCheckpoint();
      loop.runFor(50 * TestLoop.MILLISECOND);
    }
  }

  void close() {
    isClosed = true;
    store.close();
  }

  private long[] getExpectedValue(int key) {
    return reference.lazyRows().getOrDefault(key, new long[WIDTH]);
  }

  private boolean checkValue(int key, long[] value) {
    if (!Arrays.equals(value, getExpectedValue(key))) {
      assertThat(value).as("value of key %d", key).isEqualTo(getExpectedValue(key));
    }
    return true;
  }

  /** A step that follows a step takes a little time, so that a busy loop reaches the timeout. */
  private void scheduleStep(long deadlineNanos) {
    long stepNanos = Math.max(deadlineNanos, loop.getNanos() + 20_000);
    if (stepNanos < nextStepNanos) {
      nextStepNanos = stepNanos;
      loop.scheduleAction(stepNanos - loop.getNanos(), () -> runStep(stepNanos));
    }
  }

  private void runStep(long stepNanos) {
    if (isClosed || stepNanos != nextStepNanos) {
      return;
    }
    nextStepNanos = Clock.NEVER;
    try {
      scheduleStep(store.step(loop.getNanos()));
    } catch (RuntimeException exception) {
      if (!isFailureExpected) {
        throw exception;
      }
      failure = exception;
      close();
    }
  }
}

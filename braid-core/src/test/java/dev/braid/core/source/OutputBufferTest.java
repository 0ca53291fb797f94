package dev.braid.core.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.memory.MemoryPool;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class OutputBufferTest {
  private static final long BATCH_BYTES = createBatch(0).getMemoryBytes();

  private final MemoryPool budget = new MemoryPool(80 * BATCH_BYTES);
  private final OutputBuffer buffer = new OutputBuffer(budget.openAccount(1));

  @Test
  void cursorInsideABatchIsServedOnlyWithoutASection() {
    buffer.addBatch(createBatch(0));

    assertThat(buffer.findBatch(3, 0)).isNotNull();
    assertThat(buffer.findBatch(3, 5)).isNull();
    assertThat(buffer.findBatch(4, 5)).isNotNull();
    assertThat(buffer.findBatch(4, 10)).isNull();
  }

  @Test
  void oldestBatchesOutsideThePinnedRangeAreEvicted() {
    buffer.pinRange(10, 20);

    appendBatches(buffer, 200);

    assertThat(budget.getUsedBytes()).isLessThanOrEqualTo(budget.getLimitBytes());
    assertThat(buffer.findBatch(3, 0)).isNull();
    assertThat(buffer.findGapStart(10)).isEqualTo(20);
    assertThat(buffer.findGapStart(1500)).isEqualTo(2000);
  }

  @Test
  void fullBufferYieldsToAnotherUntilTheirSharesAreEqual() {
    appendBatches(buffer, 200);
    OutputBuffer other = new OutputBuffer(budget.openAccount(1));

    for (int index = 0; index < 200; index++) {
      other.addBatch(createBatch(index));
      other.evictOverBudget();
      assertThat(budget.getUsedBytes()).isLessThanOrEqualTo(budget.getLimitBytes());
      buffer.evictOverBudget();
    }

    assertThat(other.getSizeBytes()).isEqualTo(buffer.getSizeBytes());
  }

  @Test
  void closingReturnsAllBytesToTheBudget() {
    appendBatches(buffer, 5);

    buffer.close();

    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void fullBufferKeepsTheSectionsOfAReceiverThatIsDown() {
    int batchCount = 50;
    for (int index = 0; index < batchCount; index++) {
      long coveredOffset = 10L * index;
      buffer.addBatch(createTwoSectionBatch(index));
      assertThat(buffer.discardCoveredSections(3, receiver -> receiver == 1 ? 0 : coveredOffset))
          .isTrue();
    }

    assertThat(batchCount * createTwoSectionBatch(0).getMemoryBytes())
        .isGreaterThan(2 * budget.getLimitBytes());
    assertThat(budget.getUsedBytes()).isLessThanOrEqualTo(budget.getLimitBytes());
    for (int index = 0; index < batchCount; index++) {
      DeltaBatch batch = Objects.requireNonNull(buffer.findBatch(1, 10L * index));
      ByteReader section = batch.openSection(batch.findSection(1));
      assertThat(section.readByte()).isEqualTo(index);
      assertThat(section.hasRemaining()).isFalse();
    }
    // A discarded section must be derived again, and must not count as a range without deltas.
    assertThat(buffer.findBatch(0, 0)).isNull();
    assertThat(buffer.findBatch(0, 5)).isNull();
    assertThat(buffer.findBatch(2, 5)).isNotNull();
  }

  @Test
  void batchesThatMostReceiversNeedAreCheckedAgainLater() {
    for (int index = 0; index < 20; index++) {
      buffer.addBatch(createTwoSectionBatch(index));
    }

    assertThat(buffer.discardCoveredSections(3, receiver -> 0)).isFalse();
    assertThat(buffer.findBatch(0, 0)).isNotNull();
    buffer.discardCoveredSections(3, receiver -> receiver == 1 ? 0 : 15);
    assertThat(buffer.findBatch(0, 0)).isNull();
    assertThat(buffer.findBatch(0, 10)).isNotNull();
  }

  /** Receiver 0 has 1,000 bytes, and receiver 1 has the byte {@code index}. */
  private static DeltaBatch createTwoSectionBatch(int index) {
    byte[] bytes = new byte[1001];
    bytes[1000] = (byte) index;
    return new DeltaBatch(
        10L * index, 10L * index + 10, new int[] {0, 1}, new int[] {0, 1000, 1001}, bytes);
  }

  private static void appendBatches(OutputBuffer target, int batchCount) {
    for (int index = 0; index < batchCount; index++) {
      target.addBatch(createBatch(index));
      target.evictOverBudget();
    }
  }

  private static DeltaBatch createBatch(int index) {
    return new DeltaBatch(
        10L * index, 10L * index + 10, new int[] {3}, new int[] {0, 100}, new byte[100]);
  }
}

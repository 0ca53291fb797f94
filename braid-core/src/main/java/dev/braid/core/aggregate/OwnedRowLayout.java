package dev.braid.core.aggregate;

import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.SinkPlan;
import dev.braid.state.table.RowExtension;
import dev.braid.state.table.RowMerger;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A row of an owner's table: the view's words, then a mark for each of the view's sinks. A mark
 * counts the changes that were spilled since the row was last sent to that sink (see {@link
 * SpilledRows}). After the view's blobs, a split key has its {@link SlotList}.
 *
 * @param addedMarkCount how many of the marks belong to sinks that are {@link SinkPlan#addedLater}
 */
public record OwnedRowLayout(RowLayout view, int markCount, int addedMarkCount)
    implements RowMerger {
  public static OwnedRowLayout of(JobPlan plan, int view) {
    int[] sinks = listSinks(plan, view);
    long addedCount =
        Arrays.stream(sinks).mapToObj(plan.sinks()::get).filter(SinkPlan::addedLater).count();
    return new OwnedRowLayout(plan.views().get(view).layout(), sinks.length, (int) addedCount);
  }

  @Override
  public int getOriginalWidth() {
    return getWidth() - addedMarkCount;
  }

  /** Returns the indexes of the view's sinks, in the order of their marks. */
  static int[] listSinks(JobPlan plan, int view) {
    return IntStream.range(0, plan.sinks().size())
        .filter(sink -> plan.sinks().get(sink).view() == view)
        .toArray();
  }

  @Override
  public int getWidth() {
    return view.getWidth() + markCount;
  }

  @Override
  public void merge(long[] target, int targetOffset, long[] source, int sourceOffset) {
    view.merge(target, targetOffset, source, sourceOffset);
    for (int word = view.getWidth(); word < getWidth(); word++) {
      target[targetOffset + word] += source[sourceOffset + word];
    }
  }

  @Override
  public boolean canErase() {
    return view.canErase();
  }

  @Override
  public boolean isErased(long[] words, int offset) {
    return view.isErased(words, offset);
  }

  @Override
  public @Nullable RowExtension getExtension() {
    return view.getExtension();
  }

  @Override
  public int getBlobCount() {
    return view.getBlobCount() + 1;
  }

  @Override
  public int getRequiredBlobCount() {
    return view.getBlobCount();
  }

  @Override
  public byte[] mergeBlob(int index, byte[] left, byte[] right) {
    return index < view.getBlobCount()
        ? view.mergeBlob(index, left, right)
        : SlotList.selectNewerBlob(left, right);
  }
}

package dev.braid.core.aggregate;

import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.RowLayout;
import dev.braid.state.table.RowExtension;
import dev.braid.state.table.RowMerger;
import org.jspecify.annotations.Nullable;

/**
 * A row of a partial task's table: the view's words, then the {@link ChangeLog} stamp of its last
 * change.
 *
 * @param width may leave unused words at the end, because earlier releases declared the table,
 *     which was empty then, with the width of an owner's rows
 */
public record PartialRowLayout(RowLayout view, int width) implements RowMerger {
  public static PartialRowLayout of(JobPlan plan, int view) {
    OwnedRowLayout owned = OwnedRowLayout.of(plan, view);
    return new PartialRowLayout(
        owned.view(), Math.max(owned.view().getWidth() + 1, owned.getOriginalWidth()));
  }

  int getStampWord() {
    return view.getWidth();
  }

  @Override
  public int getWidth() {
    return width;
  }

  @Override
  public int getOriginalWidth() {
    return view.getWidth();
  }

  @Override
  public void merge(long[] target, int targetOffset, long[] source, int sourceOffset) {
    view.merge(target, targetOffset, source, sourceOffset);
    int word = getStampWord();
    target[targetOffset + word] =
        Math.max(target[targetOffset + word], source[sourceOffset + word]);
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
    return view.getBlobCount();
  }

  @Override
  public byte[] mergeBlob(int index, byte[] left, byte[] right) {
    return view.mergeBlob(index, left, right);
  }
}

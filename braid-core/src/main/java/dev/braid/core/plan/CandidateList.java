package dev.braid.core.plan;

import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The immutable candidates of an {@link Expression.In}, with their lazily built index. */
final class CandidateList extends AbstractList<Expression> {
  private final ColumnType operandType;
  private final List<Expression> candidates;
  private final AtomicReference<@Nullable CandidateIndex> candidateIndex = new AtomicReference<>();

  CandidateList(ColumnType operandType, List<Expression> candidates) {
    this.operandType = operandType;
    this.candidates = List.copyOf(candidates);
  }

  @Override
  public Expression get(int index) {
    return candidates.get(index);
  }

  @Override
  public int size() {
    return candidates.size();
  }

  CandidateIndex getIndex() {
    return Objects.requireNonNull(
        candidateIndex.updateAndGet(
            index -> index != null ? index : new CandidateIndex(operandType, candidates)));
  }
}

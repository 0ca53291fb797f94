package dev.braid.core.record;

import dev.braid.core.plan.Aggregate;
import dev.braid.core.plan.Aggregate.Function;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.ViewPlan;
import dev.braid.state.table.Blobs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds a record's delta from the results of an {@link ExpressionProgram}. */
final class DeltaEvaluator {
  /** The input of a counter or a sum. */
  private record Addend(Value argument, Value filter, int word, boolean isSum) {}

  /** The input of an extremum or a latest value. */
  private record Candidate(Value argument, Value time, Value filter, int word, Function function) {}

  private record BlobInput(Value argument, Value filter) {}

  private final RowLayout layout;

  /** Null unless the view has {@code delete_when}. */
  private @Nullable Value erasureCondition;

  private final Addend[] addends;

  /** An element is null before the start of an appended aggregate. */
  private final @Nullable BlobInput[] blobInputs;

  private final Candidate[] candidates;
  private final long[] delta;
  private final byte[][] blobs;

  DeltaEvaluator(ViewPlan view, ExpressionProgram program) {
    layout = view.layout();
    blobs = Blobs.createBlobs(view.layout().getBlobCount());
    blobInputs = new BlobInput[blobs.length];
    List<Addend> addendList = new ArrayList<>();
    List<Candidate> candidateList = new ArrayList<>();
    for (Aggregate aggregate : view.aggregates()) {
      Function function = aggregate.function();
      Value argument = program.addStoredValue(aggregate.argument()).value;
      Value filter = program.addExpression(aggregate.filter()).value;
      if (function == Function.ERASURE) {
        erasureCondition = filter;
      } else if (function == Function.BLOB) {
        blobInputs[aggregate.word()] = new BlobInput(argument, filter);
      } else if (function == Function.COUNT || function == Function.SUM) {
        addendList.add(new Addend(argument, filter, aggregate.word(), function == Function.SUM));
      } else {
        Value time =
            aggregate.time() == null ? argument : program.addStoredValue(aggregate.time()).value;
        candidateList.add(new Candidate(argument, time, filter, aggregate.word(), function));
      }
    }
    addends = addendList.toArray(Addend[]::new);
    candidates = candidateList.toArray(Candidate[]::new);
    delta = new long[view.layout().getWidth()];
    delta[RowLayout.VERSION] = 1;
  }

  /** Returns the array in which {@link #evaluateDelta} leaves its result. */
  long[] getDelta() {
    return delta;
  }

  /** Returns the array in which {@link #evaluateDelta} leaves its blobs. */
  byte[][] getBlobs() {
    return blobs;
  }

  void evaluateDelta() {
    if (erasureCondition != null) {
      if (erasureCondition.isTrue()) {
        layout.eraseWords(delta, 0);
        Arrays.fill(blobs, null);
        return;
      }
      delta[RowLayout.VERSION] = 1;
    }
    for (Addend addend : addends) {
      long amount = addend.isSum ? addend.argument.number : 1;
      // A BOOLEAN is 0 or 1, and a product spares a branch that the processor could not predict.
      delta[addend.word] =
          addend.filter.isNull || addend.argument.isNull ? 0 : amount * addend.filter.number;
    }
    for (Candidate candidate : candidates) {
      writeCandidate(candidate);
    }
    for (int index = 0; index < blobs.length; index++) {
      BlobInput input = blobInputs[index];
      if (input == null) {
        continue;
      }
      Value blob = input.argument;
      boolean isPresent = input.filter.isTrue() && !blob.isNull;
      blobs[index] = isPresent ? Arrays.copyOfRange(blob.bytes, blob.offset, blob.getEnd()) : null;
    }
  }

  private void writeCandidate(Candidate candidate) {
    boolean isPresent =
        candidate.filter.isTrue() && !candidate.argument.isNull && !candidate.time.isNull;
    long number = candidate.argument.number;
    int word = candidate.word;
    delta[word++] = isPresent ? 1 : 0;
    if (candidate.function == Function.LATEST) {
      delta[word++] = isPresent ? candidate.time.number : 0;
    }
    delta[word] = !isPresent ? 0 : candidate.function == Function.MIN ? ~number : number;
  }
}

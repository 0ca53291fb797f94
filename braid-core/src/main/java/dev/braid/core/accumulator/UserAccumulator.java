package dev.braid.core.accumulator;

import dev.braid.api.AggregateFunction;
import dev.braid.api.Arguments;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.function.ContextClassLoader;
import dev.braid.core.function.FunctionReference;
import dev.braid.core.function.InvalidResultException;
import dev.braid.core.function.StoredValues;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * A user-defined aggregate, whose blob is the function's own encoding. No single record is to blame
 * for a failure here, and a restart would meet it again, so it stops the task.
 */
public record UserAccumulator(FunctionReference function) implements Accumulator {
  /** Returns the blob of one record, and passes on whatever the function throws. */
  public static <A> byte[] createBlob(AggregateFunction<A> aggregate, Arguments arguments) {
    return encodeAccumulator(aggregate, aggregate.createAccumulator(arguments));
  }

  @Override
  public byte[] mergeBlobs(byte[] left, byte[] right) {
    AggregateFunction<?> aggregate = resolveAggregate();
    ContextClassLoader context = ContextClassLoader.setLoaderOf(aggregate.getClass());
    try {
      return mergeEncoded(aggregate, left, right);
    } catch (Throwable failure) {
      throw function.createFailure("a merge", failure);
    } finally {
      context.restoreLoader();
    }
  }

  @Override
  public byte @Nullable [] computeResult(byte[] blob) {
    AggregateFunction<?> aggregate = resolveAggregate();
    ContextClassLoader context = ContextClassLoader.setLoaderOf(aggregate.getClass());
    try {
      return encodeResult(aggregate, blob);
    } catch (Throwable failure) {
      throw function.createFailure("the computation of a result", failure);
    } finally {
      context.restoreLoader();
    }
  }

  private AggregateFunction<?> resolveAggregate() {
    return (AggregateFunction<?>) function.resolveFunction();
  }

  /** The function gets copies, because it may modify an accumulator that wraps the array. */
  private static <A> byte[] mergeEncoded(
      AggregateFunction<A> aggregate, byte[] left, byte[] right) {
    return encodeAccumulator(
        aggregate,
        aggregate.mergeAccumulators(
            aggregate.decodeAccumulator(left.clone()), aggregate.decodeAccumulator(right.clone())));
  }

  private static <A> byte[] encodeAccumulator(AggregateFunction<A> aggregate, A accumulator) {
    byte[] blob = aggregate.encodeAccumulator(accumulator);
    if (blob.length > AggregateFunction.MAX_ACCUMULATOR_BYTES) {
      throw new InvalidResultException(
          "the accumulator has %s bytes, and the limit is %s"
              .formatted(blob.length, AggregateFunction.MAX_ACCUMULATOR_BYTES));
    }
    return blob;
  }

  private static <A> byte @Nullable [] encodeResult(AggregateFunction<A> aggregate, byte[] blob) {
    Object result = aggregate.computeResult(aggregate.decodeAccumulator(blob.clone()));
    if (result == null) {
      return null;
    }
    Object value = aggregate.getSignature().resultType().normalizeValue(result);
    if (value instanceof String text) {
      return text.getBytes(StandardCharsets.UTF_8);
    }
    ByteWriter word = new ByteWriter(Long.BYTES);
    word.writeLong(StoredValues.encodeNumber(value));
    return word.toByteArray();
  }
}

package dev.braid.api.testing;

import dev.braid.api.AggregateFunction;
import dev.braid.api.Arguments;
import dev.braid.api.ScalarFunction;
import dev.braid.api.SqlType;
import dev.braid.api.UserFunction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tests a function on sample arguments, and throws {@link AssertionError} with a counterexample if
 * it breaks its contract. The checks are seeded. They can find a violation, but not exclude one.
 */
public final class FunctionChecks {
  private static final int THREAD_COUNT = 4;
  private static final int ROUND_COUNT = 20;
  private static final int MERGE_TRIAL_COUNT = 500;

  /** Long enough for a millisecond clock to advance. */
  private static final long PAUSE_NANOS = 2_000_000;

  private FunctionChecks() {}

  /**
   * Checks that the results have the declared type, and that each sample's result or exception is
   * the same at any time, in any order, on any instance and under concurrent calls.
   */
  public static void checkScalar(Supplier<ScalarFunction> factory, List<Arguments> samples) {
    checkDeterminism(
        factory, normalizeSamples(factory.get(), samples), ScalarFunction::computeResult);
  }

  /**
   * Checks determinism like {@link #checkScalar}, the encoding, the size limit, and that the result
   * of any subset of the samples is the same in every order and grouping of merges.
   */
  public static <A> void checkAggregate(
      Supplier<AggregateFunction<A>> factory, List<Arguments> samples) {
    AggregateFunction<A> function = factory.get();
    List<Arguments> accepted =
        checkDeterminism(
            factory,
            normalizeSamples(function, samples),
            (instance, sample) -> instance.computeResult(instance.createAccumulator(sample)));
    Random random = new Random(1);
    for (int trial = 0; trial < MERGE_TRIAL_COUNT; trial++) {
      // Small subsets come first, because they make the clearest counterexamples.
      int size = 1 + (trial + 1) * (accepted.size() + 1) / MERGE_TRIAL_COUNT + random.nextInt(3);
      List<Arguments> records = new ArrayList<>();
      random.ints(size, 0, accepted.size()).forEach(index -> records.add(accepted.get(index)));
      checkMergeLaws(function, records, random);
    }
  }

  /** Returns the samples that the function accepts. */
  private static <F extends UserFunction> List<Arguments> checkDeterminism(
      Supplier<F> factory,
      List<Arguments> samples,
      BiFunction<F, Arguments, @Nullable Object> call) {
    F first = factory.get();
    List<Object> expected =
        samples.stream().map(sample -> observeCall(first, sample, call)).toList();
    LockSupport.parkNanos(PAUSE_NANOS);
    F second = factory.get();
    runConcurrently(
        random -> {
          for (int round = 0; round < ROUND_COUNT * samples.size(); round++) {
            int index = random.nextInt(samples.size());
            Object actual = observeCall(round % 2 == 0 ? first : second, samples.get(index), call);
            checkEqual(
                expected.get(index), actual, () -> "two calls with " + samples.get(index).values());
          }
        });
    List<Arguments> accepted =
        IntStream.range(0, samples.size())
            .filter(index -> !(expected.get(index) instanceof Class))
            .mapToObj(samples::get)
            .toList();
    if (accepted.isEmpty()) {
      throw new AssertionError("no sample was accepted; the outcomes are " + expected);
    }
    return accepted;
  }

  /** Returns the call's result, or the class of its exception. */
  private static <F extends UserFunction> Object observeCall(
      F function, Arguments sample, BiFunction<F, Arguments, @Nullable Object> call) {
    Object result;
    try {
      result = call.apply(function, sample);
    } catch (RuntimeException rejection) {
      return rejection.getClass();
    }
    return normalizeResult(function, result);
  }

  private static <A> void checkMergeLaws(
      AggregateFunction<A> function, List<Arguments> records, Random random) {
    A inOrder =
        records.stream()
            .map(function::createAccumulator)
            .reduce(function::mergeAccumulators)
            .orElseThrow();
    Object expected = normalizeResult(function, function.computeResult(inOrder));
    List<Arguments> shuffled = new ArrayList<>(records);
    Collections.shuffle(shuffled, random);
    Object actual =
        normalizeResult(function, function.computeResult(mergeTree(function, shuffled, random)));
    checkEqual(
        expected,
        actual,
        () ->
            "merging %s from the left, and in another order and grouping with encoding in between,"
                .formatted(records.stream().map(Arguments::values).toList()));
  }

  /** Merges as Braid does: in any grouping, and with an encoding after every step. */
  private static <A> A mergeTree(
      AggregateFunction<A> function, List<Arguments> records, Random random) {
    int split = records.size() == 1 ? 0 : 1 + random.nextInt(records.size() - 1);
    byte[] encoded =
        function.encodeAccumulator(
            split == 0
                ? function.createAccumulator(records.get(0))
                : function.mergeAccumulators(
                    mergeTree(function, records.subList(0, split), random),
                    mergeTree(function, records.subList(split, records.size()), random)));
    if (encoded.length > AggregateFunction.MAX_ACCUMULATOR_BYTES) {
      throw new AssertionError(
          "the accumulator of %s records has %s bytes, and the limit is %s"
              .formatted(records.size(), encoded.length, AggregateFunction.MAX_ACCUMULATOR_BYTES));
    }
    return function.decodeAccumulator(encoded);
  }

  private static List<Arguments> normalizeSamples(UserFunction function, List<Arguments> samples) {
    List<SqlType> types = function.getSignature().argumentTypes();
    List<Arguments> normalized = new ArrayList<>();
    for (Arguments sample : samples) {
      if (sample.values().size() != types.size()) {
        throw new IllegalArgumentException(
            "sample %s does not have %s arguments".formatted(sample.values(), types.size()));
      }
      normalized.add(
          new Arguments(
              IntStream.range(0, types.size())
                  .mapToObj(index -> types.get(index).normalizeValue(sample.values().get(index)))
                  .toList()));
    }
    return normalized;
  }

  private static Object normalizeResult(UserFunction function, @Nullable Object result) {
    try {
      return Optional.ofNullable(result).map(function.getSignature().resultType()::normalizeValue);
    } catch (IllegalArgumentException invalid) {
      throw new AssertionError("invalid result " + result + ": " + invalid.getMessage(), invalid);
    }
  }

  private static void checkEqual(Object expected, Object actual, Supplier<String> subject) {
    if (!Objects.equals(expected, actual)) {
      throw new AssertionError("%s gave %s and %s".formatted(subject.get(), expected, actual));
    }
  }

  private static void runConcurrently(Consumer<Random> action) {
    CompletableFuture<?>[] runs = new CompletableFuture<?>[THREAD_COUNT];
    for (int thread = 0; thread < THREAD_COUNT; thread++) {
      Random random = new Random(thread);
      runs[thread] =
          CompletableFuture.runAsync(() -> action.accept(random), run -> new Thread(run).start());
    }
    try {
      CompletableFuture.allOf(runs).join();
    } catch (CompletionException failure) {
      throw new AssertionError(Objects.requireNonNull(failure.getCause()).getMessage(), failure);
    }
  }
}

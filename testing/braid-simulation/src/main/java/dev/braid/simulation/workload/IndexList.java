package dev.braid.simulation.workload;

import dev.braid.api.AggregateFunction;
import dev.braid.api.Arguments;
import dev.braid.api.Signature;
import dev.braid.api.SqlType;
import dev.braid.api.UserFunction;
import dev.braid.core.function.FunctionLibrary;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A user-defined aggregate that keeps every argument, so that it shows a lost or doubled merge. */
public final class IndexList implements AggregateFunction<char[]> {
  /** The only function of every jar in a simulation. */
  public static final FunctionLibrary LIBRARY =
      new FunctionLibrary() {
        @Override
        public String computeDigest(String jarName) {
          return "0";
        }

        @Override
        public UserFunction loadFunction(
            String jarName, String sha256, String className, boolean exposesResources) {
          return new IndexList();
        }
      };

  /** Returns the character that stands for {@code index} in a result. */
  static char encodeIndex(long index) {
    return (char) ('0' + index);
  }

  @Override
  public Signature getSignature() {
    return Signature.of(SqlType.VARCHAR, SqlType.BIGINT);
  }

  @Override
  public char[] createAccumulator(Arguments arguments) {
    return new char[] {encodeIndex(arguments.getLong(0))};
  }

  @Override
  public char[] mergeAccumulators(char[] left, char[] right) {
    char[] merged = Arrays.copyOf(left, left.length + right.length);
    System.arraycopy(right, 0, merged, left.length, right.length);
    return merged;
  }

  @Override
  public String computeResult(char[] accumulator) {
    Arrays.sort(accumulator);
    return new String(accumulator);
  }

  @Override
  public byte[] encodeAccumulator(char[] accumulator) {
    return new String(accumulator).getBytes(StandardCharsets.UTF_8);
  }

  @Override
  public char[] decodeAccumulator(byte[] bytes) {
    return new String(bytes, StandardCharsets.UTF_8).toCharArray();
  }
}

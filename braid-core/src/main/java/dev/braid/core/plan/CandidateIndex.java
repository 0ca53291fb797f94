package dev.braid.core.plan;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The sorted literals of an {@link Expression.In}. It is immutable, so all tasks that evaluate a
 * plan share one instance.
 */
public final class CandidateIndex {
  private final long[] numbers;
  private final byte[][] texts;
  private final boolean hasNull;
  private final List<Expression> computedCandidates;

  CandidateIndex(ColumnType operandType, List<Expression> candidates) {
    boolean isText = operandType == ColumnType.VARCHAR;
    LongStream.Builder numberLiterals = LongStream.builder();
    List<byte[]> textLiterals = new ArrayList<>();
    List<Expression> computed = new ArrayList<>();
    for (Expression candidate : candidates) {
      if (isText && candidate instanceof Expression.TextLiteral text) {
        textLiterals.add(text.value().getBytes(StandardCharsets.UTF_8));
      } else if (!isText && candidate instanceof Expression.NumberLiteral number) {
        numberLiterals.add(number.value());
      } else if (!(candidate instanceof Expression.NullLiteral)) {
        computed.add(candidate);
      }
    }
    numbers = numberLiterals.build().sorted().toArray();
    texts = textLiterals.stream().sorted(Arrays::compareUnsigned).toArray(byte[][]::new);
    hasNull = candidates.contains(new Expression.NullLiteral());
    computedCandidates = List.copyOf(computed);
  }

  /** Returns the candidates that this index omits, in their order in the list. */
  public List<Expression> getComputedCandidates() {
    return computedCandidates;
  }

  public boolean containsNull() {
    return hasNull;
  }

  public boolean containsNumber(long number) {
    return Arrays.binarySearch(numbers, number) >= 0;
  }

  /** Returns whether a literal equals the UTF-8 text in {@code bytes[start, end)}. */
  public boolean containsText(byte[] bytes, int start, int end) {
    int low = 0;
    int high = texts.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = Arrays.compareUnsigned(texts[middle], 0, texts[middle].length, bytes, start, end);
      if (order == 0) {
        return true;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return false;
  }
}

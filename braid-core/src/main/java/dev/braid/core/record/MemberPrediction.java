package dev.braid.core.record;

import dev.braid.base.bytes.ByteWords;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that preceded the value of an object's n-th member in an earlier record, such as {@code
 * ,"seller_id":}. Most producers keep one field order, so comparing three words replaces validating
 * and looking up the name. A prediction affects only the speed, never the result.
 */
final class MemberPrediction {
  private static final int MAX_PREFIX_BYTES = 3 * Long.BYTES;
  private static final int MAX_MEMBER_COUNT = 256;

  /** Keeps learning cheap for a producer whose field order is random. */
  private static final int MISSES_PER_UPDATE = 8;

  private final int memberIndex;
  private long firstWord;
  private long secondWord;
  private long thirdWord;
  private long firstMask;
  private long secondMask;
  private long thirdMask;
  private int prefixLength = Integer.MAX_VALUE;

  /** The length, or the maximum for an inexact name, which spares other names a branch. */
  private int exactPrefixLength = Integer.MAX_VALUE;

  private int missCount;
  private @Nullable Field field;
  private @Nullable MemberPrediction next;

  MemberPrediction(int memberIndex) {
    this.memberIndex = memberIndex;
  }

  boolean isFirstMember() {
    return memberIndex == 0;
  }

  /**
   * Returns whether the predicted prefix starts at {@code position} and ends before {@code end},
   * unless it has a declared name in another letter case.
   */
  boolean matchesExactName(byte[] bytes, int position, int end) {
    return exactPrefixLength < end - position && matchesWords(bytes, position);
  }

  /** Returns the field if the prefix matches and has its name in another letter case, or null. */
  @Nullable Field matchInexactName(byte[] bytes, int position, int end) {
    return exactPrefixLength != prefixLength
            && prefixLength < end - position
            && matchesWords(bytes, position)
        ? field
        : null;
  }

  private boolean matchesWords(byte[] bytes, int position) {
    if (position > bytes.length - MAX_PREFIX_BYTES) {
      return false;
    }
    long difference =
        ((ByteWords.readWholeWord(bytes, position) ^ firstWord) & firstMask)
            | ((ByteWords.readWholeWord(bytes, position + Long.BYTES) ^ secondWord) & secondMask);
    if (thirdMask != 0) {
      difference |=
          (ByteWords.readWholeWord(bytes, position + 2 * Long.BYTES) ^ thirdWord) & thirdMask;
    }
    return difference == 0;
  }

  int getPrefixLength() {
    return prefixLength;
  }

  /** Returns the declared field that the prefix names, if any. */
  @Nullable Field getField() {
    return field;
  }

  /** Offers the validated prefix {@code [start, end)} of a member that was not predicted. */
  void recordMiss(byte[] bytes, int start, int end, FieldIndex.@Nullable Match match) {
    int length = end - start;
    if (missCount++ % MISSES_PER_UPDATE == 0 && length <= MAX_PREFIX_BYTES) {
      prefixLength = length;
      exactPrefixLength = match == null || match.isExact() ? length : Integer.MAX_VALUE;
      field = match == null ? null : match.field();
      firstWord = ByteWords.readWord(bytes, start);
      secondWord = ByteWords.readWord(bytes, start + Long.BYTES);
      thirdWord = ByteWords.readWord(bytes, start + 2 * Long.BYTES);
      firstMask = ByteWords.createByteMask(length);
      secondMask = ByteWords.createByteMask(length - Long.BYTES);
      thirdMask = ByteWords.createByteMask(length - 2 * Long.BYTES);
    }
  }

  /** Returns the prediction for the following member. Those beyond the limit share one. */
  MemberPrediction getNext() {
    if (next == null) {
      next = memberIndex == MAX_MEMBER_COUNT ? this : new MemberPrediction(memberIndex + 1);
    }
    return next;
  }
}

package dev.braid.connectors.kafka.claim;

import dev.braid.core.job.JobTopology;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The transactional ids that represent one sink's claim in Kafka. None of them ever has a
 * transaction. Registering an id creates it or raises its producer epoch, and needs no permission
 * beyond those of a sink.
 */
public record ClaimIds(String prefix) {
  /**
   * The multiplier of {@link String#hashCode}, and the number of such digits that cover 32 bits.
   */
  private static final int HASH_RADIX = 31;

  private static final int HASH_DIGIT_COUNT = 7;

  public static ClaimIds ofSink(JobTopology job, int sinkIndex) {
    return new ClaimIds(
        "braid-claim-" + job.uniqueName() + "-" + job.plan().sinks().get(sinkIndex).topic());
  }

  /** Returns the id that a cluster registers to ask the holder for a renewal. */
  String formatChallengeId() {
    return prefix + "-challenge";
  }

  /** Returns the id whose first registration decides who gets {@code generation}. */
  public String formatLockId(int generation) {
    return prefix + "-lock-" + generation;
  }

  /**
   * Returns an id of one sink task that has the hash code of a lock id. Kafka therefore keeps both
   * in the same partition of its transaction log.
   */
  public String formatProbeId(int generation, int taskIndex) {
    String stem = prefix + "-probe-" + taskIndex + "-";
    char[] digits = new char[HASH_DIGIT_COUNT];
    Arrays.fill(digits, 'A');
    long difference =
        Integer.toUnsignedLong(
            formatLockId(generation).hashCode() - (stem + new String(digits)).hashCode());
    for (int index = digits.length - 1; index >= 0; index--) {
      digits[index] = (char) ('A' + difference % HASH_RADIX);
      difference /= HASH_RADIX;
    }
    return stem + new String(digits);
  }

  /** Returns the id that only a cluster which has stored {@code generation} registers. */
  public String formatHolderId(int generation) {
    return prefix + "-holder-" + generation;
  }

  /** Returns the id that exists once a sink task has seen that no earlier release still writes. */
  public String formatAdoptionId() {
    return prefix + "-adoption";
  }

  /** Returns the ids of all generations up to {@code generation}, which must not expire. */
  List<String> listLineageIds(int generation) {
    return IntStream.rangeClosed(0, generation)
        .boxed()
        .flatMap(earlier -> Stream.of(formatLockId(earlier), formatHolderId(earlier)))
        .toList();
  }
}

package dev.braid.core.job;

/**
 * The offsets that tasks use. They equal Kafka's until a truncated or recreated topic reuses its
 * offsets. A repair then begins a new generation, whose offsets lie above all earlier ones, so that
 * an offset never denotes two records.
 */
public final class JobOffsets {
  /** A decimal number, so that Kafka's offset stays legible in a message. */
  private static final long GENERATION_SIZE = 1_000_000_000_000_000L;

  private JobOffsets() {}

  public static long fromKafkaOffset(long generation, long kafkaOffset) {
    return Math.addExact(Math.multiplyExact(generation, GENERATION_SIZE), kafkaOffset);
  }

  public static long toKafkaOffset(long offset) {
    return offset % GENERATION_SIZE;
  }

  public static long getGeneration(long offset) {
    return offset / GENERATION_SIZE;
  }
}

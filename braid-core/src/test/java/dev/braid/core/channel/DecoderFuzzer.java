package dev.braid.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.bytes.FormatException;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Feeds a decoder seeded mutations of a sample. */
public final class DecoderFuzzer {
  private static final int ITERATION_COUNT = 5_000;

  /** Far above what a sample needs, and far below what a trusted length field would cause. */
  private static final long MAX_ALLOCATED_BYTES = 16 << 20;

  private static final long[] EXTREME_VARINTS = {1 << 24, 1 << 28, Integer.MAX_VALUE, 1L << 32, -1};

  private DecoderFuzzer() {}

  /**
   * Asserts that each mutation is either decoded or refused with a {@link FormatException}, without
   * a large allocation, and that both outcomes occur.
   */
  public static void fuzzDecoder(byte[] sample, Consumer<byte[]> decoder) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    SplittableRandom random = new SplittableRandom(1);
    int refusalCount = 0;
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      byte[] input = sample;
      for (int count = random.nextInt(1, 4); count > 0 && input.length > 0; count--) {
        input = mutateBytes(input, random);
      }
      long allocatedBefore = threads.getCurrentThreadAllocatedBytes();
      try {
        decoder.accept(input);
      } catch (FormatException refusal) {
        refusalCount++;
      } catch (RuntimeException | OutOfMemoryError failure) {
        throw new AssertionError("failed on " + HexFormat.of().formatHex(input), failure);
      }
      assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedBefore)
          .as("bytes allocated in iteration %d", iteration)
          .isLessThan(MAX_ALLOCATED_BYTES);
    }
    assertThat(refusalCount).isStrictlyBetween(0, ITERATION_COUNT);
  }

  /** Returns bytes in which every varint, count and flag is 1, which most decoders accept. */
  public static byte[] createOnes(int length) {
    byte[] bytes = new byte[length];
    Arrays.fill(bytes, (byte) 1);
    return bytes;
  }

  /** Replaces one byte with another, with none, with an extreme varint, or with the end. */
  private static byte[] mutateBytes(byte[] bytes, SplittableRandom random) {
    int position = random.nextInt(bytes.length);
    ByteWriter mutated = new ByteWriter();
    mutated.writeBytes(bytes, 0, position);
    switch (random.nextInt(8)) {
      case 0 -> {
        return mutated.toByteArray();
      }
      case 1 -> {}
      case 2, 3 -> mutated.writeVarLong(EXTREME_VARINTS[random.nextInt(EXTREME_VARINTS.length)]);
      case 4, 5 -> mutated.writeByte(bytes[position] ^ (1 << random.nextInt(Byte.SIZE)));
      default -> mutated.writeByte(random.nextInt());
    }
    mutated.writeBytes(bytes, position + 1, bytes.length - position - 1);
    return mutated.toByteArray();
  }
}

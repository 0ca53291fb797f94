package dev.braid.server.node;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.zip.Deflater;

/**
 * Measures how fast one core is. It compresses a fixed block with zlib, which is native code and so
 * as fast in a new JVM as in a warm one. The best recent result counts, since interruptions only
 * add time.
 */
final class SpeedProbe {
  private static final int BLOCK_BYTES = 8 << 10;
  private static final int RUNS_PER_SAMPLE = 3;

  /** While JVMs start, equal cores can differ by 45% for half a minute. */
  private static final int MIN_SAMPLE_COUNT = 15;

  private static final int MAX_SAMPLE_COUNT = 200;

  private final byte[] block = new byte[BLOCK_BYTES];
  private final byte[] output = new byte[BLOCK_BYTES];
  private final Deflater deflater = new Deflater(Deflater.BEST_SPEED);
  private final Deque<Long> durations = new ArrayDeque<>();

  SpeedProbe() {
    Random random = new Random(1);
    for (int index = 0; index < BLOCK_BYTES; index++) {
      block[index] = (byte) random.nextInt(16);
    }
  }

  /** Takes a sample, and returns the blocks a second, or 0 while there are too few samples. */
  int measureSpeed() {
    long minNanos = Long.MAX_VALUE;
    for (int run = 0; run < RUNS_PER_SAMPLE; run++) {
      long startNanos = System.nanoTime();
      deflater.reset();
      deflater.setInput(block);
      deflater.finish();
      deflater.deflate(output);
      minNanos = Math.min(minNanos, System.nanoTime() - startNanos);
    }
    durations.addLast(Math.max(1, minNanos));
    if (durations.size() > MAX_SAMPLE_COUNT) {
      durations.removeFirst();
    }
    return durations.size() < MIN_SAMPLE_COUNT
        ? 0
        : (int) (TimeUnit.SECONDS.toNanos(1) / Collections.min(durations));
  }
}

package dev.braid.core.health;

import java.util.Arrays;

/** The last few samples. Those that have not been taken yet count as 0. */
final class SampleWindow {
  private final long[] samples;
  private int nextIndex;

  SampleWindow(int sampleCount) {
    samples = new long[sampleCount];
  }

  void addSample(long value) {
    samples[nextIndex] = value;
    nextIndex = (nextIndex + 1) % samples.length;
  }

  long computeMinimum() {
    return Arrays.stream(samples).min().orElseThrow();
  }

  long computeMaximum() {
    return Arrays.stream(samples).max().orElseThrow();
  }
}

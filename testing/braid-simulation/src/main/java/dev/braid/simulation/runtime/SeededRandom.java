package dev.braid.simulation.runtime;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The source of every random choice. Its algorithm is fixed, so a seed means the same anywhere. */
public final class SeededRandom implements RandomGenerator {
  private final SplittableRandom generator;

  public SeededRandom(long seed) {
    generator = new SplittableRandom(seed);
  }

  @Override
  public long nextLong() {
    return generator.nextLong();
  }

  /** Returns an independent generator, whose use does not shift this one's sequence. */
  public SeededRandom split() {
    return new SeededRandom(nextLong());
  }

  public boolean drawChance(double probability) {
    return probability > 0 && nextDouble() < probability;
  }

  /** Returns a uniform value in {@code [minimum, maximum]}. */
  public long drawBetween(long minimum, long maximum) {
    return nextLong(minimum, maximum + 1);
  }

  /** Returns a value in {@code [minimum, maximum]} whose logarithm is uniform. */
  public long drawLogUniform(long minimum, long maximum) {
    return (long) (minimum * StrictMath.pow((double) maximum / minimum, nextDouble()));
  }

  public int chooseInt(int... values) {
    return values[nextInt(values.length)];
  }

  public double chooseDouble(double... values) {
    return values[nextInt(values.length)];
  }

  public <T> T chooseElement(List<T> values) {
    return values.get(nextInt(values.size()));
  }
}

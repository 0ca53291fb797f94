package dev.braid.simulation.storage;

import dev.braid.simulation.runtime.SeededRandom;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.state.store.DiskCache;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A worker's local disk. It outlives the worker's process, so a restart finds stale content. */
public final class SimulatedDisk implements DiskCache {
  private final SimulationContext context;
  private final Map<String, byte[]> files = new TreeMap<>();
  private long failingUntilNanos;
  private boolean wasDamaged;

  public SimulatedDisk(SimulationContext context) {
    this.context = context;
  }

  @Override
  public void write(String name, byte[] content) throws IOException {
    checkNotFailing();
    files.put(name, content);
  }

  @Override
  public byte @Nullable [] read(String name, int offset, int length) throws IOException {
    checkNotFailing();
    byte[] content = files.get(name);
    if (content == null) {
      return null;
    }
    context.coverage().countPath("disk cache read");
    return BucketClient.copyRange(content, offset, length);
  }

  @Override
  public void delete(String name) throws IOException {
    checkNotFailing();
    files.remove(name);
  }

  public boolean wasDamaged() {
    return wasDamaged;
  }

  public void eraseFiles() {
    wasDamaged = true;
    files.clear();
  }

  /** Truncates about half of the files, as a power loss does, and flips a bit in the others. */
  public void corruptFiles() {
    wasDamaged = true;
    SeededRandom random = context.random();
    files.replaceAll(
        (name, content) ->
            content.length == 0 || random.nextBoolean()
                ? Arrays.copyOf(content, random.nextInt(content.length + 1))
                : SimulatedBucket.flipBit(content, random));
  }

  public void failRequestsFor(long durationNanos) {
    wasDamaged = true;
    failingUntilNanos = context.getNanos() + durationNanos;
  }

  private void checkNotFailing() throws IOException {
    if (context.getNanos() < failingUntilNanos) {
      throw new IOException("injected disk failure");
    }
  }
}

package dev.braid.simulation.storage;

import dev.braid.simulation.runtime.SeededRandom;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.state.store.DiskCache;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A worker's local disk. It outlives the worker's process, so a restart finds stale content. */
public final class SimulatedDisk implements DiskCache {
  private final SimulationContext context;
  private final Map<String, byte[]> files = new TreeMap<>();
  private final Set<String> damagedNames = new TreeSet<>();
  private final Set<String> pinnedNames = new TreeSet<>();
  private long failingUntilNanos;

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
    if (isFailing()) {
      damagedNames.add(name);
    }
    checkNotFailing();
    byte[] content = files.get(name);
    if (content == null) {
      return null;
    }
    context.coverage().countPath("disk cache read");
    return BucketClient.copyRange(content, offset, length);
  }

  @Override
  public boolean hasRoom(long sizeBytes) {
    return !isFailing();
  }

  @Override
  public void delete(String name) throws IOException {
    checkNotFailing();
    files.remove(name);
  }

  @Override
  public void setPinned(String name, boolean isPinned) {
    if (isPinned) {
      pinnedNames.add(name);
    } else {
      pinnedNames.remove(name);
    }
  }

  @Override
  public void retainEntries(String prefix, List<String> names) throws IOException {
    checkNotFailing();
    Set<String> retainedNames = Set.copyOf(names);
    files
        .keySet()
        .removeIf(
            name ->
                name.startsWith(prefix)
                    && !retainedNames.contains(name)
                    && !pinnedNames.contains(name));
  }

  /** Returns the files that a fault has erased or corrupted, or of which it has failed a read. */
  public Set<String> getDamagedNames() {
    return Collections.unmodifiableSet(damagedNames);
  }

  public void eraseFiles() {
    damagedNames.addAll(files.keySet());
    files.clear();
  }

  /** Truncates about half of the files, as a power loss does, and flips a bit in the others. */
  public void corruptFiles() {
    damagedNames.addAll(files.keySet());
    SeededRandom random = context.random();
    files.replaceAll(
        (name, content) ->
            content.length == 0 || random.nextBoolean()
                ? Arrays.copyOf(content, random.nextInt(content.length + 1))
                : SimulatedBucket.flipBit(content, random));
  }

  public void failRequestsFor(long durationNanos) {
    failingUntilNanos = context.getNanos() + durationNanos;
  }

  private boolean isFailing() {
    return context.getNanos() < failingUntilNanos;
  }

  private void checkNotFailing() throws IOException {
    if (isFailing()) {
      throw new IOException("injected disk failure");
    }
  }
}

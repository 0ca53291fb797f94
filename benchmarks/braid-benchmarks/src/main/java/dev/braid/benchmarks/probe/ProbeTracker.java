package dev.braid.benchmarks.probe;

import dev.braid.cli.pollenfeed.Row;
import dev.braid.cli.pollenfeed.RowListener;
import dev.braid.cli.pollenfeed.View;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Matches the rows that arrive over one channel with the probes. Thread-safe. */
public final class ProbeTracker implements RowListener {
  /** Never modified after construction, so rows of other keys take no lock. */
  private final Map<View, Map<Integer, KeyState>> keyStates = new EnumMap<>(View.class);

  private final List<Inclusion> inclusions = new ArrayList<>();
  private long maxUndecodedNanos;

  public ProbeTracker(ProbeKeys keys) {
    for (View view : View.values()) {
      Map<Integer, KeyState> states = new HashMap<>();
      for (int key : keys.listKeys(view)) {
        boolean isHot = view == View.SELLERS && keys.isCelebrity(key);
        states.put(key, new KeyState(isHot ? new RevenueDecoder() : new VersionDecoder()));
      }
      keyStates.put(view, states);
    }
  }

  @Override
  public void acceptRow(View view, int key, Row row, long arrivalNanos) {
    KeyState state = keyStates.getOrDefault(view, Map.of()).get(key);
    if (state != null) {
      decodeRow(view, state, row, arrivalNanos);
    }
  }

  public synchronized List<Inclusion> listInclusions() {
    return List.copyOf(inclusions);
  }

  /** Returns the number of pairs of a probe and a view for which no row has arrived. */
  public synchronized long countPendingProbes() {
    return keyStates.values().stream()
        .flatMap(states -> states.values().stream())
        .mapToLong(state -> state.decoder.getPendingCount())
        .sum();
  }

  /** Returns whether rows have included every probe that was due before {@code timeNanos}. */
  public synchronized boolean hasIncludedProbesBefore(long timeNanos) {
    return keyStates.values().stream()
        .flatMap(states -> states.values().stream())
        .flatMap(state -> state.decoder.findOldestPendingProbe().stream())
        .allMatch(probe -> probe.getDueNanos() - timeNanos >= 0);
  }

  /**
   * Returns the longest run of undecodable rows since the previous call, which bounds the
   * overstatement of any probe.
   */
  public synchronized long takeMaxUndecodedNanos() {
    long nanos = maxUndecodedNanos;
    maxUndecodedNanos = 0;
    return nanos;
  }

  synchronized void addProbe(Probe probe) {
    keyStates.forEach(
        (view, states) -> {
          KeyState state = states.get(view.getKey(probe.getEvent()));
          if (state != null) {
            state.decoder.addProbe(probe);
          }
        });
  }

  /** Returns the highest version that has arrived for each of {@code keys}. */
  synchronized long[] getVersions(View view, List<Integer> keys) {
    Map<Integer, KeyState> states = keyStates.getOrDefault(view, Map.of());
    return keys.stream().map(states::get).mapToLong(state -> state.version).toArray();
  }

  private synchronized void decodeRow(View view, KeyState state, Row row, long arrivalNanos) {
    // Concurrent requests can be answered out of order.
    if (row.version() > state.version) {
      state.version = row.version();
      if (state.firstUndecodedNanos != null) {
        maxUndecodedNanos = Math.max(maxUndecodedNanos, arrivalNanos - state.firstUndecodedNanos);
      }
      for (Probe probe : state.decoder.decodeRow(row)) {
        inclusions.add(new Inclusion(probe, view, arrivalNanos));
      }
      if (state.decoder.isLastRowDecoded()) {
        state.firstUndecodedNanos = null;
      } else if (state.firstUndecodedNanos == null) {
        state.firstUndecodedNanos = arrivalNanos;
      }
    }
  }

  private static final class KeyState {
    final InclusionDecoder decoder;
    long version;
    @Nullable Long firstUndecodedNanos;

    KeyState(InclusionDecoder decoder) {
      this.decoder = decoder;
    }
  }
}

package dev.braid.benchmarks.probe;

import dev.braid.cli.pollenfeed.Row;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;

/**
 * Decodes a key whose events are all probes, lie in one partition, and are too few to be split. Its
 * row covers a prefix of that partition (P5), so version {@code n} includes the first {@code n}.
 */
final class VersionDecoder implements InclusionDecoder {
  private final Queue<Probe> pendingProbes = new ArrayDeque<>();
  private long includedCount;

  @Override
  public void addProbe(Probe probe) {
    pendingProbes.add(probe);
  }

  @Override
  public List<Probe> decodeRow(Row row) {
    List<Probe> included = new ArrayList<>();
    while (includedCount < row.version() && !pendingProbes.isEmpty()) {
      included.add(pendingProbes.remove());
      includedCount++;
    }
    return included;
  }

  @Override
  public Optional<Probe> findOldestPendingProbe() {
    return pendingProbes.stream().findFirst();
  }

  @Override
  public int getPendingCount() {
    return pendingProbes.size();
  }
}

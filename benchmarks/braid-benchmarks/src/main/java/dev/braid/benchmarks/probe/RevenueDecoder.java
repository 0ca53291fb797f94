package dev.braid.benchmarks.probe;

import dev.braid.cli.pollenfeed.Row;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;

/**
 * Decodes the hottest key, whose events are included out of order because they pass through all
 * sources and several partial tasks. Its probes are payments, and its other amounts are zero, so a
 * row's revenue is the sum of the included probes' amounts. A row whose sum {@link AmountCode}
 * cannot decode includes nothing, which can only overstate staleness.
 */
final class RevenueDecoder implements InclusionDecoder {
  private final List<Probe> pendingProbes = new ArrayList<>();
  private long includedSum;
  private long lastRevenue;

  @Override
  public void addProbe(Probe probe) {
    pendingProbes.add(probe);
  }

  @Override
  public List<Probe> decodeRow(Row row) {
    if (row.revenueCents() == lastRevenue) {
      return List.of();
    }
    lastRevenue = row.revenueCents();
    List<Probe> included = AmountCode.findProbes(pendingProbes, lastRevenue - includedSum);
    if (!included.isEmpty()) {
      pendingProbes.removeAll(new HashSet<>(included));
      includedSum = lastRevenue;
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

  @Override
  public boolean isLastRowDecoded() {
    return includedSum == lastRevenue;
  }
}

package dev.braid.benchmarks.workload;

import dev.braid.benchmarks.cluster.BenchmarkCluster;
import dev.braid.cli.load.EventEncoder;
import dev.braid.cli.load.EventGenerator.SellerDistribution;
import dev.braid.cli.load.FlatEventEncoder;
import dev.braid.cli.load.IdentifierFormat;
import dev.braid.cli.load.KafkaEventWriter.Partitioning;
import dev.braid.cli.load.Workload;

/** The values of {@code --workload}. Each differs from {@link #CELEBRITY} in one respect. */
public enum WorkloadKind {
  /** Flat events in all partitions, Zipf-distributed sellers, and one celebrity at a time. */
  CELEBRITY,
  /** Equally likely sellers and items with UUIDs, and no celebrity, so that little combines. */
  COLD_UUID,
  /** The record key is the seller, so one partition has all of the celebrity's events. */
  KEYED,
  /** Events of about 700 bytes, with nested objects, escapes and a random field order. */
  WIDE,
  /** All events are in one partition. */
  ONE_PARTITION;

  public double getDefaultCelebrityShare() {
    return this == COLD_UUID ? 0 : Workload.DEFAULT_CELEBRITY_SHARE;
  }

  public SellerDistribution getSellerDistribution() {
    return this == COLD_UUID ? SellerDistribution.UNIFORM : SellerDistribution.ZIPF;
  }

  public IdentifierFormat getIdentifiers() {
    return this == COLD_UUID ? IdentifierFormat.UUID : IdentifierFormat.PREFIXED;
  }

  public EventEncoder createEncoder() {
    return this == WIDE ? new WideEventEncoder() : new FlatEventEncoder(getIdentifiers());
  }

  public Partitioning getPartitioning() {
    return switch (this) {
      case CELEBRITY, COLD_UUID, WIDE -> Partitioning.ROUND_ROBIN;
      case KEYED -> Partitioning.SELLER;
      case ONE_PARTITION -> Partitioning.FIRST_PARTITION;
    };
  }

  /** Returns a count that takes a similar time for every kind. */
  public long getDefaultEventCount() {
    return this == COLD_UUID || this == WIDE ? 20_000_000 : 50_000_000;
  }

  /** Returns the size of an event's record, and its share of one job's result topics. */
  public long getDiskBytesPerEvent() {
    return switch (this) {
      case CELEBRITY, KEYED, ONE_PARTITION -> BenchmarkCluster.DISK_BYTES_PER_EVENT;
      case COLD_UUID -> 520;
      case WIDE -> 800;
    };
  }
}

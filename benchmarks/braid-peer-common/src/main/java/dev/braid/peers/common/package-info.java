/**
 * The main job as an expert would write it by hand for Flink or Kafka Streams. It takes shortcuts
 * that Braid does not: JSON is not validated, identifiers are parsed into numbers, and a seller's
 * counters are derived from those of its items. docs/benchmarks.md lists them.
 */
package dev.braid.peers.common;

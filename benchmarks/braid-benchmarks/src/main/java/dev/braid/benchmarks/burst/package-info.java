/** The freshness of result topics through a burst, on a Kafka that replicates slowly. */
package dev.braid.benchmarks.burst;

/** The throughput benchmark: events per CPU-second while a job drains a full topic. */
package dev.braid.benchmarks.throughput;

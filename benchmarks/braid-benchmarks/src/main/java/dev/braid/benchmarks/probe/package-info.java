/** Probes: events whose inclusion in a row can be told from that row alone. */
package dev.braid.benchmarks.probe;

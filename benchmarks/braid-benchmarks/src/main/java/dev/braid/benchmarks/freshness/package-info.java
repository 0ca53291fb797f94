/** The freshness benchmark: a fixed-rate load, a sequence of faults, and percentiles for each. */
package dev.braid.benchmarks.freshness;

/** The command line of {@code bin/braid-benchmark}. docs/performance.md describes the method. */
package dev.braid.benchmarks;

/** The command line of {@code bin/braid-benchmark}. docs/benchmarks.md describes the method. */
package dev.braid.benchmarks;

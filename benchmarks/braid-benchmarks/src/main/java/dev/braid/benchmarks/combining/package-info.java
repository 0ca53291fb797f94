/** Compares ways to combine, split and buffer a source's deltas. */
package dev.braid.benchmarks.combining;

/** Skewed HTTP reads at a fixed rate during ingest, with every answer checked. */
package dev.braid.benchmarks.reads;

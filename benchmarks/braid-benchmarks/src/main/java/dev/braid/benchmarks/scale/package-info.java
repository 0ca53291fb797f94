/** Load and measurements for a running cluster on many machines. */
package dev.braid.benchmarks.scale;

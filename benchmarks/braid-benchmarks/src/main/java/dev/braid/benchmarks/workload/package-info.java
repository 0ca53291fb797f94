/** The inputs of the main job that the benchmarks offer. */
package dev.braid.benchmarks.workload;

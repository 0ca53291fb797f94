/** The cluster under test: its processes, their cores and their CPU time. */
package dev.braid.benchmarks.cluster;

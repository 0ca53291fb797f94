/** A long run with small heaps, large state, overload and random faults, which checks every row. */
package dev.braid.benchmarks.soak;

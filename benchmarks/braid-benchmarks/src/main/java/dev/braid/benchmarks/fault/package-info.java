/** The faults that the freshness benchmark injects. {@link Fault} names them. */
package dev.braid.benchmarks.fault;

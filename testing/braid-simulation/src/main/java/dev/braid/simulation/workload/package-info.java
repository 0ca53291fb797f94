/** The simulated job, its input, and the identity of every event in it. */
package dev.braid.simulation.workload;

/**
 * A single-threaded, seeded simulation of a whole cluster, built from the production classes.
 * {@link dev.braid.simulation.Simulation} is the scripting API, and {@link
 * dev.braid.simulation.SeedRun} drives it from a seed.
 */
package dev.braid.simulation;

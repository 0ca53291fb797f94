/**
 * Simulated time, processes, threads and the network. Nothing here knows about Braid's protocol.
 */
package dev.braid.simulation.runtime;

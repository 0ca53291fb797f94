/** The faults, one by one for scripts and in random bursts for seeds. */
package dev.braid.simulation.fault;

/** Runs the production coordinators, worker agents and task hosts on simulated machines. */
package dev.braid.simulation.cluster;

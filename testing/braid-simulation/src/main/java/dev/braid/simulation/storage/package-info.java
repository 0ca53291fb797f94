/** The simulated object store and local disks. */
package dev.braid.simulation.storage;

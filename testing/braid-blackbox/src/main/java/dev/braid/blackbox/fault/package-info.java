/** Faults of the local processes, and their seeded random schedule. */
package dev.braid.blackbox.fault;

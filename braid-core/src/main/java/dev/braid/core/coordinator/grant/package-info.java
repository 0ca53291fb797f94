/** Grants leases on the network thread, and records when each one ends (R12). */
package dev.braid.core.coordinator.grant;

/** Majority leases (R12). */
package dev.braid.core.lease;

/**
 * The coordinator: it grants and revokes leases (R12), stores placement and epochs by
 * compare-and-swap, and serves the operations and status views of jobs.
 */
package dev.braid.core.coordinator;

/**
 * Proves to the coordinators that a worker's process has exited, so that nothing waits for its
 * lease.
 */
package dev.braid.server.exit;

/**
 * A worker's side of the control plane: its session, its lease and its event loops' assignments.
 */
package dev.braid.core.worker;

/**
 * A coordinator among the others: its slot, their statuses, restarts, pauses and takeovers (R12).
 */
package dev.braid.core.coordinator.peer;

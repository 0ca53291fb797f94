/** One coordinator's opinion of which workers are alive. No safety rule depends on it. */
package dev.braid.core.coordinator.liveness;

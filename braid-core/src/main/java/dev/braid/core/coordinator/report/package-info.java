/** What the workers have last reported about their tasks. None of it is stored. */
package dev.braid.core.coordinator.report;

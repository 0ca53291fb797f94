/**
 * One checker for each promise. They see what clients and operators see, and throw a {@link
 * dev.braid.simulation.runtime.Violation} at the first observation that breaks their promise.
 */
package dev.braid.simulation.checker;

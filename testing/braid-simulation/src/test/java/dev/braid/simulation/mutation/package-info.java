/** Shows that the checkers can fail, by removing each protocol rule from a copy of its source. */
package dev.braid.simulation.mutation;

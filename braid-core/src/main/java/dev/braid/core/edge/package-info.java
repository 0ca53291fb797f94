/**
 * The ends of the edges between tasks: subscriptions, cursors, sequence numbers and credits. A task
 * keeps its edges in parallel arrays. The sending end of delta edges is in the {@code source}
 * package.
 */
package dev.braid.core.edge;

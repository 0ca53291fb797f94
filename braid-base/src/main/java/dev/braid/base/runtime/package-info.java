/**
 * What a single-threaded state machine receives in place of ambient time and threads. The server
 * and the simulation each implement these types.
 */
package dev.braid.base.runtime;

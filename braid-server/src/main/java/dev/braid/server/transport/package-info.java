/** Carries packets between nodes over TCP. It drops a packet rather than queue without limit. */
package dev.braid.server.transport;

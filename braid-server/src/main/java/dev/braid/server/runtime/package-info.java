/** The threads, clock and listening sockets that the single-threaded core runs on. */
package dev.braid.server.runtime;

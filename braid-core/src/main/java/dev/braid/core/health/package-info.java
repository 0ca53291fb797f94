/**
 * What a worker measures about its own threads, its links to other workers and its external
 * services. Heartbeats carry the result. It decides where tasks run, and never affects a lease.
 */
package dev.braid.core.health;

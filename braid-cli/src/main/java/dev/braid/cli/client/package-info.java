/** A blocking client of the HTTP API, with failover between nodes. */
package dev.braid.cli.client;

/** The client of schema registries that have the HTTP API of Confluent's. */
package dev.braid.connectors.registry;

/** Reads committed records, without an object or a copy for each record. */
package dev.braid.connectors.kafka.fetch;

/** A topic's identity, leaders, settings and offsets, as the client thread knows them. */
package dev.braid.connectors.kafka.topic;

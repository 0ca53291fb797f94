/**
 * Kafka, as the tasks see it. The Kafka connector and the simulation each implement these types.
 */
package dev.braid.core.connector;

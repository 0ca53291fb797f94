/**
 * Requests to individual brokers, on kafka-clients' network client. One thread for each worker owns
 * the connections, and the state of every class that uses them.
 */
package dev.braid.connectors.kafka.client;

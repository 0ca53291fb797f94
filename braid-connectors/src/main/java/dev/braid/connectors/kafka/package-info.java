/**
 * The Kafka connector's entry points: readers and writers for a worker, and topic administration
 * for job submission.
 */
package dev.braid.connectors.kafka;

/**
 * Braid, Flink and Kafka Streams as sets of processes that run the main job, behind one interface.
 */
package dev.braid.benchmarks.engine;

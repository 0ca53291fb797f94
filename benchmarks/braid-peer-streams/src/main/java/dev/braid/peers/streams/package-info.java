/** The main job for Kafka Streams, with the Processor API. */
package dev.braid.peers.streams;

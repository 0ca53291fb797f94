/** Real Kafka brokers as child processes, started from this JVM's class path. */
package dev.braid.localkafka;

/** The local cluster: nodes and a Kafka broker as processes on this machine. */
package dev.braid.cli.cluster;

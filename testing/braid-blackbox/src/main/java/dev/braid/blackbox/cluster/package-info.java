/** Braid's nodes and Kafka as local processes, with proxies between the nodes. */
package dev.braid.blackbox.cluster;

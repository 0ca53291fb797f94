/** The claims by which clusters on copies of one store exclude each other from result topics. */
package dev.braid.connectors.kafka.claim;

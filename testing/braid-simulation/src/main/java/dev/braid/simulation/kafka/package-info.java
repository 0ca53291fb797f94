/** Simulated input and result topics, behind the interfaces of {@code dev.braid.core.connector}. */
package dev.braid.simulation.kafka;

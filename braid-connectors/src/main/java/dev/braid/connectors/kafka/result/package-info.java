/** Writes a sink task's transactions (R10), and scans what earlier ones wrote. */
package dev.braid.connectors.kafka.result;

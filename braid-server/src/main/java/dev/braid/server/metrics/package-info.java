/** Prometheus metrics. No label has a value for each task, key or peer. */
package dev.braid.server.metrics;

/** A real S3 server behind a proxy that adds latency, limits bandwidth and logs every request. */
package dev.braid.benchmarks.storage;

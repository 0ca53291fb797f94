package dev.braid.benchmarks.freshness;

/** The two ways to read a committed result. */
enum Channel {
  HTTP,
  TOPIC
}

/**
 * The benchmarks of large state: recovery, rack loss, state beyond memory, and the object store's
 * request rates. docs/benchmarks.md describes the method.
 */
package dev.braid.benchmarks.state;

/**
 * A cluster of production size on one machine: real coordinators, source workers and a few real
 * owners, among stub workers whose tasks discard their input.
 */
package dev.braid.benchmarks.stubs;

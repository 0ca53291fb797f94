/** The aggregates whose state is a blob: text values, sketches and user-defined accumulators. */
package dev.braid.core.accumulator;

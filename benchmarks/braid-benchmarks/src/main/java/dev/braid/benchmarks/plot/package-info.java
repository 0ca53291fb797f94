/** Draws the time series of a freshness run. */
package dev.braid.benchmarks.plot;

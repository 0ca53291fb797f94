/** One large simulated cluster, which counts what each worker and each failure costs. */
package dev.braid.simulation.scale;

/**
 * The main job as the demo and the benchmark run it, and the comparison of all its results with a
 * count that uses no code of the engine.
 */
package dev.braid.cli.pollenfeed;

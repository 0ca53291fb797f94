/** Runs on a local cluster: the random run and the named scenarios. */
package dev.braid.blackbox.scenario;

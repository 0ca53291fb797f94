/** Moves a job's state into and out of a cluster: imported rows, and copies in another store. */
package dev.braid.core.transfer;

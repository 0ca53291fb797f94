/** Imports rows, and copies a job's state to and from another store. */
package dev.braid.cli.transfer;

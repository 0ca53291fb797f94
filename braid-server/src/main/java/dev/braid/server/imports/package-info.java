/**
 * Converts files of existing totals into base checkpoints, for the command line and the HTTP API.
 */
package dev.braid.server.imports;

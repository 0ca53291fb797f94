/** Tables and JSON for the terminal. */
package dev.braid.cli.output;

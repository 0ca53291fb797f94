/** The main class of the command line, and what all commands share. */
package dev.braid.cli;

/** Loads user-defined functions from a directory of jars. */
package dev.braid.connectors.function;

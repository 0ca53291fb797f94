/** The link between a stored plan and the user-defined functions in a jar. */
package dev.braid.core.function;

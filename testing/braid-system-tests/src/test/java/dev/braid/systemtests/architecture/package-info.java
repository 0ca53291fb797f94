/** Checks of the compiled product against the rules of docs/architecture.md. */
package dev.braid.systemtests.architecture;

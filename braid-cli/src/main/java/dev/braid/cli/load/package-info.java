/** The seeded generator of Pollenfeed events, and the {@code braid load} command. */
package dev.braid.cli.load;

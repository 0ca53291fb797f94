/** The {@code braid demo} command. */
package dev.braid.cli.demo;

/** The commands that run one node in the foreground. */
package dev.braid.cli.node;

/** The commands that submit, inspect, read and cancel jobs. */
package dev.braid.cli.job;

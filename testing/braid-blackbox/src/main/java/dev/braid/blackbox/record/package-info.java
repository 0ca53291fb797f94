/** The clients that put a job under load and record what they send and get. */
package dev.braid.blackbox.record;

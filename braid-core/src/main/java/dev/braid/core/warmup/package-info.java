/**
 * A private copy of a job that an idle worker runs, so that its first real recovery does not run in
 * the interpreter (journal/recovery-time.md). It reads the input topic and has no other effect.
 */
package dev.braid.core.warmup;

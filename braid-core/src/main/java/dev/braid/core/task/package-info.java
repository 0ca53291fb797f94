/**
 * What the four kinds of task have in common: their contract, their context, and checkpoint timing.
 */
package dev.braid.core.task;

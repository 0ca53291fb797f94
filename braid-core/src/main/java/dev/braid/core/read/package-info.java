/** Reads of a view's rows, from any worker. */
package dev.braid.core.read;

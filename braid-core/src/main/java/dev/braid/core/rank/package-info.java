/**
 * The top rows of a view. Owners keep candidate keys, one event loop polls and merges them, and a
 * reader gets the keys from that loop and their rows from the owners. None of this is stored.
 */
package dev.braid.core.rank;

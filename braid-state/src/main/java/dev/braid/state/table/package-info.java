/** In-memory hash tables from byte-string keys to fixed-width rows of 64-bit words. */
package dev.braid.state.table;

/** Encoding of integers and byte strings, shared by every binary stored and wire format. */
package dev.braid.base.bytes;

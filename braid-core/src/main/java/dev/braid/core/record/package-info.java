/**
 * From input records to deltas, and from rows to JSON.
 *
 * <p>Decoding and the key encoding are part of the stored format (R1): a replayed record must give
 * the same deltas, or the same rejection, in every version and on every JDK.
 */
package dev.braid.core.record;

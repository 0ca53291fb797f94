/**
 * Gives each schema id of a job one meaning for good (R1), by storing its schema before any record
 * is decoded with it. See journal/avro.md.
 */
package dev.braid.core.schema;

/** The types of Avro schemas, and Avro's binary encoding. See journal/avro.md. */
package dev.braid.core.avro;

package dev.braid.core.plan;

/**
 * A top-level field of the input records.
 *
 * @param name the JSON field's exact name
 * @param nullable false if a record without a value for this column is rejected
 */
public record SourceColumn(String name, ColumnType type, boolean nullable) {}

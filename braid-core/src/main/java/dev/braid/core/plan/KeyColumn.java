package dev.braid.core.plan;

/** One entry of a view's GROUP BY clause. */
public record KeyColumn(String name, ColumnType type, Expression value) {}

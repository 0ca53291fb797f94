package dev.braid.core.plan;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * One entry of a view's GROUP BY clause.
 *
 * @param scale the number of a DECIMAL's digits that follow the point
 */
public record KeyColumn(
    String name,
    ColumnType type,
    Expression value,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int scale) {}

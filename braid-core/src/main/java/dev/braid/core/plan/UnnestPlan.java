package dev.braid.core.plan;

/**
 * A join of each record with the elements of one of its arrays.
 *
 * @param outer whether an empty or NULL array gives one row of NULLs, and not none
 */
public record UnnestPlan(Expression array, boolean outer) {}

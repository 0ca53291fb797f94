package dev.braid.core.plan;

/** A keyed aggregation of the source. */
public record ViewPlan(String name, RowLayout layout) {}

package dev.braid.core.plan;

import java.util.List;

/** What a job computes, independent of its parallelism and placement. */
public record JobPlan(SourcePlan source, List<ViewPlan> views, List<SinkPlan> sinks) {}

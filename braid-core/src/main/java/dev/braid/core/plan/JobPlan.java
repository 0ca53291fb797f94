package dev.braid.core.plan;

import dev.braid.core.function.FunctionLibrary;
import java.util.List;

/** What a job computes, independent of its parallelism and placement. */
public record JobPlan(SourcePlan source, List<ViewPlan> views, List<SinkPlan> sinks) {
  /** Returns whether a string such as "20270106122000" is a date in spite of a stated unit. */
  public boolean prefersCompactDates() {
    return views.stream()
        .allMatch(view -> view.languageVersion() >= ViewPlan.COMPACT_DATE_LANGUAGE_VERSION);
  }

  /** Lets a plan that was read from JSON load its user-defined functions from {@code library}. */
  public void linkFunctions(FunctionLibrary library) {
    views.forEach(view -> view.listFunctions().forEach(function -> function.linkTo(library)));
  }
}

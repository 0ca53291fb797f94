package dev.braid.sql;

import dev.braid.core.function.FunctionReference;
import dev.braid.core.plan.SourcePlan;
import dev.braid.core.plan.ViewPlan;
import java.util.List;
import java.util.stream.Stream;

/** A view of a stored job, with the source definition that it was created under. */
public record StoredView(ViewPlan plan, SourcePlan source) {
  /** Pairs each of {@code views} with {@code source}. */
  public static List<StoredView> listViews(List<ViewPlan> views, SourcePlan source) {
    return views.stream().map(view -> new StoredView(view, source)).toList();
  }

  /** Returns whether the view calls the function {@code name} with its jar's resources hidden. */
  boolean hidesResourcesOf(String name) {
    return findDeclarations(name).anyMatch(function -> !function.exposesResources());
  }

  boolean callsFunction(String name) {
    return findDeclarations(name).findAny().isPresent();
  }

  private Stream<FunctionReference.Declaration> findDeclarations(String name) {
    return plan.listFunctions().stream()
        .map(FunctionReference::getDeclaration)
        .filter(function -> function.name().equalsIgnoreCase(name));
  }
}

package dev.braid.simulation.mutation;

import dev.braid.simulation.SeedRun;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.platform.engine.DiscoverySelector;
import org.junit.platform.engine.discovery.ClassNameFilter;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/** One seed or one scripted test, run against the classes of this JVM. */
interface Trial {
  String getName();

  /** Returns the violation or failed assertion. Any other exception does not count as one. */
  Optional<AssertionError> findFailure();

  /** Returns the trial with that name, unless it is a test that no longer exists. */
  static Optional<Trial> findTrial(String name) {
    return name.startsWith(Seed.PREFIX)
        ? Optional.of(new Seed(Long.parseLong(name.substring(Seed.PREFIX.length()))))
        : listScripts().stream().filter(script -> script.getName().equals(name)).findFirst();
  }

  /**
   * Returns the test methods of the simulation's root package, except those that run seeds, and
   * those that check no protocol rule and need a large heap.
   */
  static List<Trial> listScripts() {
    TestPlan plan =
        LauncherFactory.create()
            .discover(
                LauncherDiscoveryRequestBuilder.request()
                    .selectors(DiscoverySelectors.selectPackage(SeedRun.class.getPackageName()))
                    .filters(
                        ClassNameFilter.includeClassNamePatterns(
                            "dev\\.braid\\.simulation\\.(?!SeedRun|WorkerMemory)\\w+Test"))
                    .build());
    return plan.getRoots().stream()
        .flatMap(root -> plan.getDescendants(root).stream())
        .flatMap(test -> test.getSource().stream())
        .<Trial>flatMap(
            source ->
                source instanceof MethodSource method
                    ? Stream.of(new Script(method))
                    : Stream.empty())
        .sorted(Comparator.comparing(Trial::getName))
        .toList();
  }

  /** A random run. */
  record Seed(long seed) implements Trial {
    private static final String PREFIX = "seed ";

    @Override
    public String getName() {
      return PREFIX + seed;
    }

    @Override
    public Optional<AssertionError> findFailure() {
      try {
        return Optional.ofNullable(SeedRun.runUntilFirstViolation(seed).violation());
      } catch (RuntimeException crash) {
        return Optional.empty();
      }
    }
  }

  /** A test method, with all its parameter values. */
  record Script(MethodSource method) implements Trial {
    @Override
    public String getName() {
      return method.getJavaClass().getSimpleName() + "." + method.getMethodName();
    }

    @Override
    public Optional<AssertionError> findFailure() {
      SummaryGeneratingListener listener = new SummaryGeneratingListener();
      DiscoverySelector selector =
          DiscoverySelectors.selectMethod(method.getJavaClass(), method.getJavaMethod());
      LauncherFactory.create()
          .execute(LauncherDiscoveryRequestBuilder.request().selectors(selector).build(), listener);
      return listener.getSummary().getFailures().stream()
          .map(TestExecutionSummary.Failure::getException)
          .filter(AssertionError.class::isInstance)
          .map(AssertionError.class::cast)
          .findFirst();
    }
  }
}

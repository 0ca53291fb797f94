package dev.braid.core.placement;

/**
 * What a task would use on a worker of median speed. A task without a measurement costs nothing.
 */
record TaskCost(double loopCores, double totalCores, long stateBytes) {
  static final TaskCost UNKNOWN = new TaskCost(0, 0, 0);
}

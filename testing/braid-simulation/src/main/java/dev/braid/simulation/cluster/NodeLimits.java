package dev.braid.simulation.cluster;

import dev.braid.base.memory.MemoryArea;
import dev.braid.base.memory.MemoryBudget;
import dev.braid.core.control.ControlSettings;
import dev.braid.core.control.CoordinatorSettings;
import dev.braid.core.task.TaskSettings;
import dev.braid.state.store.StoreSettings;

/**
 * The settings and budgets that every node of a run starts with.
 *
 * @param heapBytes the heap that a worker divides as in production, or zero
 */
public record NodeLimits(
    ControlSettings control,
    CoordinatorSettings coordinator,
    TaskSettings task,
    StoreSettings store,
    long bufferBudgetBytes,
    long heapBytes) {
  /** The checkers read all keys in one request. */
  private static final long REQUEST_MEMORY_BYTES = 64 << 20;

  public NodeLimits(
      ControlSettings control,
      CoordinatorSettings coordinator,
      TaskSettings task,
      StoreSettings store,
      long bufferBudgetBytes) {
    this(control, coordinator, task, store, bufferBudgetBytes, 0);
  }

  /** Returns the production settings for workers with {@code heapBytes}. */
  public static NodeLimits forHeap(long heapBytes) {
    MemoryBudget memory = MemoryBudget.forHeap(heapBytes);
    return new NodeLimits(
        ControlSettings.DEFAULT,
        CoordinatorSettings.DEFAULT,
        TaskSettings.forHeap(heapBytes),
        StoreSettings.forMemoryBudget(memory.getLimitBytes(MemoryArea.STATE)),
        memory.getLimitBytes(MemoryArea.OUTPUT_BUFFERS),
        heapBytes);
  }

  /** Without a heap size, the areas that have no limit of their own are as large as the state's. */
  MemoryBudget createMemoryBudget() {
    if (heapBytes > 0) {
      return MemoryBudget.forHeap(heapBytes);
    }
    return new MemoryBudget(
        area ->
            switch (area) {
              case OUTPUT_BUFFERS -> bufferBudgetBytes;
              case REQUESTS -> REQUEST_MEMORY_BYTES;
              default -> store.memoryBudgetBytes();
            });
  }
}

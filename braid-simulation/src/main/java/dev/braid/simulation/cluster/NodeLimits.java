package dev.braid.simulation.cluster;

import dev.braid.base.memory.MemoryArea;
import dev.braid.base.memory.MemoryBudget;
import dev.braid.core.control.ControlSettings;
import dev.braid.core.coordinator.CoordinatorSettings;
import dev.braid.core.task.TaskSettings;
import dev.braid.state.store.StoreSettings;

/** The settings and budgets that every node of a run starts with. */
public record NodeLimits(
    ControlSettings control,
    CoordinatorSettings coordinator,
    TaskSettings task,
    StoreSettings store,
    long bufferBudgetBytes) {
  /** The areas that have no limit of their own are as large as the state's. */
  MemoryBudget createMemoryBudget() {
    return new MemoryBudget(
        area -> area == MemoryArea.OUTPUT_BUFFERS ? bufferBudgetBytes : store.memoryBudgetBytes());
  }
}

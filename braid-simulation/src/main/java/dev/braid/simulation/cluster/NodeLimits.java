package dev.braid.simulation.cluster;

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
    long bufferBudgetBytes) {}

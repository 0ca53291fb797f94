package dev.braid.simulation.cluster;

import dev.braid.core.host.HostAssignment;
import dev.braid.core.host.TaskReport;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.state.StoreSpecification;
import java.util.function.Consumer;

/** Sees what the tasks of all workers do. */
public interface TaskObserver {
  /** Called when {@code loop} is about to apply {@code assignment}. */
  void handleAssignment(WorkerLoop loop, HostAssignment assignment);

  void handleTaskReport(WorkerLoop loop, TaskReport report);

  /** Called when a task opens its store. The result sees each request of that store. */
  Consumer<RemoteService.Request> handleStoreOpened(WorkerLoop loop, StoreSpecification store);
}

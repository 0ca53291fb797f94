package dev.braid.simulation.fault;

import dev.braid.simulation.Simulation;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.simulation.runtime.SeededRandom;
import java.util.List;
import java.util.function.Predicate;

/** Faults of requests to the object store and to Kafka, with random details. */
final class ServiceFaults {
  private static final List<RemoteService.Effect> STORE_EFFECTS =
      List.of(RemoteService.Effect.values());

  /** A broker discards the repeated requests of an idempotent producer. */
  private static final List<RemoteService.Effect> KAFKA_EFFECTS =
      STORE_EFFECTS.stream().filter(effect -> effect != RemoteService.Effect.REPEATED).toList();

  private final Simulation simulation;
  private final FaultInjector faults;
  private final SeededRandom random;

  ServiceFaults(Simulation simulation, SeededRandom random) {
    this.simulation = simulation;
    this.faults = simulation.getFaults();
    this.random = random;
  }

  void disturbStore(String prefix, long durationNanos) {
    RemoteService.ServiceFault fault =
        drawServiceFault(STORE_EFFECTS, request -> request.target().startsWith(prefix));
    faults.disturbStore("store requests under /" + prefix + ": " + fault, fault, durationNanos);
  }

  void disturbCoordinatorStorage(long durationNanos) {
    String machine =
        random.nextBoolean()
            ? random.chooseElement(simulation.getCluster().listCoordinatorMachines())
            : "coordinator";
    RemoteService.ServiceFault fault =
        drawServiceFault(STORE_EFFECTS, request -> request.sender().getName().startsWith(machine));
    faults.disturbStore("store requests of " + machine + ": " + fault, fault, durationNanos);
  }

  void injectKafkaFault(String taskName, long durationNanos) {
    String operation =
        random.chooseElement(
            List.of("", "", "", "fetch", "listOffsets", "initialize", "commit", "scan"));
    RemoteService.ServiceFault fault =
        drawServiceFault(
            KAFKA_EFFECTS,
            request ->
                request.target().startsWith(taskName) && request.operation().startsWith(operation));
    faults.injectKafkaFault(
        taskName,
        "Kafka requests " + operation + "* of " + taskName + "*: " + fault,
        fault,
        durationNanos);
  }

  void applyLateRequests() {
    faults.recordFault("failed requests take effect", 0);
    simulation.getBucket().getService().applyLateRequests();
    simulation.getKafka().getService().applyLateRequests();
  }

  private RemoteService.ServiceFault drawServiceFault(
      List<RemoteService.Effect> effects, Predicate<RemoteService.Request> filter) {
    return new RemoteService.ServiceFault(
        filter,
        random.chooseDouble(0.1, 0.5, 1, 1),
        random.nextBoolean() ? effects : List.of(random.chooseElement(effects)));
  }
}

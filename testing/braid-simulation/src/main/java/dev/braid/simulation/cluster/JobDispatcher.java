package dev.braid.simulation.cluster;

import static java.util.Objects.requireNonNull;

import dev.braid.base.runtime.Callback;
import dev.braid.core.connector.Connectors;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.host.HostAssignment;
import dev.braid.core.host.TaskReport;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.simulation.kafka.SimulatedKafka;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.simulation.runtime.SimulatedThread;
import dev.braid.state.StoreSpecification;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Gives each job its own observer and Kafka cluster, so that those need to know only one job. */
public final class JobDispatcher implements TaskObserver {
  private record Job(TaskObserver observer, SimulatedKafka kafka) {}

  /** Stands for every name that was not added. */
  private final Job firstJob;

  private final Map<String, Job> addedJobs = new HashMap<>();
  private final Map<Integer, JobTopology> topologies = new TreeMap<>();

  JobDispatcher(TaskObserver observer, SimulatedKafka kafka) {
    firstJob = new Job(observer, kafka);
  }

  public void addJob(String name, TaskObserver observer, SimulatedKafka kafka) {
    addedJobs.put(name, new Job(observer, kafka));
  }

  @Override
  public void handleAssignment(WorkerLoop loop, HostAssignment assignment) {
    for (JobPlacement job : assignment.jobs()) {
      int jobId = job.getTopology().id();
      topologies.put(jobId, job.getTopology());
      getJob(job.getTopology())
          .observer()
          .handleAssignment(
              loop,
              new HostAssignment(
                  assignment.lease(),
                  List.of(job),
                  assignment.tasks().stream().filter(task -> task.jobId() == jobId).toList(),
                  assignment.preloads().stream()
                      .filter(preload -> preload.jobId() == jobId)
                      .toList()));
    }
  }

  @Override
  public void handleTaskReport(WorkerLoop loop, TaskReport report) {
    getJob(requireNonNull(topologies.get(report.jobId())))
        .observer()
        .handleTaskReport(loop, report);
  }

  @Override
  public Consumer<RemoteService.Request> handleStoreOpened(
      WorkerLoop loop, StoreSpecification store) {
    JobTopology owner =
        topologies.values().stream()
            .filter(job -> store.prefix().startsWith("jobs/" + job.uniqueName() + "/"))
            .findFirst()
            .orElseThrow();
    return getJob(owner).observer().handleStoreOpened(loop, store);
  }

  Connectors openConnectors(SimulatedThread thread) {
    Map<Job, Connectors> opened = new HashMap<>();
    opened.put(firstJob, firstJob.kafka().openConnectors(thread));
    return new Connectors() {
      @Override
      public InputPartition openInputPartition(JobTopology job, int partition) {
        return getConnectors(job).openInputPartition(job, partition);
      }

      @Override
      public ResultWriter openResultWriter(JobTopology job, TaskId sinkTask) {
        return getConnectors(job).openResultWriter(job, sinkTask);
      }

      @Override
      public void requestGroupOffsets(
          JobTopology job, int viewGroup, Callback<Map<Integer, Long>> callback) {
        getConnectors(job).requestGroupOffsets(job, viewGroup, callback);
      }

      private Connectors getConnectors(JobTopology topology) {
        return opened.computeIfAbsent(getJob(topology), job -> job.kafka().openConnectors(thread));
      }
    };
  }

  private Job getJob(JobTopology topology) {
    return addedJobs.getOrDefault(topology.name(), firstJob);
  }
}

package dev.braid.core.coordinator;

import dev.braid.core.health.ExternalService;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ViewGroup;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.SinkPlan;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * A job's {@code bootstrap_servers} and {@code schema_registry_url}. They may change, because a
 * topic is identified by its id, and the job stores its schemas.
 */
public final class KafkaAddresses {
  private KafkaAddresses() {}

  /**
   * Returns {@code job} with the addresses of the source and the equally named sinks of {@code
   * plan}.
   */
  public static JobTopology adoptAddresses(JobTopology job, JobPlan plan) {
    Map<String, String> serversBySink =
        plan.sinks().stream().collect(Collectors.toMap(SinkPlan::name, SinkPlan::bootstrapServers));
    List<SinkPlan> sinks =
        job.plan().sinks().stream()
            .map(
                sink ->
                    sink.withBootstrapServers(
                        serversBySink.getOrDefault(sink.name(), sink.bootstrapServers())))
            .toList();
    List<ViewGroup> groups =
        job.addedGroups().stream()
            .map(group -> group.withSource(group.source().withAddressesOf(plan.source())))
            .toList();
    return job.withStages(
        new JobPlan(job.plan().source().withAddressesOf(plan.source()), job.plan().views(), sinks)
            .withRankings(job.plan().rankings()),
        job.input().startOffsets(),
        job.results(),
        groups);
  }

  static boolean haveSameAddresses(JobTopology first, JobTopology second) {
    return ExternalService.listKafkaClusters(first.plan())
            .equals(ExternalService.listKafkaClusters(second.plan()))
        && Objects.equals(
            first.plan().source().schemaRegistryUrl(), second.plan().source().schemaRegistryUrl());
  }
}

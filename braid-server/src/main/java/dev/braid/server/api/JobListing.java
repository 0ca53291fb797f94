package dev.braid.server.api;

import dev.braid.core.coordinator.JobStatus;
import dev.braid.core.plan.RankingPlan;
import java.util.List;
import java.util.stream.Stream;

/** The reply of {@code GET /v1/jobs}. */
record JobListing(List<Entry> jobs) {
  record Entry(String name, String state, List<String> views) {
    static Entry ofStatus(JobStatus job, Delivery delivery) {
      return new Entry(
          job.topology().name(),
          delivery.formatState(job.state()),
          Stream.concat(
                  Labels.listViewNames(job.topology()).stream(),
                  job.topology().plan().rankings().stream().map(RankingPlan::name))
              .toList());
    }
  }
}

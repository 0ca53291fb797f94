package dev.braid.core.host;

import dev.braid.core.job.JobPlacement;
import dev.braid.core.lease.Lease;
import java.util.List;

/**
 * Everything that an event loop should be running. A task that is missing, or that has another
 * epoch, is stopped. A new {@code lease} object denotes a new worker session.
 *
 * @param jobs all running jobs, including those with no task on this event loop
 */
public record HostAssignment(
    Lease lease,
    List<JobPlacement> jobs,
    List<TaskAssignment> tasks,
    List<PreloadAssignment> preloads) {}

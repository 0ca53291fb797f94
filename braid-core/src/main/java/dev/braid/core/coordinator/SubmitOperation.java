package dev.braid.core.coordinator;

import dev.braid.core.coordinator.OperationException.Reason;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.placement.JobDefinition.Phase;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.plan.JobPlan;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Starts a new job, or resumes a cancelled one with the same name and plan. */
final class SubmitOperation implements Operation<JobTopology> {
  private static final int MAX_JOB_COUNT = 256;
  private static final long MAX_DEFINITION_BYTES = 24 << 20;
  private static final long MAX_FILE_BYTES = 12 << 20;

  /** Creates the topology of the new job. */
  private interface JobFactory {
    JobTopology createTopology(ClusterState state, int id, String uniqueName);
  }

  private final String name;
  private final JobFactory factory;

  /** The plan with which a stored job resumes, or null if the name must be unused. */
  private final @Nullable JobPlan resumedPlan;

  private final Phase initialPhase;
  private final String uniqueName;

  private @Nullable ResumeOperation resumption;

  /** The id in the last draft, which may have been stored. Job ids start at 1. */
  private int draftedJobId;

  SubmitOperation(JobSubmission submission, RandomGenerator random) {
    this(submission, Phase.RUNNING, random);
  }

  SubmitOperation(JobSubmission submission, Phase initialPhase, RandomGenerator random) {
    this(
        submission.name(),
        (state, id, uniqueName) ->
            new JobTopology(
                    id,
                    submission.name(),
                    uniqueName,
                    submission.plan(),
                    submission.parallelism(),
                    submission.hotKeyPolicy(),
                    submission.input(),
                    submission.results())
                .withOrigin(submission.origin())
                .withFile(submission.file()),
        submission.origin() == null && initialPhase == Phase.RUNNING ? submission.plan() : null,
        initialPhase,
        random);
  }

  SubmitOperation(DerivedSubmission submission, RandomGenerator random) {
    this(submission.name(), submission::createTopology, null, Phase.RUNNING, random);
  }

  private SubmitOperation(
      String name,
      JobFactory factory,
      @Nullable JobPlan resumedPlan,
      Phase initialPhase,
      RandomGenerator random) {
    this.initialPhase = initialPhase;
    this.name = name;
    this.factory = factory;
    this.resumedPlan = resumedPlan;
    uniqueName = name + "-" + HexFormat.of().toHexDigits(random.nextLong(), 12);
  }

  @Override
  public String getDescription() {
    return "submitting job " + name;
  }

  @Override
  public @Nullable JobTopology evaluateState(ClusterState state, StateDraft draft) {
    if (resumption != null) {
      return resumption.evaluateState(state, draft);
    }
    JobState drafted = state.findJob(draftedJobId);
    if (drafted != null && drafted.getTopology().uniqueName().equals(uniqueName)) {
      return drafted.getTopology();
    }
    if (drafted == null && draftedJobId > 0 && draftedJobId <= state.getHeader().lastJobId()) {
      throw new OperationException(
          Reason.CONFLICT, "job " + name + " may have been stored and deleted since the request");
    }

    JobState job = state.findJob(name);
    if (job == null || job.getDefinition().phase() == Phase.DELETING) {
      createJob(state, draft);
      return null;
    }
    if (resumedPlan == null) {
      throw new OperationException(Reason.CONFLICT, "job " + name + " already exists");
    }
    if (!job.isReadingInput()) {
      PlanChange.checkResumption(job.getTopology(), resumedPlan);
    }
    resumption = new ResumeOperation(KafkaAddresses.adoptAddresses(job.getTopology(), resumedPlan));
    return resumption.evaluateState(state, draft);
  }

  private void createJob(ClusterState state, StateDraft draft) {
    if (state.getJobs().size() >= MAX_JOB_COUNT) {
      throw new OperationException(
          Reason.CONFLICT,
          "the cluster has its limit of " + MAX_JOB_COUNT + " jobs; cancel one with delete_state");
    }

    JobTopology topology = factory.createTopology(state, draft.allocateJobId(), uniqueName);
    draftedJobId = topology.id();
    checkResultTopics(state, topology);
    draft.putJob(createDefinition(state, topology).withPhase(initialPhase));
  }

  /** Refuses a new or extended plan that would make the cluster state too large for its nodes. */
  static JobDefinition createDefinition(ClusterState state, JobTopology job) {
    JobDefinition definition = JobDefinition.of(job, Phase.RUNNING);
    checkFileBytes(state, job);
    long ownBytes = measurePlanBytes(definition);
    long otherBytes =
        state.getJobs().stream()
            .filter(other -> other.getId() != job.id())
            .mapToLong(other -> measurePlanBytes(other.getDefinition()))
            .sum();
    // An earlier release may have stored more, and its jobs can still change their addresses.
    JobState stored = state.findJob(job.id());
    boolean addsColumns = stored == null || countColumns(job) > countColumns(stored.getTopology());
    if (addsColumns && ownBytes + otherBytes > MAX_DEFINITION_BYTES) {
      throw new OperationException(
          Reason.CONFLICT,
          "the compiled job has %d bytes and the other jobs have %d, but the cluster's limit is %d; cancel one with delete_state"
              .formatted(ownBytes, otherBytes, MAX_DEFINITION_BYTES));
    }
    return definition;
  }

  /** Each view also has its version. */
  private static int countColumns(JobTopology job) {
    return job.plan().views().stream().mapToInt(view -> 1 + view.outputColumns().size()).sum();
  }

  private static void checkFileBytes(ClusterState state, JobTopology job) {
    long ownBytes = measureFileBytes(job);
    long otherBytes =
        state.getJobs().stream()
            .filter(other -> other.getId() != job.id())
            .mapToLong(other -> measureFileBytes(other.getTopology()))
            .sum();
    if (ownBytes + otherBytes > MAX_FILE_BYTES) {
      throw new OperationException(
          Reason.CONFLICT,
          "the job's SQL and parameters have %d bytes and those of the other jobs have %d, but the cluster's limit is %d; cancel one with delete_state"
              .formatted(ownBytes, otherBytes, MAX_FILE_BYTES));
    }
  }

  private static long measurePlanBytes(JobDefinition definition) {
    return definition.topologyJson().getBytes(StandardCharsets.UTF_8).length
        - measureFileBytes(definition.topology());
  }

  private static long measureFileBytes(JobTopology job) {
    return job.file() == null ? 0 : job.file().measureJsonBytes();
  }

  /** Two jobs would give one key two sequences of versions in the topic (P2). */
  static void checkResultTopics(ClusterState state, JobTopology job) {
    List<String> topicIds = job.results().stream().map(ResultTopic::topicId).toList();
    for (JobState other : state.getJobs()) {
      boolean hasEnded = other.getDefinition().phase() == Phase.DELETING && other.isFullyStopped();
      for (ResultTopic result : other.getTopology().results()) {
        int sink = topicIds.indexOf(result.topicId());
        if (sink >= 0
            && !job.plan().sinks().get(sink).isDropped()
            && !hasEnded
            && other.getId() != job.id()) {
          throw new OperationException(
              Reason.CONFLICT,
              "result topic %s belongs to job %s"
                  .formatted(job.plan().sinks().get(sink).topic(), other.getTopology().name()));
        }
      }
    }
  }
}

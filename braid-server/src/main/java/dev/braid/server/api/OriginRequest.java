package dev.braid.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.base.bytes.FormatException;
import dev.braid.connectors.kafka.TopicAdministrator;
import dev.braid.connectors.kafka.TopicException;
import dev.braid.core.coordinator.DerivedSubmission;
import dev.braid.core.coordinator.JobStatus;
import dev.braid.core.coordinator.JobSubmission;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.plan.SourcePlan;
import dev.braid.core.repair.ResumeOffsets;
import dev.braid.core.repair.TopicSnapshot;
import dev.braid.core.transfer.JobDescription;
import dev.braid.server.http.HttpException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a submission that starts a job from the state of the job {@code jobName}.
 *
 * @param copy null if that job is on this cluster. Otherwise the client uploads its state.
 */
record OriginRequest(
    String jobName,
    @Nullable JobDescription copy,
    boolean acceptsLoss,
    ResumeOffsets resumeOffsets) {

  /**
   * Returns null if {@code body} has neither {@code from} nor {@code from_copy}. Throws {@link
   * IllegalArgumentException}.
   */
  static @Nullable OriginRequest parseFields(JsonNode body) {
    if (body.hasNonNull("accept_loss") && !body.get("accept_loss").isBoolean()) {
      throw new IllegalArgumentException("accept_loss must be true or false");
    }
    boolean acceptsLoss = body.path("accept_loss").booleanValue();
    JobDescription copy = body.hasNonNull("from_copy") ? parseCopy(body) : null;
    if (copy == null && !body.hasNonNull("from")) {
      if (acceptsLoss || body.hasNonNull("resume_from")) {
        throw new IllegalArgumentException(
            "accept_loss and resume_from apply only together with from");
      }
      return null;
    }
    String jobName =
        copy != null ? copy.topology().name() : SubmitRequest.getText("from", body.get("from"));
    JobSubmission.checkName(jobName);
    try {
      return new OriginRequest(
          jobName,
          copy,
          acceptsLoss,
          body.hasNonNull("resume_from")
              ? ResumeOffsets.parseOffsets(
                  SubmitRequest.getText("resume_from", body.get("resume_from")))
              : ResumeOffsets.UNSTATED);
    } catch (IllegalArgumentException invalid) {
      throw new IllegalArgumentException("resume_from " + invalid.getMessage(), invalid);
    }
  }

  private static JobDescription parseCopy(JsonNode body) {
    if (body.hasNonNull("from")) {
      throw new IllegalArgumentException("from excludes from_copy");
    }
    try {
      return JobDescription.decodeDescription(
          SubmitRequest.getText("from_copy", body.get("from_copy")));
    } catch (FormatException malformed) {
      throw new IllegalArgumentException("from_copy: " + malformed.getMessage(), malformed);
    }
  }

  static void checkNameIsUnused(String name, List<JobStatus> jobs) {
    if (findJob(name, jobs).isPresent()) {
      throw HttpException.ofConflict(
          "job '%s' already exists, but a job that starts from saved or imported state needs an unused name; `braid cancel %s --delete-state` frees it"
              .formatted(name, name));
    }
  }

  /** Returns the original, if a job with {@code newName} may start from it. */
  JobTopology findOriginal(String newName, List<JobStatus> jobs) {
    if (copy != null) {
      checkNameIsUnused(newName, jobs);
      DerivedSubmission.checkOriginal(copy.topology(), /* isCancelled= */ true);
      return copy.topology();
    }
    JobStatus original =
        findJob(jobName, jobs)
            .orElseThrow(
                () ->
                    HttpException.ofBadRequest(
                        "from names job '" + jobName + "', which does not exist"));
    checkNameIsUnused(newName, jobs);
    DerivedSubmission.checkOriginal(
        original.topology(), original.state() == JobStatus.State.CANCELLED);
    return original.topology();
  }

  /**
   * Returns the {@link JobOrigin#resumeOffsets} in {@code input}, the topic of {@code source}. It
   * blocks.
   */
  List<Long> resolveOffsets(
      JobTopology original, SourcePlan source, InputTopic input, TopicAdministrator topics)
      throws TopicException {
    DerivedSubmission.checkInput(original, input, resumeOffsets.isStated());
    if (!resumeOffsets.isStated()) {
      return List.of();
    }
    JobTopology job =
        DerivedSubmission.adoptSource(original, source).withPartitionsOf(input.createLayout());
    TopicSnapshot snapshot =
        topics
            .bindToCluster(source.bootstrapServers(), input.clusterId())
            .captureTopics(source, Map.of());
    return resumeOffsets.resolveOffsets(
        job,
        snapshot.arrangeFor(job),
        topicIndex -> DerivedSubmission.isTopicReplaced(original, input, topicIndex));
  }

  /** Compares {@code offsets} with those at which the original has stopped, if it has any. */
  void checkOffsets(
      List<Long> offsets,
      SourcePlan source,
      InputTopic input,
      List<JobStatus> jobs,
      TopicAdministrator topics)
      throws TopicException {
    JobStatus original = copy == null ? findJob(jobName, jobs).orElse(null) : null;
    if (original != null && !offsets.isEmpty()) {
      topics.checkResumeOffsets(
          original.topology(),
          original.finalOffsets(),
          source,
          input,
          offsets,
          resumeOffsets.isLatest());
    }
  }

  private static Optional<JobStatus> findJob(String name, List<JobStatus> jobs) {
    return jobs.stream()
        .filter(
            job -> job.topology().name().equals(name) && job.state() != JobStatus.State.DELETING)
        .findFirst();
  }
}

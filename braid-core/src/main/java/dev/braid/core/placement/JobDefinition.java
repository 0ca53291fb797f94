package dev.braid.core.placement;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import dev.braid.base.bytes.FormatException;
import dev.braid.core.job.InputLoss;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.RuleSwitches;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A job without its placement.
 *
 * @param topologyJson the stored form of {@code topology}, which is kept so that it is encoded once
 * @param claims the claims by sink index. Sinks beyond its end have {@link TopicClaim#INITIAL}.
 * @param inputLosses the losses that no repair has accepted, at most one for each task
 * @param resumeCount how often the job has run again after a cancellation
 * @param stop null unless the cluster is stopping or has stopped while the job was running
 * @param finalOffsets by source index, the first Kafka offset that the state of a cancelled job
 *     does not cover. It is empty unless all tasks have a final checkpoint.
 */
public record JobDefinition(
    JobTopology topology,
    String topologyJson,
    Phase phase,
    List<TopicClaim> claims,
    List<InputLoss> inputLosses,
    List<TopicRetention> retentions,
    int resumeCount,
    @Nullable StopRecord stop,
    List<Long> finalOffsets) {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final ObjectReader READER = MAPPER.readerFor(JobTopology.class);
  private static final ObjectWriter WRITER = MAPPER.writerFor(JobTopology.class);

  /** What the operator has asked for. The order is part of the stored format. */
  public enum Phase {
    RUNNING,
    /** The tasks stop at once, so a resumption needs the input since their last checkpoints. */
    CANCELLED,
    DELETING,
    /** The job reads no new input. Its tasks run, and recover, until they have checkpointed. */
    CHECKPOINTING,
    /** The tasks stop, and their checkpoints cover all that the job has published. */
    CANCELLED_AFTER_CHECKPOINT,
    /** The result topics hold all of that too. */
    CANCELLED_AFTER_DELIVERY
  }

  /**
   * Initializes the JSON codec. That takes a large part of a lease period in a new JVM, so nodes
   * call this before they hold or grant a lease.
   */
  public static void initializeCodec() {
    // Calling any static method runs the class's initializer.
  }

  public static JobDefinition of(JobTopology topology, Phase phase) {
    try {
      return new JobDefinition(
          topology,
          WRITER.writeValueAsString(topology),
          phase,
          List.of(),
          List.of(),
          List.of(),
          0,
          null,
          List.of());
    } catch (JsonProcessingException failure) {
      throw new IllegalArgumentException("cannot encode job " + topology.name(), failure);
    }
  }

  static JobDefinition parse(
      String topologyJson,
      Phase phase,
      List<TopicClaim> claims,
      List<InputLoss> inputLosses,
      List<TopicRetention> retentions,
      int resumeCount,
      @Nullable StopRecord stop) {
    try {
      return new JobDefinition(
          RuleSwitches.addCompactDateSwitches(READER.readValue(topologyJson)),
          topologyJson,
          phase,
          claims,
          inputLosses,
          retentions,
          resumeCount,
          stop,
          List.of());
    } catch (JsonProcessingException failure) {
      throw new FormatException("malformed job topology: " + failure.getOriginalMessage());
    }
  }

  public JobDefinition withPhase(Phase newPhase) {
    return new JobDefinition(
        topology,
        topologyJson,
        newPhase,
        claims,
        inputLosses,
        retentions,
        resumeCount,
        stop,
        finalOffsets);
  }

  /** Returns this definition with the topology object of {@code earlier}, if the two are equal. */
  JobDefinition shareTopology(JobDefinition earlier) {
    return topologyJson.equals(earlier.topologyJson)
        ? new JobDefinition(
            earlier.topology,
            earlier.topologyJson,
            phase,
            claims,
            inputLosses,
            retentions,
            resumeCount,
            stop,
            finalOffsets)
        : this;
  }

  public TopicClaim getClaim(int sinkIndex) {
    return sinkIndex < claims.size() ? claims.get(sinkIndex) : TopicClaim.INITIAL;
  }

  JobDefinition withClaims(List<TopicClaim> newClaims) {
    return new JobDefinition(
        topology,
        topologyJson,
        phase,
        newClaims,
        inputLosses,
        retentions,
        resumeCount,
        stop,
        finalOffsets);
  }

  /** Returns this edit of {@code stored}, with its count and a resumption if the edit is one. */
  JobDefinition countResumptions(JobDefinition stored) {
    boolean isResumed = phase == Phase.RUNNING && stored.phase != Phase.RUNNING;
    return new JobDefinition(
        topology,
        topologyJson,
        phase,
        claims,
        inputLosses,
        retentions,
        stored.resumeCount + (isResumed ? 1 : 0),
        stop,
        finalOffsets);
  }

  JobDefinition withInputLosses(List<InputLoss> newLosses) {
    return new JobDefinition(
        topology,
        topologyJson,
        phase,
        claims,
        newLosses,
        retentions,
        resumeCount,
        stop,
        finalOffsets);
  }

  public TopicRetention getRetention(String topicId) {
    return retentions.stream()
        .filter(retention -> retention.topicId().equals(topicId))
        .findAny()
        .orElse(new TopicRetention(topicId, 0, 0, 0, List.of()));
  }

  JobDefinition withRetentions(List<TopicRetention> newRetentions) {
    return new JobDefinition(
        topology,
        topologyJson,
        phase,
        claims,
        inputLosses,
        newRetentions,
        resumeCount,
        stop,
        finalOffsets);
  }

  JobDefinition withStop(@Nullable StopRecord newStop) {
    return new JobDefinition(
        topology,
        topologyJson,
        phase,
        claims,
        inputLosses,
        retentions,
        resumeCount,
        newStop,
        finalOffsets);
  }

  public JobDefinition withFinalOffsets(List<Long> newOffsets) {
    return new JobDefinition(
        topology,
        topologyJson,
        phase,
        claims,
        inputLosses,
        retentions,
        resumeCount,
        stop,
        newOffsets);
  }

  /**
   * Returns this edit of {@code stored}, with the final offsets of that unless its phase changes.
   */
  JobDefinition inheritFinalOffsets(JobDefinition stored) {
    return phase == stored.phase
        ? withFinalOffsets(stored.finalOffsets)
        : isRunning() || phase == Phase.DELETING ? withFinalOffsets(List.of()) : this;
  }

  boolean isRunning() {
    return phase == Phase.RUNNING || phase == Phase.CHECKPOINTING;
  }
}

package dev.braid.core.transfer;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.base.bytes.FormatException;
import dev.braid.core.job.JobOrigin;
import dev.braid.core.job.JobTopology;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StateCodec;
import java.util.List;
import java.util.Objects;

/**
 * What a client needs to read or to build the checkpoints of a job.
 *
 * @param findings the losses of input that the job's tasks have found
 */
public record JobDescription(
    int formatVersion, JobTopology topology, List<JobOrigin.Finding> findings) {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  public static JobDescription describeJob(JobState job) {
    return new JobDescription(
        StateCodec.FORMAT_VERSION,
        job.getTopology(),
        job.listInputLosses().stream().map(JobOrigin.Finding::of).toList());
  }

  /** Throws {@link FormatException} if {@code json} is malformed or from a later release. */
  public static JobDescription decodeDescription(String json) {
    try {
      int formatVersion = MAPPER.readTree(json).path("formatVersion").asInt();
      if (formatVersion < 1 || formatVersion > StateCodec.FORMAT_VERSION) {
        throw new FormatException(
            "the job's description has format version %d, but this release reads up to %d"
                .formatted(formatVersion, StateCodec.FORMAT_VERSION));
      }
      return MAPPER.readValue(json, JobDescription.class);
    } catch (JsonProcessingException malformed) {
      throw new FormatException("malformed job description: " + malformed.getOriginalMessage());
    }
  }

  public JobDescription {
    Objects.requireNonNull(topology, "topology");
    findings = List.copyOf(findings);
  }

  public String encodeDescription() {
    try {
      return MAPPER.writeValueAsString(this);
    } catch (JsonProcessingException failure) {
      throw new IllegalStateException("cannot encode job " + topology.name(), failure);
    }
  }
}

package dev.braid.server.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.braid.core.job.JobTopology;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The first offset of an input partition that the state of a cancelled job does not cover. */
record FinalOffsetReport(
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String topic, int partition, long offset) {
  static List<FinalOffsetReport> describeOffsets(JobTopology job, List<Long> offsetsBySource) {
    return IntStream.range(0, offsetsBySource.size())
        .mapToObj(
            source ->
                new FinalOffsetReport(
                    job.findTopicLabel(source),
                    job.locateSource(source).partition(),
                    offsetsBySource.get(source)))
        .toList();
  }
}

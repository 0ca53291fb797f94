package dev.braid.server.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.braid.connectors.kafka.TopicAdministrator;
import dev.braid.core.job.JobTopology;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.record.SampleCheck;
import java.util.List;

/** The reply to a submission or an update: the job, and what a sample of its input has shown. */
record SubmitReply(@JsonUnwrapped JobReport job, List<String> warnings) {
  /** Checks the views that entered {@code job} last. It blocks while it reads from Kafka. */
  static List<String> checkInputSample(JobTopology job, TopicAdministrator topics) {
    JobPlan plan = job.selectGroup(job.countGroups() - 1).plan();
    SampleCheck check = new SampleCheck(plan);
    topics.sampleInputTopic(plan.source(), job.input(), check::addRecord);
    return check.listWarnings();
  }
}

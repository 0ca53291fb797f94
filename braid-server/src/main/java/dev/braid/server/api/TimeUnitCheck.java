package dev.braid.server.api;

import dev.braid.connectors.kafka.TopicAdministrator;
import dev.braid.core.job.InputTopic;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.SourcePlan;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.record.SampleCheck;
import dev.braid.server.http.HttpException;
import dev.braid.server.runtime.SystemClock;
import java.util.List;
import java.util.Optional;

/** Refuses new views that would misread the epoch numbers of the input topic. */
final class TimeUnitCheck {
  private TimeUnitCheck() {}

  /** Blocks while it reads a sample from Kafka. */
  static void checkNewViews(
      SourcePlan source, List<ViewPlan> views, InputTopic input, TopicAdministrator topics) {
    JobPlan plan = new JobPlan(source, views, List.of());
    if (!SampleCheck.detectsTimeUnits(plan)) {
      return;
    }
    SampleCheck check = new SampleCheck(plan);
    List<String> unusedWarnings = InputSample.readSample(source, input, topics, check);
    Optional<String> refusal = check.findRefusal(SystemClock.INSTANCE.getWallMillis());
    if (refusal.isPresent()) {
      throw HttpException.ofBadRequest(
          "in the newest records of %s, %s".formatted(source.describeTopics(), refusal.get()));
    }
  }
}

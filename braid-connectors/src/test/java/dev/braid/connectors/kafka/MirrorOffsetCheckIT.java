package dev.braid.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.JobTopology;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The job has counted events 0 to 5 of 10. */
class MirrorOffsetCheckIT extends SingleBrokerTestBase {
  private static final long FINAL_OFFSET = 6;

  private final long startMillis = System.currentTimeMillis();
  private JobTopology original;
  private JobTopology mirror;

  @BeforeEach
  void createTopics() throws Exception {
    original = fixture.createInputJob(fixture.createTopic(1));
    mirror = fixture.createInputJob(fixture.createTopic(1));
    sendEvents(original, 0, 10, startMillis);
  }

  @Test
  void onlyTheOffsetAfterTheLastCountedRecordIsAccepted() throws Exception {
    sendEvents(mirror, 2, 10, startMillis);

    assertThat(findRefusal(4, false)).isNull();
    assertThat(findRefusal(0, false)).contains("partition 0 needs offset 4, not 0");
    assertThat(findRefusal(3, false)).contains("needs offset 4, not 3");
    assertThat(findRefusal(FINAL_OFFSET, false)).contains("needs offset 4, not 6");
    assertThat(findRefusal(8, /* permitsSkip= */ true)).isNull();
  }

  @Test
  void mirrorThatLacksCountedRecordsIsRefused() throws Exception {
    sendEvents(mirror, 0, 4, startMillis);

    assertThat(findRefusal(0, false)).contains("wait for the mirror");
    assertThat(findRefusal(4, false)).contains("wait for the mirror");
    assertThat(findRefusal(4, /* permitsSkip= */ true)).contains("wait for the mirror");
  }

  @Test
  void mirrorThatBeginsWithUncountedRecordsIsAccepted() throws Exception {
    sendEvents(mirror, 6, 10, startMillis);

    assertThat(findRefusal(0, false)).isNull();
    assertThat(findRefusal(2, false)).contains("has uncounted records before offset 2");
  }

  @Test
  void mirrorWithMorePartitionsIsAccepted() throws Exception {
    mirror = fixture.createInputJob(fixture.createTopic(2));
    sendEvents(mirror, 0, 2, startMillis);

    assertThat(findRefusal(2, /* permitsSkip= */ true)).isNull();
  }

  @Test
  void mirrorThatHasSomeRecordsInOtherPartitionsIsAccepted() throws Exception {
    sendEvents(mirror, 0, 2, startMillis);
    sendEvents(mirror, 4, 5, startMillis);

    assertThat(findRefusal(3, false)).isNull();
  }

  @Test
  void recordWithSeveralCopiesNamesNoOffset() throws Exception {
    sendEvents(mirror, 0, 6, startMillis);
    sendEvents(mirror, 5, 10, startMillis);

    assertThat(findRefusal(3, false)).doesNotContain("needs offset");
    assertThat(findRefusal(6, false)).isNull();
    assertThat(findRefusal(7, false)).isNull();
  }

  @Test
  void equalValuesOfOtherTimesAreNoCopies() throws Exception {
    sendEvents(mirror, 0, 10, startMillis + 100);

    assertThat(findRefusal(0, false)).isNull();
    assertThat(findRefusal(3, false)).isNull();
  }

  private @Nullable String findRefusal(long resumeOffset, boolean permitsSkip) {
    try {
      fixture.administrator.checkResumeOffsets(
          original,
          List.of(FINAL_OFFSET),
          mirror.plan().source(),
          mirror.input(),
          List.of(resumeOffset),
          permitsSkip);
      return null;
    } catch (TopicException refusal) {
      return refusal.getMessage();
    }
  }

  /** Every four events share a timestamp. */
  private static void sendEvents(JobTopology job, int fromIndex, int toIndex, long firstMillis)
      throws Exception {
    String topic = job.plan().source().topic();
    try (KafkaProducer<String, String> producer = fixture.createProducer(Map.of())) {
      for (int index = fromIndex; index < toIndex; index++) {
        producer
            .send(new ProducerRecord<>(topic, 0, firstMillis + index / 4, "key", "event-" + index))
            .get();
      }
    }
  }
}

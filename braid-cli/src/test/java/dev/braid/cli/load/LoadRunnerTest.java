package dev.braid.cli.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LoadRunnerTest {
  private final Queue<Long> writtenIds = new ConcurrentLinkedQueue<>();
  private final CountDownLatch rangesWritten = new CountDownLatch(5);

  @Test
  void severalThreadsWriteEachEventOnceUpToTheLimit() throws Exception {
    LoadRunner runner = startLoad(LoadRunner.UNLIMITED_RATE, 10_001);

    assertThat(runner.awaitCompletion()).isEqualTo(10_001);
    assertPrefixWasWritten(10_001);
  }

  @Test
  void aStoppedLoadHasWrittenExactlyAPrefix() throws Exception {
    LoadRunner runner = startLoad(20_000, Long.MAX_VALUE);
    rangesWritten.await();

    runner.requestStop();

    assertPrefixWasWritten(runner.awaitCompletion());
  }

  @Test
  void aFixedRateWritesNoEventBeforeItIsDue() throws Exception {
    long startNanos = System.nanoTime();

    startLoad(1_000, 101).awaitCompletion();

    assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(100_000_000);
  }

  @Test
  void aFailedWriterEndsTheWholeLoadWithItsCause() {
    EventWriter failingWriter =
        new RecordingWriter() {
          @Override
          public void writeEvents(long firstIndex, List<Event> events) throws IOException {
            throw new IOException("The disk is full");
          }
        };
    LoadRunner runner =
        LoadRunner.startLoad(
            LoadRunnerTest::createEvent,
            1_000,
            Long.MAX_VALUE,
            List.of(new RecordingWriter(), failingWriter));

    assertThatThrownBy(runner::awaitCompletion).hasMessage("The load failed: The disk is full");
  }

  private LoadRunner startLoad(int eventsPerSecond, long eventLimit) {
    return LoadRunner.startLoad(
        LoadRunnerTest::createEvent,
        eventsPerSecond,
        eventLimit,
        List.of(new RecordingWriter(), new RecordingWriter(), new RecordingWriter()));
  }

  private void assertPrefixWasWritten(long eventCount) {
    assertThat(writtenIds.stream().sorted().toList())
        .isNotEmpty()
        .isEqualTo(LongStream.range(0, eventCount).boxed().toList());
  }

  private static Event createEvent(long index) {
    return new Event(index, 0, EventType.CLICK, 0, 0, 0, 0);
  }

  private class RecordingWriter implements EventWriter {
    @Override
    public void writeEvents(long firstIndex, List<Event> events) throws IOException {
      events.forEach(event -> writtenIds.add(event.id()));
      rangesWritten.countDown();
    }

    @Override
    public void close() {}
  }
}

package dev.braid.core.schema;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.base.runtime.BackgroundExecutor;
import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Clock;
import dev.braid.core.avro.WriterSchema;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaIdChecksTest implements Clock, BackgroundExecutor {
  private static final WriterSchema.Parsed STORED = WriterSchema.parseSchema("\"long\"");

  private record Timer(long nanos, Runnable action) {}

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::nanos));
  private final AtomicInteger wakeCount = new AtomicInteger();
  private final Runnable reader = wakeCount::incrementAndGet;
  private StoredSchema registered = StoredSchema.ofSchema("\"long\"");
  private long latencyNanos = MILLISECONDS.toNanos(5);
  private long nowNanos;
  private final SchemaIdChecks checks =
      new SchemaIdChecks(
          new SchemaEnvironment(
              /* store= */ null,
              (topic, id, callback) ->
                  scheduleAction(latencyNanos, () -> callback.handleSuccess(registered)),
              /* cache= */ null,
              this,
              this,
              this::scheduleAction),
          new RegistryTopic("http://registry.invalid", "events"));

  /** One record is due each 10 ms, and the ids alternate. */
  @ParameterizedTest
  @CsvSource({"12, 1200", "100, 150", "5000, 150"})
  void slowRegistryDelaysRecordsForATenthOfTheTime(int idCount, int latencyMillis) {
    latencyNanos = MILLISECONDS.toNanos(latencyMillis);
    int recordCount = 0;

    for (int step = 0; step < 10_000; step++) {
      recordCount += checks.pollCheck(recordCount % idCount, STORED, reader) ? 1 : 0;
      advanceTime(MILLISECONDS.toNanos(10));
    }

    assertThat(recordCount).isGreaterThan(8000);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 2500})
  void reuseIsReportedAfterTheLastRecord(int latencyMillis) {
    latencyNanos = MILLISECONDS.toNanos(latencyMillis);
    passRecordAfterChange(StoredSchema.ofSchema("\"int\""));

    assertThatThrownBy(() -> checks.checkPassedRecords(reader)).hasMessageContaining("offset 17");
    assertThat(wakeCount).as("after the first wait, and for the failure").hasValue(2);
  }

  @Test
  void schemaOfAnotherFormatIsNoConflict() {
    passRecordAfterChange(StoredSchema.ofRejection("has type JSON"));

    checks.checkPassedRecords(reader);
    assertThat(checks.findConflict(1)).isNull();
  }

  @Test
  void recordThatDoesNotFitTheOtherSchemaIsNoFailure() {
    passRecordAfterChange(StoredSchema.ofSchema("\"double\""));

    checks.checkPassedRecords(reader);
    assertThat(checks.findConflict(1)).isNotNull();
  }

  @Override
  public long getNanos() {
    return nowNanos;
  }

  @Override
  public long getWallMillis() {
    return 0;
  }

  @Override
  public <T> void submit(Callable<T> work, Callback<T> callback) {
    BackgroundExecutor.runWork(work, callback).run();
  }

  private void passRecordAfterChange(StoredSchema changed) {
    assertThat(checks.pollCheck(1, STORED, reader)).isFalse();
    advanceTime(SECONDS.toNanos(3));
    registered = changed;
    assertThat(checks.pollCheck(1, STORED, reader)).isTrue();
    checks.recordValue(1, reader, 17, new byte[] {2}, 0, 1);
    advanceTime(SECONDS.toNanos(20));
  }

  private void scheduleAction(long delayNanos, Runnable action) {
    timers.add(new Timer(nowNanos + delayNanos, action));
  }

  private void advanceTime(long durationNanos) {
    long endNanos = nowNanos + durationNanos;
    while (!timers.isEmpty() && timers.element().nanos() <= endNanos) {
      Timer timer = timers.remove();
      nowNanos = timer.nanos();
      timer.action().run();
    }
    nowNanos = endNanos;
  }
}

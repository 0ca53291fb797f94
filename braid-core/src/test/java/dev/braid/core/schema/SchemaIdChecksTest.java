package dev.braid.core.schema;

import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.base.runtime.BackgroundExecutor;
import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Clock;
import dev.braid.core.avro.WriterSchema;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.connector.RecordReader;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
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
  private StoredSchema registered = StoredSchema.ofSchema("\"long\"");
  private long latencyNanos = MILLISECONDS.toNanos(5);
  private boolean isAvailable = true;
  private int errorStatus;
  private int requestCount;
  private long nowNanos;
  private final SchemaCache cache = new SchemaCache(1L << 30);
  private final SchemaResolver resolver =
      new SchemaResolver(
          new SchemaEnvironment(
              /* store= */ null, this::requestSchema, cache, this, this, this::scheduleAction),
          "job",
          "job",
          new RegistryTopic("http://registry.invalid", "events"));
  private final Input input = new Input();
  private final RecordReader reader =
      new ResolvingReader(input, resolver, resolver.getIdChecks(), wakeCount::incrementAndGet);
  private long passedOffset;

  /** One record is due each 10 ms, and the ids alternate. */
  @ParameterizedTest
  @CsvSource({"1, 5, 60", "12, 1200, 400", "20, 5, 500", "100, 150, 3000"})
  void readerKeepsUpWithItsInput(int idCount, int latencyMillis, int maxLagCount) {
    latencyNanos = MILLISECONDS.toNanos(latencyMillis);
    input.idCount = idCount;

    readLiveInput();

    assertThat(input.endOffset - passedOffset).isLessThan(maxLagCount);
    assertThat(requestCount).isLessThanOrEqualTo(Math.min(idCount * (4 * 100 + 1), 20 + 8 * 100));
  }

  @Test
  void readerWithManyIdsIsAtMostASecondBehind() {
    latencyNanos = MILLISECONDS.toNanos(150);
    input.idCount = 100;

    readLiveInput();

    expectFailure(
        "Avro records with many schema ids in use are late",
        "to be less than",
        () -> assertThat(input.endOffset - passedOffset).isLessThan(100));
  }

  private void readLiveInput() {
    for (int step = 0; step < 10_000; step++) {
      input.endOffset++;
      readFor(MILLISECONDS.toNanos(10));
    }
  }

  @Test
  void backlogWithManyIdsNeedsOneCheckForEach() {
    input.idCount = 5000;
    input.endOffset = 20_000;

    readFor(SECONDS.toNanos(100));
    assertThat(requestCount).isLessThanOrEqualTo(20 + 8 * 100);
    readFor(SECONDS.toNanos(525));

    assertThat(passedOffset).isEqualTo(20_000);
    assertThat(requestCount).isEqualTo(5000);
  }

  @ParameterizedTest
  @ValueSource(ints = {401, 403, 429})
  void denialWithholdsRecordsAndBacksOff(int status) {
    input.endOffset = 1;
    readFor(SECONDS.toNanos(3));
    errorStatus = status;
    registered = StoredSchema.ofSchema("\"int\"");
    input.endOffset = 2;

    readFor(SECONDS.toNanos(60));

    assertThat(requestCount).isLessThan(25);
    assertThat(reader.findStall().message()).contains("offset 1 ", "status " + status);
    assertThat(reader.findStall().durationNanos()).isEqualTo(SECONDS.toNanos(60));
    errorStatus = 0;
    assertThatThrownBy(() -> readFor(SECONDS.toNanos(5))).hasMessageContaining("offset 1 ");
    assertThat(passedOffset).isEqualTo(1);
  }

  @Test
  void readerCatchesUpAfterADenial() {
    errorStatus = 429;
    input.idCount = 20;
    input.endOffset = 100;
    readFor(SECONDS.toNanos(60));
    errorStatus = 0;

    readFor(SECONDS.toNanos(40));

    assertThat(passedOffset).isEqualTo(100);
    assertThat(reader.findStall()).isNull();
  }

  @Test
  void closedReaderEndsTheRetries() {
    errorStatus = 403;
    input.endOffset = 1;
    readFor(SECONDS.toNanos(10));

    reader.close();
    advanceTime(SECONDS.toNanos(30));

    assertThat(timers).isEmpty();
  }

  @Test
  void denialKeepsTheRecordOfAnOutageForTheNextAnswer() {
    isAvailable = false;
    readRecordAfterChange(StoredSchema.ofSchema("\"int\""));
    errorStatus = 403;
    advanceTime(SECONDS.toNanos(20));
    errorStatus = 0;
    isAvailable = true;

    advanceTime(SECONDS.toNanos(6));

    assertThatThrownBy(reader::pollBatch).hasMessageContaining("offset 1 ");
  }

  @Test
  void unknownIdIsNoConflict() {
    errorStatus = 404;
    input.endOffset = 1;

    readFor(MILLISECONDS.toNanos(20));

    assertThat(passedOffset).isEqualTo(1);
  }

  @Test
  void oneCheckCoversABacklog() {
    input.endOffset = 1000;

    readFor(MILLISECONDS.toNanos(20));

    assertThat(passedOffset).isEqualTo(1000);
    assertThat(requestCount).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 2500})
  void reuseStopsTheReaderBeforeItsRecord(int latencyMillis) {
    latencyNanos = MILLISECONDS.toNanos(latencyMillis);

    assertThatThrownBy(() -> readRecordAfterChange(StoredSchema.ofSchema("\"int\"")))
        .hasMessageContaining("offset 1 ");
    assertThat(passedOffset).isEqualTo(1);
  }

  @Test
  void checkThatPrecedesARecordDoesNotCoverIt() {
    latencyNanos = MILLISECONDS.toNanos(100);
    input.endOffset = 1;
    readFor(MILLISECONDS.toNanos(50));
    registered = StoredSchema.ofSchema("\"int\"");
    input.endOffset = 2;

    assertThatThrownBy(() -> readFor(SECONDS.toNanos(1))).hasMessageContaining("offset 1 ");
    assertThat(passedOffset).isEqualTo(1);
  }

  @Test
  void silentRegistryDelaysRecordsOnce() {
    latencyNanos = SECONDS.toNanos(5);
    isAvailable = false;
    input.endOffset = 1;
    readFor(MILLISECONDS.toNanos(2100));

    for (int step = 0; step < 100; step++) {
      input.endOffset++;
      readFor(MILLISECONDS.toNanos(200));
      assertThat(passedOffset).isEqualTo(input.endOffset);
    }
  }

  @Test
  void reuseDuringAnOutageIsReportedAfterIt() {
    isAvailable = false;
    readRecordAfterChange(StoredSchema.ofSchema("\"int\""));
    isAvailable = true;
    wakeCount.set(0);

    advanceTime(SECONDS.toNanos(6));

    assertThat(wakeCount).hasValue(1);
    assertThatThrownBy(reader::pollBatch).hasMessageContaining("offset 1 ");
  }

  @Test
  void schemaOfAnotherFormatIsNoConflict() {
    readRecordAfterChange(StoredSchema.ofRejection("has type JSON"));

    assertThat(passedOffset).isEqualTo(2);
    assertThat(resolver.getIdChecks().findConflict(0)).isNull();
  }

  @Test
  void recordThatDoesNotFitTheOtherSchemaIsNoFailure() {
    readRecordAfterChange(StoredSchema.ofSchema("\"double\""));

    assertThat(passedOffset).isEqualTo(2);
    assertThat(resolver.getIdChecks().findConflict(0)).isNotNull();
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

  private void readRecordAfterChange(StoredSchema changed) {
    input.endOffset = 1;
    readFor(SECONDS.toNanos(3));
    registered = changed;
    input.endOffset = 2;
    readFor(SECONDS.toNanos(20));
  }

  private void readFor(long durationNanos) {
    for (long endNanos = nowNanos + durationNanos; nowNanos < endNanos; ) {
      for (RecordBatch batch = reader.pollBatch(); batch != null; batch = reader.pollBatch()) {
        passedOffset = batch.toOffset();
      }
      advanceTime(MILLISECONDS.toNanos(5));
    }
  }

  private void requestSchema(RegistryTopic topic, int id, Callback<StoredSchema> callback) {
    requestCount++;
    if (errorStatus != 0) {
      SchemaException failure = new SchemaException("status " + errorStatus, errorStatus);
      scheduleAction(latencyNanos, () -> callback.handleFailure(failure));
      return;
    }
    StoredSchema answer = registered;
    scheduleAction(
        latencyNanos,
        isAvailable
            ? () -> callback.handleSuccess(answer)
            : () -> callback.handleFailure(new SchemaException("the registry is down")));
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

  /** Returns one record in each batch. */
  private final class Input implements RecordReader {
    int idCount = 1;
    long endOffset;
    private long nextOffset;

    @Override
    public @Nullable RecordBatch pollBatch() {
      if (nextOffset == endOffset) {
        return null;
      }
      long offset = nextOffset++;
      int id = (int) (offset % idCount);
      if (offset < idCount) {
        cache.addSchema("job", id, STORED);
      }
      byte[] value = ByteBuffer.allocate(6).put((byte) 0).putInt(id).put((byte) 2).array();
      return new RecordBatch(
          offset,
          nextOffset,
          0,
          1,
          new long[] {offset},
          new long[1],
          new byte[][] {value},
          new int[1],
          new int[] {value.length});
    }

    @Override
    public long getKnownEndOffset() {
      return endOffset;
    }

    @Override
    public void close() {}
  }
}

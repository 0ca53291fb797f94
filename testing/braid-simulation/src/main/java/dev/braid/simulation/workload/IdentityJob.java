package dev.braid.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.read.ReadResult;
import dev.braid.core.record.RowFormatter;
import dev.braid.simulation.kafka.SimulatedRegistry;
import dev.braid.simulation.runtime.Violation;
import dev.braid.sql.JobCompiler;
import dev.braid.sql.JobFileException;
import dev.braid.sql.StoredView;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A job whose rows tell exactly which events they cover. The event with index {@code i} among those
 * of its key adds {@code 4^(i % 31)} to sum number {@code i / 31}, so each base-4 digit of a row
 * counts one event, and a lost event cannot cancel out a doubled one.
 */
public final class IdentityJob {
  static final int EVENTS_PER_SUM = 31;

  private static final JsonFactory JSON = new JsonFactory();
  private static final Map<String, JobPlan> PLANS_BY_TEXT = new ConcurrentHashMap<>();

  private final int sumCount;
  private final boolean hasDerivedOutputs;
  private final @Nullable WindowShape window;
  private final int viewCount;
  private final int sinkCount;
  private JobPlan plan;
  private boolean canErase;

  /** Null while the job reads JSON. */
  private @Nullable SimulatedRegistry registry;

  /**
   * Creates a job of {@code viewCount} views, and {@code sinkCount} sinks that take the views in
   * turn.
   *
   * @param hasDerivedOutputs whether each view also has the {@link DerivedOutputs}
   * @param window null if the views have no windows
   */
  public IdentityJob(
      int viewCount,
      int sinkCount,
      int sumCount,
      boolean hasDerivedOutputs,
      @Nullable WindowShape window) {
    this.window = window;
    this.hasDerivedOutputs = hasDerivedOutputs;
    this.sumCount = sumCount;
    this.viewCount = viewCount;
    this.sinkCount = sinkCount;
    this.plan = PLANS_BY_TEXT.computeIfAbsent(formatJobText(0), IdentityJob::compileJob);
  }

  /** Gives each view a {@code delete_when}. The job must have no windows. */
  public void permitErasures() {
    canErase = true;
    plan = PLANS_BY_TEXT.computeIfAbsent(formatJobText(0), IdentityJob::compileJob);
  }

  public JobPlan getPlan() {
    return plan;
  }

  /** Returns the plan with {@link AppendedOutputs}, as an update of {@code stored} compiles it. */
  public JobPlan compileAppendedPlan(JobPlan stored, int generationCount) {
    try {
      return JobCompiler.compileJob(
          formatJobText(generationCount),
          Map.of(),
          IndexList.LIBRARY,
          StoredView.listViews(stored.views(), stored.source()));
    } catch (JobFileException failure) {
      throw new IllegalStateException("cannot compile the appended aggregates", failure);
    }
  }

  /** Makes the plan read Avro, and {@code newRegistry} serialize the records. */
  public void useAvro(SimulatedRegistry newRegistry) {
    registry = newRegistry;
    plan =
        new JobPlan(
            plan.source().withSchemaRegistryUrl(SimulatedRegistry.URL), plan.views(), plan.sinks());
  }

  @Nullable WindowShape getWindow() {
    return window;
  }

  int getMaxEventsPerKey() {
    return sumCount * EVENTS_PER_SUM;
  }

  /** Returns the next event, or an erasure, of {@code keys}, which has one key for each view. */
  byte[] formatRecord(List<KeyHistory> keys, long timeMillis, boolean erasesKeys) {
    StringBuilder json = new StringBuilder();
    for (KeyHistory key : keys) {
      int index = key.getEvents().size();
      json.append(json.isEmpty() ? "{" : ",");
      json.append("\"key").append(key.getView()).append("\":\"").append(key.getName());
      json.append("\",\"view").append(key.getView()).append("_id").append(index / EVENTS_PER_SUM);
      json.append("\":").append(1L << (2 * (index % EVENTS_PER_SUM)));
      if (hasDerivedOutputs) {
        json.append(",\"index").append(key.getView()).append("\":").append(index);
      }
    }
    if (window != null) {
      json.append(",\"ts\":").append(timeMillis);
    }
    if (erasesKeys) {
      json.append(",\"erases\":true");
    }
    byte[] record = json.append('}').toString().getBytes(UTF_8);
    return registry == null ? record : registry.serializeRecord(record);
  }

  /** Decodes a row that was read from its owner. */
  public DecodedRow decodeResult(KeyHistory key, ReadResult result) {
    int view = key.getView();
    long[] words = result.row();
    if (hasDerivedOutputs) {
      byte[] keyBytes = key.encodeKey();
      ByteWriter json = new ByteWriter();
      json.writeByte('{');
      new RowFormatter(plan.views().get(view))
          .writeFields(keyBytes, 0, keyBytes.length, words, result.blobs(), json);
      json.writeByte('}');
      return decodeJson(json.toByteArray());
    }
    int firstSum = plan.views().get(view).layout().countWords();
    long[] sums = new long[sumCount];
    for (int sum = 0; sum < sumCount; sum++) {
      boolean hasOverflowed = words[firstSum + 2 * sum + 1] != 0;
      sums[sum] = hasOverflowed ? -1 : words[firstSum + 2 * sum];
    }
    return DecodedRow.ofSums(words[RowLayout.VERSION], sums);
  }

  /** Decodes the value of a result record. */
  public DecodedRow decodeJson(byte[] value) {
    long version = 0;
    Map<String, String> derivedOutputs = new TreeMap<>();
    long[] sums = new long[sumCount];
    try (JsonParser parser = JSON.createParser(value)) {
      parser.nextToken();
      for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
        parser.nextToken();
        if (field.equals("version")) {
          version = parser.getLongValue();
        } else if (field.startsWith("ids")) {
          sums[Integer.parseInt(field, 3, field.length(), 10)] = parser.getLongValue();
        } else if (!field.startsWith("key") && !field.startsWith(AppendedOutputs.PREFIX)) {
          derivedOutputs.put(field, parser.getText());
        }
      }
    } catch (IOException failure) {
      throw new Violation(
          IdentityJob.class, "cannot parse " + new String(value, UTF_8) + ": " + failure);
    }
    DecodedRow row = DecodedRow.ofSums(version, sums);
    // The checkers report a row whose sums are wrong.
    if (hasDerivedOutputs && row.repeatedEvents().isEmpty() && !row.events().isEmpty()) {
      Map<String, String> expected = DerivedOutputs.computeOutputs(row.events());
      if (!derivedOutputs.equals(expected)) {
        throw new Violation(
            IdentityJob.class, new String(value, UTF_8) + " should have " + expected);
      }
    }
    return row;
  }

  private static JobPlan compileJob(String jobText) {
    try {
      return JobCompiler.compileJob(jobText, Map.of(), IndexList.LIBRARY);
    } catch (JobFileException failure) {
      throw new IllegalStateException("cannot compile " + jobText, failure);
    }
  }

  private String formatJobText(int generationCount) {
    List<String> columns = new ArrayList<>(window == null ? List.of() : List.of("ts TIMESTAMP"));
    if (canErase) {
      columns.add("erases BOOLEAN");
    }
    StringBuilder statements =
        new StringBuilder(hasDerivedOutputs ? DerivedOutputs.DECLARATION : "");
    for (int view = 0; view < viewCount; view++) {
      columns.add("key" + view + " VARCHAR NOT NULL");
      statements.append("CREATE MATERIALIZED VIEW view" + view);
      statements.append(window == null ? "" : window.formatOptions());
      statements.append(canErase ? " WITH (delete_when = 'erases')" : "");
      statements.append(" AS SELECT key" + view);
      for (int sum = 0; sum < sumCount; sum++) {
        String column = "view" + view + "_id" + sum;
        columns.add(column + " BIGINT");
        statements.append(", COALESCE(SUM(" + column + "), 0) AS ids" + sum);
      }
      if (hasDerivedOutputs) {
        columns.add("index" + view + " BIGINT NOT NULL");
        statements.append(DerivedOutputs.formatSelectList("index" + view));
      }
      for (int generation = 1; generation <= generationCount; generation++) {
        statements.append(AppendedOutputs.formatSelectList(view, generation, sumCount));
      }
      statements.append(" FROM " + (window == null ? "events" : window.formatTable()));
      statements.append(" GROUP BY key" + view + (window == null ? ";\n" : ", window_start;\n"));
    }
    for (int sink = 0; sink < sinkCount; sink++) {
      statements.append("CREATE SINK results" + sink + " FROM view" + sink % viewCount);
      statements.append(" WITH (" + formatKafkaOptions("results" + sink) + ");\n");
    }
    return "CREATE SOURCE events (%s) WITH (%s, format = 'json');\n%s"
        .formatted(String.join(", ", columns), formatKafkaOptions("events"), statements);
  }

  private static String formatKafkaOptions(String topic) {
    return "connector = 'kafka', bootstrap_servers = 'kafka.invalid:9092', topic = '" + topic + "'";
  }
}

package dev.braid.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.job.AggregateSwitch;
import dev.braid.core.job.JobTopology;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.read.ReadResult;
import dev.braid.core.record.RowFormatter;
import dev.braid.simulation.runtime.Violation;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The columns that an update appends to the views of an {@link IdentityJob}. They must cover
 * exactly those of the row's events that are at or after the stored start offsets.
 */
public final class AppendedOutputs {
  static final String PREFIX = "later";
  private static final JsonFactory JSON = new JsonFactory();

  private AppendedOutputs() {}

  /** The condition differs in each generation, so that no column can use earlier aggregates. */
  static String formatSelectList(int view, int generation, int sumCount) {
    String name = PREFIX + generation;
    String filter = " FILTER (WHERE key%d <> 'unused-%d')".formatted(view, generation);
    StringBuilder text = new StringBuilder(", COUNT(*)" + filter + " AS " + name + "_count");
    for (int sum = 0; sum < sumCount; sum++) {
      text.append(", SUM(view%d_id%d)%s AS %s_ids%d".formatted(view, sum, filter, name, sum));
    }
    // The first generation of view 0 leaves a source its columnar evaluation.
    if (view + generation > 1) {
      text.append(", MAX(view%d_id0)%s AS %s_max".formatted(view, filter, name));
      text.append(
          ", MAX('n' || CAST(COALESCE(view%d_id0, 0) AS VARCHAR))%s AS %s_text"
              .formatted(view, filter, name));
    }
    return text.toString();
  }

  /** Checks a row that was read from its owner. */
  public static void checkResult(
      JobTopology job, KeyHistory key, DecodedRow row, ReadResult result) {
    ViewPlan view = job.plan().views().get(key.getView());
    if (view.layout().getGeneration() > 0) {
      byte[] keyBytes = key.encodeKey();
      ByteWriter json = new ByteWriter();
      json.writeByte('{');
      new RowFormatter(view)
          .writeFields(
              keyBytes,
              0,
              keyBytes.length,
              view.layout().padWords(result.row()),
              view.layout().padBlobs(result.blobs()),
              json);
      json.writeByte('}');
      checkJson(job, key, row, json.toByteArray());
    }
  }

  /** Checks the value of a result record. It may lack the columns that cover no event. */
  public static void checkJson(JobTopology job, KeyHistory key, DecodedRow row, byte[] value) {
    // After a gap, an event's Kafka offset does not tell its job offset.
    if (!job.repairs().gaps().isEmpty()
        || !key.getLostEvents().isEmpty()
        || !row.repeatedEvents().isEmpty()) {
      return;
    }
    for (AggregateSwitch change : job.ruleSwitches().aggregateSwitches()) {
      if (change.view() != key.getView()) {
        continue;
      }
      String name = PREFIX + change.generation();
      List<Integer> events =
          row.events().stream()
              .boxed()
              .filter(
                  index ->
                      key.getEvents().get(index).getOffset()
                          >= change.getOffset(key.getEvents().get(index).getPartition()))
              .toList();
      Map<String, String> expected =
          computeValues(name, events, change.view() + change.generation() > 1);
      if (!parseValues(value, name).equals(expected)) {
        throw new Violation(
            AppendedOutputs.class,
            new String(value, UTF_8) + " should have " + expected + " after " + change);
      }
    }
  }

  /** Returns the columns that are neither 0 nor NULL. */
  private static Map<String, String> computeValues(
      String name, List<Integer> events, boolean hasMaxima) {
    Map<String, Long> numbers = new LinkedHashMap<>();
    for (int index : events) {
      long digit = 1L << (2 * (index % IdentityJob.EVENTS_PER_SUM));
      numbers.merge(name + "_count", 1L, Long::sum);
      numbers.merge(name + "_ids" + index / IdentityJob.EVENTS_PER_SUM, digit, Long::sum);
      if (hasMaxima && index < IdentityJob.EVENTS_PER_SUM) {
        numbers.merge(name + "_max", digit, Math::max);
      }
    }
    Map<String, String> values = new HashMap<>();
    numbers.forEach((column, number) -> values.put(column, number.toString()));
    if (hasMaxima) {
      events.stream()
          .map(index -> "n" + (index < IdentityJob.EVENTS_PER_SUM ? 1L << (2 * index) : 0))
          .max(String::compareTo)
          .ifPresent(text -> values.put(name + "_text", text));
    }
    return values;
  }

  private static Map<String, String> parseValues(byte[] value, String name) {
    Map<String, String> values = new HashMap<>();
    try (JsonParser parser = JSON.createParser(value)) {
      parser.nextToken();
      for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
        parser.nextToken();
        if (field.startsWith(name) && !List.of("0", "null").contains(parser.getText())) {
          values.put(field, parser.getText());
        }
      }
    } catch (IOException failure) {
      throw new Violation(
          AppendedOutputs.class, "cannot parse " + new String(value, UTF_8) + ": " + failure);
    }
    return values;
  }
}

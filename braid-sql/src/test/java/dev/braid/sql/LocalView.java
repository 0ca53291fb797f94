package dev.braid.sql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.function.FunctionLibrary;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.record.RecordEvaluator;
import dev.braid.core.record.RowFormatter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** Runs one query in memory. Its plan passes through JSON, and its deltas merge in any grouping. */
final class LocalView {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private record Row(long[] words, byte[][] blobs) {}

  private final ViewPlan view;
  private final RecordEvaluator evaluator;
  private final Random random = new Random(1);

  /** By the key's bytes, as ISO 8859-1. */
  private final Map<String, List<Row>> deltas = new TreeMap<>();

  LocalView(String columns, String query) throws JobFileException, IOException {
    this(columns, "", query, null);
  }

  LocalView(String columns, String declarations, String query, FunctionLibrary library)
      throws JobFileException, IOException {
    this(columns, "auto", declarations, query, library);
  }

  LocalView(
      String columns,
      String timestampUnit,
      String declarations,
      String query,
      FunctionLibrary library)
      throws JobFileException, IOException {
    String job =
        "CREATE SOURCE s (%s) WITH (bootstrap_servers = 'h:1', topic = 't', timestamp_unit = '%s'); %s CREATE MATERIALIZED VIEW v AS %s"
            .formatted(columns, timestampUnit, declarations, query);
    byte[] stored = MAPPER.writeValueAsBytes(JobCompiler.compileJob(job, Map.of(), library));
    JobPlan plan = MAPPER.readValue(stored, JobPlan.class);
    plan.linkFunctions(library);
    view = plan.views().get(0);
    evaluator = new RecordEvaluator(plan, InputRules.V2);
  }

  /** Creates a view that accepts the milliseconds of 1970. */
  static LocalView createWithMilliseconds(String columns, String query)
      throws JobFileException, IOException {
    return new LocalView(columns, "milliseconds", "", query, null);
  }

  /** Returns null, or the reason for the record's rejection. */
  String addRecord(String json) {
    byte[] record = json.getBytes(UTF_8);
    return evaluator.evaluateRecord(
        record,
        0,
        record.length,
        (viewIndex, key, offset, length, words, blobs) ->
            deltas
                .computeIfAbsent(
                    new String(key, offset, length, ISO_8859_1), unused -> new ArrayList<>())
                .add(new Row(words.clone(), blobs.clone())));
  }

  /** Returns the JSON of each row in the order of the keys, and forgets the records. */
  List<String> takeRows() {
    RowFormatter formatter = new RowFormatter(view);
    List<String> rows = new ArrayList<>();
    deltas.forEach(
        (key, parts) -> {
          Row row = mergeRandomly(parts);
          view.layout().computeResults(row.blobs);
          ByteWriter json = new ByteWriter();
          formatter.writeFields(
              key.getBytes(ISO_8859_1), 0, key.length(), row.words, row.blobs, json);
          rows.add("{" + new String(json.toByteArray(), UTF_8) + "}");
        });
    deltas.clear();
    return rows;
  }

  private Row mergeRandomly(List<Row> parts) {
    RowLayout layout = view.layout();
    while (parts.size() > 1) {
      Row source = parts.remove(random.nextInt(parts.size()));
      Row target = parts.get(random.nextInt(parts.size()));
      layout.merge(target.words, 0, source.words, 0);
      layout.mergeBlobs(target.blobs, source.blobs, 0);
    }
    return parts.get(0);
  }
}

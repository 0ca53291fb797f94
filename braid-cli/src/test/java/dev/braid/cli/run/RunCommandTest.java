package dev.braid.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.Braid;
import dev.braid.core.record.RecordLimits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunCommandTest {
  private static final String JOB =
      """
      CREATE SOURCE s (k VARCHAR NOT NULL, n BIGINT)
      WITH (bootstrap_servers = '${kafka}', topic = '${topic}');
      CREATE MATERIALIZED VIEW v AS SELECT k, SUM(n) FROM s GROUP BY k;
      """;

  @TempDir private Path directory;
  private final StringWriter output = new StringWriter();
  private final StringWriter errors = new StringWriter();

  @Test
  void exampleJobPrintsItsRowsByViewAndKey() {
    assertThat(runCommand("../examples/rides.sql", "../examples/rides.jsonl")).isZero();

    assertThat(output.toString().replace('"', '\''))
        .isEqualTo(
            """
            {'view':'city_products','city':'Lisbon','product_name':'standard','requests':3,\
            'lost_requests':0,'shared_trips':0,'version':3}
            {'view':'city_products','city':'Lisbon','product_name':'van','requests':1,\
            'lost_requests':1,'shared_trips':0,'version':1}
            {'view':'city_products','city':'Zürich','product_name':'van','requests':1,\
            'lost_requests':0,'shared_trips':1,'version':1}
            {'view':'drivers','driver_id':17,'fare_cents':2080,'tipped_trips':1,'tip_cents':200,\
            'version':2}
            {'view':'drivers','driver_id':4,'fare_cents':4890,'tipped_trips':0,'tip_cents':null,\
            'version':1}
            """);
    assertThat(errors.toString().lines()).containsExactly("rejected 0 of 5 records");
  }

  @Test
  void erasureNeedsNeitherWhereNorValidValuesAndConcernsOnlyItsViews() throws IOException {
    String job =
        """
        CREATE SOURCE s (k VARCHAR NOT NULL, type VARCHAR, n BIGINT, tags ARRAY<VARCHAR>)
        WITH (bootstrap_servers = '${kafka}', topic = '${topic}');
        CREATE MATERIALIZED VIEW v WITH (delete_when = 'type = ''erase''') AS
        SELECT k, SUM(100 / n) AS sum FROM s WHERE type = 'sale' GROUP BY k;
        CREATE MATERIALIZED VIEW top AS SELECT * FROM v ORDER BY sum DESC LIMIT 1;
        CREATE MATERIALIZED VIEW tagged WITH (delete_when = 'type = ''erase''') AS
        SELECT tag FROM s CROSS JOIN UNNEST(tags) AS tag GROUP BY tag;
        CREATE MATERIALIZED VIEW kept AS SELECT k FROM s GROUP BY k;
        """;
    String input =
        """
        {"k":"a","type":"sale","n":1,"tags":["x","y"]}
        {"k":"a","type":"erase","n":0,"tags":["x"]}
        {"k":"b","type":"sale","n":50}
        {"k":"a","type":"sale","n":1,"tags":["x"]}
        {"k":"b","n":1}
        """;

    assertThat(runJob(job, input)).isZero();

    assertThat(output.toString().replace('"', '\'').lines())
        .containsExactly(
            "{'view':'v','k':'b','sum':2,'version':1}",
            "{'view':'tagged','tag':'y','version':1}",
            "{'view':'kept','k':'a','version':3}",
            "{'view':'kept','k':'b','version':2}",
            "{'view':'top','k':'b','sum':2,'version':1}");
    assertThat(errors.toString().lines()).containsExactly("rejected 0 of 5 records");
  }

  @Test
  void byteOrderMarkCrlfBlankLinesAndAMissingFinalNewlineAreAccepted() throws IOException {
    assertThat(runJob("\uFEFF{\"k\":1,\"n\":2}\r\n\r\n \t\n{}\r\n{\"k\":\"1\",\"n\":3}")).isZero();

    assertThat(output.toString().lines()).containsExactly(formatRow("1", 5, 2));
    assertThat(errors.toString().lines())
        .containsExactly(
            "line 4: column k is NOT NULL, but its field is missing", "rejected 1 of 3 records");
  }

  @Test
  void inputOfManyChunksGivesExactRowsAndTheFirstRejectionsInOrder() throws IOException {
    Random random = new Random(1);
    StringBuilder input = new StringBuilder();
    TreeMap<String, long[]> totals = new TreeMap<>();
    List<String> expectedErrors = new ArrayList<>();
    for (int line = 1; line <= 150_000; line++) {
      if (line % 10_000 == 0) {
        input.append("oops\n");
        expectedErrors.add("line " + line + ": the record is not a JSON object");
        continue;
      }
      String key = "k" + random.nextInt(1 << random.nextInt(16));
      int amount = random.nextInt();
      input.append("{\"k\":\"" + key + "\",\"n\":" + amount + "}\n");
      long[] total = totals.computeIfAbsent(key, unused -> new long[2]);
      total[0] += amount;
      total[1]++;
    }
    List<String> expectedRows = new ArrayList<>();
    totals.forEach((key, total) -> expectedRows.add(formatRow(key, total[0], total[1])));

    assertThat(runJob(input.toString())).isZero();

    assertThat(output.toString().lines().toList()).isEqualTo(expectedRows);
    assertThat(errors.toString().lines().limit(10)).isEqualTo(expectedErrors.subList(0, 10));
    assertThat(errors.toString().lines().skip(10)).containsExactly("rejected 15 of 150000 records");
  }

  @Test
  void oversizedLineIsOneRejectedRecord() throws IOException {
    String record = "{\"k\":1,\"n\":1}";

    assertThat(runJob(record + " ".repeat(2 * RecordLimits.MAX_RECORD_BYTES) + "\n" + record))
        .isZero();

    assertThat(output.toString().lines()).containsExactly(formatRow("1", 1, 1));
    assertThat(errors.toString()).contains("line 1: the record exceeds", "rejected 1 of 2");
  }

  @Test
  void missingOrUtf16InputIsAnErrorThatNamesTheCause() throws IOException {
    Path input = Files.writeString(directory.resolve("a.jsonl"), "{}", StandardCharsets.UTF_16);

    assertThat(runCommand("../examples/rides.sql", input.toString())).isOne();
    assertThat(runCommand("../examples/rides.sql", "absent.jsonl")).isOne();

    assertThat(errors.toString()).contains("encoded as UTF-16", "read the input absent.jsonl");
    assertThat(output.toString()).isEmpty();
  }

  @Test
  void inputWhoseRecordsAreAllRejectedIsAnError() throws IOException {
    assertThat(runJob("")).isZero();
    assertThat(runJob("k,n\na,1\n")).isOne();

    assertThat(output.toString()).isEmpty();
    assertThat(errors.toString()).contains("rejected 2 of 2 records", "every record of the input");
  }

  @Test
  void failureInOneViewCostsNoOtherViewTheRecord() throws IOException {
    String job =
        """
        CREATE SOURCE s (ts TIMESTAMP, k VARCHAR, amount_cents BIGINT, qty BIGINT)
        WITH (bootstrap_servers = '${kafka}', topic = 't');
        CREATE MATERIALIZED VIEW v AS SELECT k, SUM(amount_cents) FROM s GROUP BY k;
        CREATE MATERIALIZED VIEW prices AS SELECT k, MIN(amount_cents / qty) FROM s GROUP BY k;
        CREATE MATERIALIZED VIEW recent AS SELECT window_start
        FROM HOP(s, ts, INTERVAL '1' MINUTE, INTERVAL '2' MINUTE) GROUP BY window_start;
        """;
    String input =
        """
        {"k":"a","amount_cents":1000,"qty":1,"ts":1799236800000}
        {"k":"a","amount_cents":1000,"qty":0,"ts":1799236800000}
        {"k":"a","amount_cents":1000,"qty":2}
        {"k":"a","amount_cents":1000,"qty":1,"ts":1799236800000000}
        """;

    assertThat(runJob(job, input)).isZero();

    assertThat(output.toString().lines())
        .containsExactly(
            formatRow("a", 4000, 4),
            "{\"view\":\"prices\",\"k\":\"a\",\"min\":500,\"version\":3}",
            "{\"view\":\"recent\",\"window_start\":1799236740000,\"version\":3}",
            "{\"view\":\"recent\",\"window_start\":1799236800000,\"version\":3}");
    assertThat(errors.toString().lines().skip(2))
        .containsExactly(
            "view v: 0 rejected",
            "view prices: 1 rejected",
            "view recent: 1 rejected",
            "rejected 2 of 4 records");
  }

  @Test
  void millisecondsOfEarly1970AreNotPrintedAsSeconds() throws IOException {
    String job =
        """
        CREATE SOURCE s (ts TIMESTAMP) WITH (bootstrap_servers = '${kafka}', topic = 't');
        CREATE MATERIALIZED VIEW v AS SELECT ts FROM s GROUP BY ts;
        """;

    assertThat(runJob(job, "{\"ts\":900000000}\n{\"ts\":1000000000}\n")).isOne();

    assertThat(output.toString()).isEmpty();
    assertThat(errors.toString()).contains("column ts mixes", "timestamp_unit");
  }

  @Test
  void recordWithNoneOfTheDeclaredFieldsIsReported() throws IOException {
    assertThat(runJob(JOB.replace(" NOT NULL", ""), "{\"k\":null}\n\n{\"data\":{\"k\":1}}\n"))
        .isZero();

    assertThat(errors.toString().lines())
        .containsExactly(
            "warning: 1 of 2 records have none of the declared fields of source s, first in line 3",
            "rejected 0 of 2 records");
  }

  @Test
  void lineFeedInASchemaIdEndsNoLineInAnyChunk() throws IOException {
    assertThat(runJob("\0\0\0\n\n{\"k\":1,\"n\":1}\n".repeat(300_000))).isZero();

    assertThat(output.toString().lines()).containsExactly(formatRow("1", 300_000, 300_000));
    assertThat(errors.toString().lines()).containsExactly("rejected 0 of 300000 records");
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "deflate", "snappy", "zstandard", "bzip2"})
  void avroFileOfManyBlocksGivesTheRowsOfTheSameRecordsInJson(String codec) throws IOException {
    StringBuilder json = new StringBuilder();
    assertThat(runAvroJob(createAvroFile(codec, json))).isZero();
    String avroOutput = output.toString();
    assertThat(errors.toString().lines())
        .containsExactly(
            "record 778: column k is NOT NULL, but its field is null",
            "rejected 1 of 3000 records");

    output.getBuffer().setLength(0);
    assertThat(runJob(json.toString())).isZero();
    assertThat(avroOutput).isEqualTo(output.toString()).hasLineCount(7);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 16, 17, 100})
  void truncatedAvroFileIsAnError(int missingByteCount) throws IOException {
    byte[] file = createAvroFile("null", new StringBuilder());

    assertThat(runAvroJob(Arrays.copyOf(file, file.length - missingByteCount))).isNotZero();
    assertThat(errors.toString()).contains("is damaged: it ends early");
    assertThat(output.toString()).isEmpty();
  }

  @Test
  void avroRecordWithExcessiveNestingIsRejected() throws IOException {
    Schema schema =
        SchemaBuilder.record("r")
            .fields()
            .optionalString("k")
            .requiredLong("n")
            .name("next")
            .type()
            .optional()
            .type("r")
            .endRecord();
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    try (DataFileWriter<GenericRecord> writer = new DataFileWriter<>(new GenericDatumWriter<>())) {
      writer.create(schema, file);
      for (int length : new int[] {1, 120, 2}) {
        GenericRecord list = null;
        for (int index = 0; index < length; index++) {
          list =
              new GenericRecordBuilder(schema).set("k", "a").set("n", 5L).set("next", list).build();
        }
        writer.append(list);
      }
    }

    assertThat(runAvroJob(file.toByteArray())).isZero();
    assertThat(output.toString().lines()).containsExactly(formatRow("a", 10, 2));
    assertThat(errors.toString()).contains("record 2: ", "nesting beyond 200 levels");
  }

  /** Appends the same records to {@code json}. */
  private static byte[] createAvroFile(String codec, StringBuilder json) throws IOException {
    Schema schema =
        SchemaBuilder.record("r").fields().optionalString("k").requiredLong("n").endRecord();
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    try (DataFileWriter<GenericRecord> writer = new DataFileWriter<>(new GenericDatumWriter<>())) {
      writer.setCodec(CodecFactory.fromString(codec)).setSyncInterval(1000).create(schema, file);
      for (long index = 0; index < 3000; index++) {
        GenericRecord record =
            new GenericRecordBuilder(schema)
                .set("k", index == 777 ? null : "k" + index % 7)
                .set("n", index)
                .build();
        writer.append(record);
        json.append(record).append('\n');
      }
    }
    return file.toByteArray();
  }

  private int runAvroJob(byte[] file) throws IOException {
    String job =
        JOB.replace("WITH (", "WITH (format = 'avro', schema_registry_url = '${registry}', ");
    return runCommand(
        Files.writeString(directory.resolve("job.sql"), job).toString(),
        Files.write(directory.resolve("input.avro"), file).toString());
  }

  private static String formatRow(String key, long sum, long version) {
    return "{\"view\":\"v\",\"k\":\"" + key + "\",\"sum\":" + sum + ",\"version\":" + version + "}";
  }

  private int runJob(String input) throws IOException {
    return runJob(JOB, input);
  }

  private int runJob(String job, String input) throws IOException {
    return runCommand(
        Files.writeString(directory.resolve("job.sql"), job).toString(),
        Files.writeString(directory.resolve("input.jsonl"), input).toString());
  }

  private int runCommand(String jobPath, String inputPath) {
    return Braid.executeBraid(
        new PrintWriter(output), new PrintWriter(errors), "run", jobPath, "--input", inputPath);
  }
}

package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.api.AggregateFunction;
import dev.braid.api.Arguments;
import dev.braid.api.ScalarFunction;
import dev.braid.api.Signature;
import dev.braid.api.SqlType;
import dev.braid.api.UserFunction;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.function.FunctionLibrary;
import dev.braid.core.plan.JobPlan;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UserFunctionTest {
  private static final String COLUMNS = "k VARCHAR, n BIGINT, p DECIMAL(9, 3), t TIMESTAMP";
  private static final String DECLARATIONS =
      """
      CREATE FUNCTION summarize AS 'Summarize' USING JAR 'a.jar';
      CREATE FUNCTION padding AS 'Padding' USING JAR 'a.jar';""";

  private static final FunctionLibrary LIBRARY =
      new FunctionLibrary() {
        @Override
        public String computeDigest(String jarName) {
          return "digest";
        }

        @Override
        public UserFunction loadFunction(
            String jarName, String sha256, String className, boolean exposesResources) {
          return className.equals("Summarize") ? new Summarize() : new Padding();
        }
      };

  private static final class Summarize implements ScalarFunction {
    @Override
    public Signature getSignature() {
      return Signature.of(
          SqlType.VARCHAR,
          SqlType.VARCHAR,
          SqlType.ofDecimal(2),
          SqlType.TIMESTAMP,
          SqlType.BOOLEAN);
    }

    @Override
    public Object computeResult(Arguments arguments) {
      BigDecimal price = arguments.getDecimal(1);
      Instant time = arguments.getInstant(2);
      return switch (arguments.getString(0)) {
        case "exception" -> throw new IllegalStateException("no rate");
        case "error" -> throw new StackOverflowError();
        case "type" -> price;
        case "null" -> null;
        default -> price + " " + time + " " + arguments.getBoolean(3);
      };
    }
  }

  /** A sum, whose accumulator has as many bytes as its value. It has no result for 13. */
  private static final class Padding implements AggregateFunction<Long> {
    @Override
    public Signature getSignature() {
      return Signature.of(SqlType.ofDecimal(1), SqlType.BIGINT);
    }

    @Override
    public Long createAccumulator(Arguments arguments) {
      return arguments.getLong(0);
    }

    @Override
    public Long mergeAccumulators(Long left, Long right) {
      return left + right;
    }

    @Override
    public Object computeResult(Long sum) {
      return sum == 13 ? BigDecimal.ONE.divide(BigDecimal.ZERO) : BigDecimal.valueOf(sum);
    }

    @Override
    public byte[] encodeAccumulator(Long sum) {
      return new byte[sum.intValue()];
    }

    @Override
    public Long decodeAccumulator(byte[] bytes) {
      return (long) bytes.length;
    }
  }

  @Test
  void compiledPlanHoldsNoFunctionUntilItIsUsed() throws Exception {
    String text =
        "CREATE SOURCE s (%s) WITH (bootstrap_servers = 'h:1', topic = 't');".formatted(COLUMNS)
            + DECLARATIONS
            + "CREATE MATERIALIZED VIEW v AS SELECT k, padding(n) AS a FROM s GROUP BY k;";
    JobPlan plan = JobCompiler.compileJob(text, Map.of(), LIBRARY);
    UserFunction reloaded = new Padding();

    plan.linkFunctions(
        new FunctionLibrary() {
          @Override
          public String computeDigest(String jarName) {
            return "digest";
          }

          @Override
          public UserFunction loadFunction(
              String jarName, String sha256, String className, boolean exposesResources) {
            return reloaded;
          }
        });

    assertThat(plan.views().get(0).listFunctions().get(0).resolveFunction()).isSameAs(reloaded);
  }

  @Test
  void storedViewKeepsItsClassLoadingWhileAnAddedViewExposesResources() throws Exception {
    String view =
        "CREATE MATERIALIZED VIEW v1 AS SELECT padding(n) AS a FROM s GROUP BY summarize(k, n, t, TRUE);";
    String text =
        "CREATE SOURCE s (%s) WITH (bootstrap_servers = 'h:1', topic = 't');".formatted(COLUMNS)
            + DECLARATIONS
            + view;
    ObjectMapper mapper = new ObjectMapper();
    String earlierJson =
        mapper
            .writeValueAsString(JobCompiler.compileJob(text, Map.of(), LIBRARY))
            .replace(",\"exposesResources\":true", "")
            .replace(",\"languageVersion\":1", "");
    JobPlan stored = mapper.readValue(earlierJson, JobPlan.class);

    JobPlan updated =
        JobCompiler.compileJob(
            text + view.replace("v1", "v2"),
            Map.of(),
            LIBRARY,
            StoredView.listViews(stored.views(), stored.source()));

    assertThat(mapper.writeValueAsString(stored)).isEqualTo(earlierJson);
    assertThat(updated.views().get(0)).isEqualTo(stored.views().get(0));
    assertThat(updated.views().get(0).listFunctions())
        .noneMatch(function -> function.getDeclaration().exposesResources());
    assertThat(updated.views().get(1).listFunctions())
        .isNotEmpty()
        .allMatch(function -> function.getDeclaration().exposesResources());
  }

  @Test
  void functionsGetTypedArgumentsAndSkipNull() throws Exception {
    LocalView view =
        createView("SELECT summarize(k, n, t, n > 0) AS d, padding(n) * 2 AS a FROM s GROUP BY d");

    view.addRecord("{\"k\":\"x\",\"n\":3,\"t\":\"1970-01-01T00:00:00.001\"}");
    view.addRecord("{\"k\":\"x\",\"n\":3,\"t\":\"1970-01-01T00:00:00.001\"}");
    view.addRecord("{\"k\":\"null\",\"n\":0,\"t\":\"1970-01-01T00:00:00.001\"}");
    view.addRecord("{\"k\":\"exception\"}");

    assertThat(view.takeRows())
        .containsExactly(
            "{\"d\":\"3.00 1970-01-01T00:00:00.001Z true\",\"a\":12.0,\"version\":2}",
            "{\"d\":null,\"a\":0.0,\"version\":2}");
  }

  @Test
  void exceptionOnOneRecordRejectsIt() throws Exception {
    LocalView view = createView("SELECT padding(n) AS a FROM s GROUP BY summarize(k, 1, 0, TRUE)");

    assertThat(view.addRecord("{\"k\":\"exception\"}"))
        .isEqualTo(
            "in view v: function summarize (Summarize in a.jar) has thrown java.lang.IllegalStateException");
    assertThat(view.addRecord("{\"k\":\"type\"}")).contains("expected a java.lang.String");
    assertThat(view.addRecord("{\"n\":-1}")).contains("function padding", "NegativeArraySize");
    assertThat(view.addRecord("{\"n\":65537}")).contains("the limit is 65536");
    assertThat(view.takeRows()).isEmpty();
  }

  @Test
  void errorThatMayDependOnTheWorkerIsPermanent() throws Exception {
    LocalView view = createView("SELECT COUNT(summarize(k, 1, 0, TRUE)) FROM s GROUP BY n");

    assertThatExceptionOfType(PermanentFailureException.class)
        .isThrownBy(() -> view.addRecord("{\"k\":\"error\"}"))
        .withMessageContaining("function summarize (Summarize in a.jar) has failed in a call");
  }

  @ParameterizedTest
  @CsvSource({"65536, has failed in a merge", "7, has failed in the computation of a result"})
  void failureOnARowIsPermanent(long addend, String message) throws Exception {
    LocalView view = createView("SELECT padding(n) AS a FROM s GROUP BY k");
    view.addRecord("{\"n\":6}");
    view.addRecord("{\"n\":" + addend + "}");

    assertThatExceptionOfType(PermanentFailureException.class)
        .isThrownBy(view::takeRows)
        .withMessageContaining(message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          summarize(MAX(k), 1, 0, TRUE) | allowed only in WHERE, GROUP BY and inside an aggregate
          MAX(summarize(k, p, t, TRUE)) | expected at most 2 digits after the point
          MAX(summarize(k)) | takes 4 arguments, but got 1
          padding(k) | expected a value of type BIGINT
          SUM(padding(n)) | not in another aggregate
          """)
  void wrongCallIsRefused(String output, String reason) {
    assertThatExceptionOfType(JobFileException.class)
        .isThrownBy(() -> createView("SELECT " + output + " AS a FROM s GROUP BY k"))
        .withMessageContaining(reason);
  }

  @Test
  void declarationNeedsALibraryAndANameOfItsOwn() {
    assertThatExceptionOfType(MissingLibraryException.class)
        .isThrownBy(() -> JobCompiler.compileJob(DECLARATIONS, Map.of()));
    assertThatExceptionOfType(JobFileException.class)
        .isThrownBy(
            () ->
                JobCompiler.compileJob(
                    "CREATE FUNCTION round AS 'A' USING JAR 'a.jar'", Map.of(), LIBRARY))
        .withMessageContaining("is a built-in function");
  }

  private static LocalView createView(String query) throws Exception {
    return new LocalView(COLUMNS, DECLARATIONS, query, LIBRARY);
  }
}

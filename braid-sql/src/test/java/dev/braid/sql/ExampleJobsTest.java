package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.SinkPlan;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExampleJobsTest {
  private static final Map<String, String> PARAMETERS = Map.of("kafka", "127.0.0.1:9092");

  @Test
  void mainJobHasTwoViewsOfSixWordsAndTwoSinks() throws Exception {
    JobPlan plan = JobCompiler.compileJob(readExample("pollenfeed"), PARAMETERS);

    assertThat(plan.source().topic()).isEqualTo("events");
    assertThat(plan.views())
        .hasSize(2)
        .allSatisfy(view -> assertThat(view.layout()).isEqualTo(new RowLayout(4, 1)));
    assertThat(plan.sinks())
        .containsExactly(
            new SinkPlan("seller_results", 0, "127.0.0.1:9092", "seller-counters", 100),
            new SinkPlan("item_results", 1, "127.0.0.1:9092", "item-counters", 100));
  }

  @ParameterizedTest
  @ValueSource(strings = {"pollenfeed", "rides", "pricing", "trends"})
  void planSurvivesJsonRoundTrip(String example) throws Exception {
    JobPlan plan = JobCompiler.compileJob(readExample(example), PARAMETERS);
    ObjectMapper mapper = new ObjectMapper();

    assertThat(mapper.readValue(mapper.writeValueAsBytes(plan), JobPlan.class)).isEqualTo(plan);
  }

  @ParameterizedTest
  @ValueSource(strings = {"pollenfeed", "rides"})
  void byteOrderMarkLineEndingsAndEmptyLinesDoNotChangeThePlan(String example) throws Exception {
    String text = readExample(example);
    JobPlan expected = JobCompiler.compileJob(text, PARAMETERS);

    for (String variant :
        new String[] {
          "\uFEFF" + text.replace("\n", "\r\n"),
          text.replace("\n", "\r"),
          text.replace("\n", "\n\n\n\n"),
          text.strip().replaceAll(";$", "")
        }) {
      assertThat(JobCompiler.compileJob(variant, PARAMETERS)).isEqualTo(expected);
    }
  }

  private static String readExample(String name) throws Exception {
    return Files.readString(Path.of("..", "examples", name + ".sql"));
  }
}

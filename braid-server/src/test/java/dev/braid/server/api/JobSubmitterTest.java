package dev.braid.server.api;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.core.plan.ViewPlan;
import dev.braid.server.http.HttpException;
import dev.braid.sql.JobCompiler;
import dev.braid.sql.JobFileException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JobSubmitterTest {
  @Test
  void updateThatNeedsSeveralWorkersIsUnavailableWhileNoneIsActive() throws JobFileException {
    List<ViewPlan> views = compileLargeView();

    assertThatThrownBy(() -> JobSubmitter.checkAddedViewSize(views, 64, 0))
        .isInstanceOf(HttpException.class)
        .hasMessageContaining("no worker is active");
    assertThatThrownBy(() -> JobSubmitter.checkAddedViewSize(views, 64, 1))
        .isInstanceOf(IllegalArgumentException.class);
    assertThatCode(() -> JobSubmitter.checkAddedViewSize(views, 64, 2)).doesNotThrowAnyException();
  }

  @Test
  void updateThatFitsOnOneWorkerNeedsNoActiveWorker() throws JobFileException {
    List<ViewPlan> views = compileLargeView();

    assertThatCode(() -> JobSubmitter.checkAddedViewSize(views, 32, 0)).doesNotThrowAnyException();
  }

  /** Returns a view whose program takes about 1.4 MB. */
  private static List<ViewPlan> compileLargeView() throws JobFileException {
    String filter =
        IntStream.range(0, 4000)
            .mapToObj(value -> "n = " + value)
            .collect(Collectors.joining(" OR "));
    String text =
        "CREATE SOURCE s (n BIGINT) WITH (bootstrap_servers = 'h:1', topic = 't'); CREATE MATERIALIZED VIEW v AS SELECT n FROM s WHERE %s GROUP BY n";
    return JobCompiler.compileJob(text.replace("%s", filter), Map.of()).views();
  }
}

package dev.braid.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.plan.ViewPlan;
import dev.braid.sql.JobCompiler;
import dev.braid.sql.JobFileException;
import java.lang.ref.WeakReference;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ViewCodecCacheTest {
  private static final String SQL =
      """
      CREATE SOURCE s (k VARCHAR) WITH (bootstrap_servers = 'kafka:1', topic = 't');
      CREATE MATERIALIZED VIEW v AS SELECT k, COUNT(*) FROM s GROUP BY k;
      """;

  private final ViewCodecCache cache = new ViewCodecCache();

  @Test
  void outdatedPlanIsCollectedWithoutAnotherRead() throws JobFileException {
    WeakReference<ViewPlan> outdated = new WeakReference<>(cache.getCodec(compileView()).getView());

    System.gc();

    assertThat(outdated.get()).isNull();
  }

  @Test
  void eachCopyOfAPlanHasOneCodec() throws JobFileException {
    ViewPlan view = compileView();
    ViewCodec codec = cache.getCodec(view);

    assertThat(cache.getCodec(view)).isSameAs(codec);
    assertThat(cache.getCodec(compileView())).isNotSameAs(codec);
  }

  private static ViewPlan compileView() throws JobFileException {
    return JobCompiler.compileJob(SQL, Map.of()).views().get(0);
  }
}

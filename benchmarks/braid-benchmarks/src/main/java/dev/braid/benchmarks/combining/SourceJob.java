package dev.braid.benchmarks.combining;

import dev.braid.cli.pollenfeed.PollenfeedJob;
import dev.braid.core.plan.JobPlan;
import dev.braid.sql.JobCompiler;
import dev.braid.sql.JobFileException;
import java.util.Map;

/** The jobs that read the generated events. */
enum SourceJob {
  /** The Pollenfeed job. */
  MAIN(""),
  /** The same, with {@code delete_when} on both views. No generated event meets it. */
  ERASABLE(""),

  /** Distinct users of each seller. */
  DISTINCT("SELECT seller_id, APPROX_COUNT_DISTINCT(user_id) AS users FROM events GROUP BY 1"),
  /** Each event is in 5 windows. */
  HOP_5(createHoppingQuery(5)),
  /** Each event is in 60 windows. */
  HOP_60(createHoppingQuery(60));

  private final String query;

  SourceJob(String query) {
    this.query = query;
  }

  JobPlan compilePlan() {
    String mainSql = PollenfeedJob.readSql();
    String sourceSql = mainSql.substring(0, mainSql.indexOf("CREATE MATERIALIZED VIEW"));
    String sql = query.isEmpty() ? mainSql : sourceSql + "CREATE MATERIALIZED VIEW v AS " + query;
    if (this == ERASABLE) {
      sql = sql.replaceAll("VIEW \\w+", "$0 WITH (delete_when = 'type = ''erase''')");
    }
    try {
      return JobCompiler.compileJob(sql, Map.of("kafka", "localhost:9092"));
    } catch (JobFileException e) {
      throw new IllegalStateException("the job " + this + " does not compile", e);
    }
  }

  private static String createHoppingQuery(int windowCount) {
    return "SELECT seller_id, window_start, COUNT(*) AS events"
        + " FROM HOP(events, ts, INTERVAL '1' MINUTE, INTERVAL '%d' MINUTE)".formatted(windowCount)
        + " GROUP BY seller_id, window_start";
  }
}

package dev.braid.core.plan;

import static dev.braid.core.plan.ColumnType.BIGINT;
import static dev.braid.core.plan.ColumnType.TIMESTAMP;
import static dev.braid.core.plan.ColumnType.VARCHAR;

import dev.braid.core.plan.Aggregate.Function;
import dev.braid.core.plan.Expression.ColumnReference;
import java.util.List;
import java.util.stream.Stream;

/** Plans for the tests of this module, which cannot use the SQL compiler. */
public final class SamplePlans {
  private static final List<SourceColumn> COLUMNS =
      List.of(
          new SourceColumn("ts", TIMESTAMP, true),
          new SourceColumn("type", VARCHAR, false),
          new SourceColumn("seller_id", VARCHAR, false),
          new SourceColumn("item_id", VARCHAR, false),
          new SourceColumn("user_id", VARCHAR, true),
          new SourceColumn("amount_cents", BIGINT, true));

  private SamplePlans() {}

  /** Returns the plan of examples/pollenfeed.sql. */
  public static JobPlan createMainJob() {
    String kafka = "127.0.0.1:9092";
    return new JobPlan(
        new SourcePlan("events", kafka, "events", COLUMNS, false),
        List.of(createView("sellers", 2), createView("items", 3)),
        List.of(
            new SinkPlan("seller_results", 0, kafka, "seller-counters", 100),
            new SinkPlan("item_results", 1, kafka, "item-counters", 100)));
  }

  /** Returns the main job, in which a record of the type "erase" erases its keys. */
  public static JobPlan createErasableJob() {
    JobPlan plan = createMainJob();
    Aggregate erasure =
        new Aggregate(
            Function.ERASURE, Expression.TRUE, createTypeFilter("erase"), RowLayout.VERSION);
    List<ViewPlan> views =
        plan.views().stream()
            .map(
                view ->
                    new ViewPlan(
                        view.name(),
                        new RowLayout(4, 1, 0, 0, List.of(), /* canErase= */ true, List.of()),
                        view.filter(),
                        view.keyColumns(),
                        Stream.concat(view.aggregates().stream(), Stream.of(erasure)).toList(),
                        view.outputColumns(),
                        null,
                        0))
            .toList();
    return new JobPlan(plan.source(), views, plan.sinks());
  }

  private static ViewPlan createView(String name, int keyColumn) {
    String keyName = COLUMNS.get(keyColumn).name();
    return new ViewPlan(
        name,
        new RowLayout(4, 1),
        Expression.TRUE,
        List.of(new KeyColumn(keyName, VARCHAR, new ColumnReference(keyColumn), 0)),
        List.of(
            new Aggregate(Function.COUNT, Expression.TRUE, createTypeFilter("click"), 1),
            new Aggregate(Function.COUNT, Expression.TRUE, createTypeFilter("cart"), 2),
            new Aggregate(Function.COUNT, Expression.TRUE, createTypeFilter("payment"), 3),
            new Aggregate(Function.SUM, new ColumnReference(5), createTypeFilter("payment"), 4)),
        List.of(
            new OutputColumn.Key(keyName, 0),
            new OutputColumn.Count("clicks", 1),
            new OutputColumn.Count("carts", 2),
            new OutputColumn.Count("payments", 3),
            new OutputColumn.Sum("revenue_cents", 4, RowLayout.VERSION, 0L)),
        null,
        0);
  }

  private static Expression createTypeFilter(String type) {
    return new Expression.Comparison(
        ComparisonOperator.EQUAL,
        VARCHAR,
        new ColumnReference(1),
        new Expression.TextLiteral(type));
  }
}

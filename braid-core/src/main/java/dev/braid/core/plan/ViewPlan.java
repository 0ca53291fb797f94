package dev.braid.core.plan;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.braid.core.accumulator.Accumulator;
import dev.braid.core.accumulator.RecordCopy;
import dev.braid.core.accumulator.UserAccumulator;
import dev.braid.core.function.FunctionLibrary;
import dev.braid.core.function.FunctionReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A keyed aggregation of the source.
 *
 * @param filter the WHERE clause; a record belongs to the view if it is true
 * @param aggregates define the words of {@code layout} that follow the version
 * @param window null if the view has no windows
 * @param languageVersion the version of the SQL dialect that compiled the view, and that compiles
 *     its text again in an update or a resumption. It is at most zero before release 0.4.0.
 * @param unnests from the outermost to the innermost. The view covers each row that they produce.
 * @param distribution null if each key is placed by itself
 * @param drop null unless the view was dropped
 */
public record ViewPlan(
    String name,
    RowLayout layout,
    Expression filter,
    List<KeyColumn> keyColumns,
    List<Aggregate> aggregates,
    List<OutputColumn> outputColumns,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable WindowPlan window,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int languageVersion,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<UnnestPlan> unnests,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable DistributionPlan distribution,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable DropPhase drop) {
  /** The language version of a view that was created under {@link InputRules#V1}. */
  public static final int V1_RULES_LANGUAGE_VERSION = -1;

  /** From this language version on, a stated timestamp unit does not apply to a compact date. */
  public static final int COMPACT_DATE_LANGUAGE_VERSION = 2;

  /** From this language version on, a view applies {@link InputRules#V3} to all records. */
  public static final int V3_RULES_LANGUAGE_VERSION = 3;

  /** From this language version on, a view applies {@link InputRules#V4} to all records. */
  public static final int V4_RULES_LANGUAGE_VERSION = 5;

  /**
   * From this language version on, {@code window_end} is an {@link Expression.WindowEnd}, and a
   * tumbling view {@link #colocatesWindows}.
   */
  public static final int EXACT_MERGE_LANGUAGE_VERSION = 6;

  /** From this language version on, a view applies {@link InputRules#V5} to all records. */
  public static final int V5_RULES_LANGUAGE_VERSION = 6;

  /** From this language version on, a view applies {@link InputRules#V6} to all records. */
  public static final int V6_RULES_LANGUAGE_VERSION = 7;

  public ViewPlan {
    keyColumns = List.copyOf(keyColumns);
    aggregates = List.copyOf(aggregates);
    outputColumns = List.copyOf(outputColumns);
    unnests = List.copyOf(unnests);
  }

  /** Creates a view that is not dropped. */
  public ViewPlan(
      String name,
      RowLayout layout,
      Expression filter,
      List<KeyColumn> keyColumns,
      List<Aggregate> aggregates,
      List<OutputColumn> outputColumns,
      @Nullable WindowPlan window,
      int languageVersion,
      List<UnnestPlan> unnests,
      @Nullable DistributionPlan distribution) {
    this(
        name,
        layout,
        filter,
        keyColumns,
        aggregates,
        outputColumns,
        window,
        languageVersion,
        unnests,
        distribution,
        null);
  }

  /** Creates a view without UNNEST. */
  public ViewPlan(
      String name,
      RowLayout layout,
      Expression filter,
      List<KeyColumn> keyColumns,
      List<Aggregate> aggregates,
      List<OutputColumn> outputColumns,
      @Nullable WindowPlan window,
      int languageVersion) {
    this(
        name,
        layout,
        filter,
        keyColumns,
        aggregates,
        outputColumns,
        window,
        languageVersion,
        List.of(),
        null);
  }

  /** Release 0.4.0 has introduced both state names and positive language versions. */
  @JsonIgnore
  public boolean isFromReleaseWithoutStateNames() {
    return languageVersion <= 0;
  }

  public ViewPlan withOutputColumns(List<OutputColumn> newColumns) {
    return new ViewPlan(
        name,
        layout,
        filter,
        keyColumns,
        aggregates,
        newColumns,
        window,
        languageVersion,
        unnests,
        distribution,
        drop);
  }

  public ViewPlan withLanguageVersion(int newVersion) {
    return new ViewPlan(
        name,
        layout,
        filter,
        keyColumns,
        aggregates,
        outputColumns,
        window,
        newVersion,
        unnests,
        distribution,
        drop);
  }

  public ViewPlan withDistribution(DistributionPlan newDistribution) {
    return new ViewPlan(
        name,
        layout,
        filter,
        keyColumns,
        aggregates,
        outputColumns,
        window,
        languageVersion,
        unnests,
        newDistribution,
        drop);
  }

  /** Returns the view with its whole layout, in which the later generations stay neutral. */
  public ViewPlan selectAggregates(int lastGeneration) {
    return lastGeneration >= layout.getGeneration() ? this : withLayout(layout, lastGeneration);
  }

  /** Returns the view with only its first {@code columnCount} columns and first generations. */
  public ViewPlan truncateTo(int lastGeneration, int columnCount) {
    return withLayout(layout.truncateTo(lastGeneration), lastGeneration)
        .withOutputColumns(outputColumns.subList(0, columnCount));
  }

  private ViewPlan withLayout(RowLayout newLayout, int lastGeneration) {
    return new ViewPlan(
        name,
        newLayout,
        filter,
        keyColumns,
        aggregates.stream()
            .filter(aggregate -> findGeneration(aggregate) <= lastGeneration)
            .toList(),
        outputColumns,
        window,
        languageVersion,
        unnests,
        distribution,
        drop);
  }

  public int findGeneration(Aggregate aggregate) {
    return aggregate.function() == Aggregate.Function.BLOB
        ? layout.findGenerationOfBlob(aggregate.word())
        : layout.findGenerationOfWord(aggregate.word());
  }

  /** Returns the generation of the aggregates of {@code column}, which all have the same one. */
  public int findGeneration(OutputColumn column) {
    if (column instanceof OutputColumn.Count count) {
      return layout.findGenerationOfWord(count.word());
    }
    if (column instanceof OutputColumn.Sum sum) {
      return layout.findGenerationOfWord(sum.word());
    }
    return column instanceof OutputColumn.Computed computed ? findGeneration(computed.value()) : 0;
  }

  private int findGeneration(Expression expression) {
    if (!(expression instanceof Expression.RowValue value)) {
      return expression.listOperands().stream().mapToInt(this::findGeneration).max().orElse(0);
    }
    return switch (value.part()) {
      case COUNT -> layout.findGenerationOfWord(value.index());
      case SUM -> layout.findGenerationOfWord(layout.getSumWord(value.index()));
      case MIN, MAX -> layout.findGenerationOfWord(layout.getExtremumWord(value.index()));
      case LATEST -> layout.findGenerationOfWord(layout.getLatestWord(value.index()));
      case TEXT_BLOB, NUMBER_BLOB -> layout.findGenerationOfBlob(value.index());
    };
  }

  public ViewPlan withDrop(DropPhase phase) {
    return new ViewPlan(
        name,
        layout,
        filter,
        keyColumns,
        aggregates,
        outputColumns,
        window,
        languageVersion,
        unnests,
        distribution,
        phase);
  }

  @JsonIgnore
  public boolean isDropped() {
    return drop != null;
  }

  /**
   * Returns the rules of conversions in outputs. A switch would change rows without a new version.
   */
  public InputRules selectOutputRules() {
    if (languageVersion >= V6_RULES_LANGUAGE_VERSION) {
      return InputRules.V6;
    }
    if (languageVersion >= V5_RULES_LANGUAGE_VERSION) {
      return InputRules.V5;
    }
    if (languageVersion >= V4_RULES_LANGUAGE_VERSION) {
      return InputRules.V4;
    }
    if (languageVersion >= V3_RULES_LANGUAGE_VERSION) {
      return InputRules.V3;
    }
    return languageVersion == V1_RULES_LANGUAGE_VERSION ? InputRules.V1 : InputRules.V2;
  }

  /** Returns the only accumulator of a view with DISTINCT ON, whose key is the id (R17). */
  public Optional<RecordCopy> findRecordCopy() {
    return layout.accumulators().stream()
        .filter(RecordCopy.class::isInstance)
        .map(RecordCopy.class::cast)
        .findFirst();
  }

  public boolean deduplicates() {
    return findRecordCopy().isPresent();
  }

  /** Returns whether all windows of a key have one owner, which a merged row needs for P5. */
  public boolean colocatesWindows() {
    return languageVersion >= EXACT_MERGE_LANGUAGE_VERSION
        && window != null
        && window.sizeMillis() == window.slideMillis();
  }

  /** Returns the windows if they have a retention. */
  public Optional<WindowPlan> findExpiringWindow() {
    return Optional.ofNullable(window).filter(plan -> plan.retentionMillis() > 0);
  }

  /** Returns what a record's key depends on: the key columns, with the time for the window. */
  public List<Expression> listKeyInputs() {
    List<Expression> inputs = new ArrayList<>(keyColumns.stream().map(KeyColumn::value).toList());
    if (window != null) {
      inputs.set(inputs.size() - 1, window.time());
    }
    return inputs;
  }

  /** Returns all expressions that a source task evaluates. */
  public List<Expression> listRecordExpressions() {
    List<Expression> expressions = new ArrayList<>(List.of(filter));
    expressions.addAll(listKeyInputs());
    unnests.forEach(unnest -> expressions.add(unnest.array()));
    for (Aggregate aggregate : aggregates) {
      expressions.add(aggregate.filter());
      expressions.addAll(aggregate.listArguments());
    }
    return expressions;
  }

  /** Returns every reference to a user-defined function. */
  public List<FunctionReference> listFunctions() {
    List<FunctionReference> functions = new ArrayList<>();
    listRecordExpressions().forEach(expression -> collectFunctions(expression, functions));
    for (Accumulator accumulator : layout.accumulators()) {
      if (accumulator instanceof UserAccumulator user) {
        functions.add(user.function());
      }
    }
    return functions;
  }

  public void linkFunctions(FunctionLibrary library) {
    listFunctions().forEach(function -> function.linkTo(library));
  }

  private static void collectFunctions(Expression expression, List<FunctionReference> target) {
    if (expression instanceof Expression.UserCall call) {
      target.add(call.function());
    }
    expression.listOperands().forEach(operand -> collectFunctions(operand, target));
  }
}

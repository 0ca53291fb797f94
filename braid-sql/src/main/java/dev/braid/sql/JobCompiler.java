package dev.braid.sql;

import static dev.braid.sql.JobFileException.quoteText;

import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.function.FunctionLibrary;
import dev.braid.core.function.FunctionReference;
import dev.braid.core.job.TaskId;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.RankingPlan;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.plan.SourcePlan;
import dev.braid.core.plan.TimestampUnit;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.plan.WindowPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import net.sf.jsqlparser.parser.Token;
import org.jspecify.annotations.Nullable;

/** Compiles a job file, as docs/sql.md defines it, into a plan. */
public final class JobCompiler {
  private static final int DEFAULT_COMMIT_INTERVAL_MILLIS = 100;

  /** A record's deltas are in memory together. This fits one view of the largest row and hop. */
  private static final int MAX_WORDS_PER_EVENT = 1_500_000;

  private static final int MAX_COMMIT_INTERVAL_MILLIS = 60_000;

  /** These names become parts of URLs, metrics and the names of stored objects. */
  private static final Pattern OBJECT_NAME = Pattern.compile("[A-Za-z0-9_]{1,64}");

  private final TokenCursor tokens;
  private final JobParameters parameters;
  private final Set<String> objectNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private final List<ViewPlan> views = new ArrayList<>();
  private final List<SinkPlan> sinks = new ArrayList<>();
  private final List<RankingPlan> rankings = new ArrayList<>();
  private final @Nullable FunctionLibrary library;

  /** By name in upper case. */
  private final Map<String, DeclaredFunction> functions = new HashMap<>();

  private final List<StoredView> storedViews;

  /** The language version of the views that are not in {@link #storedViews}. */
  private final int defaultVersion;

  private boolean hasNewView;

  private @Nullable DeclaredSource source;

  private JobCompiler(
      String jobText,
      JobParameters parameters,
      @Nullable FunctionLibrary library,
      List<StoredView> storedViews,
      int defaultVersion)
      throws JobFileException {
    this.storedViews = storedViews;
    this.defaultVersion = defaultVersion;
    this.library = library;
    this.tokens = new TokenCursor(JobLexer.readTokens(jobText));
    this.parameters = parameters;
  }

  /** Compiles a job for a cluster that has no user-defined functions. */
  public static JobPlan compileJob(String jobText, Map<String, String> parameters)
      throws JobFileException {
    return compileJob(jobText, parameters, null);
  }

  /**
   * Compiles a job for a cluster, with {@code parameters} as the values of {@code ${name}}. The
   * plan is linked to {@code library}. Without one, CREATE FUNCTION throws {@link
   * MissingLibraryException}.
   */
  public static JobPlan compileJob(
      String jobText, Map<String, String> parameters, @Nullable FunctionLibrary library)
      throws JobFileException {
    return compileJob(jobText, parameters, library, List.of());
  }

  /**
   * Compiles an update or a resumption of the job that has {@code storedViews}. Those keep their
   * dialect, and the limit on the words for each event applies only if a view or an aggregate is
   * added.
   */
  public static JobPlan compileJob(
      String jobText,
      Map<String, String> parameters,
      @Nullable FunctionLibrary library,
      List<StoredView> storedViews)
      throws JobFileException {
    JobPlan plan =
        new JobCompiler(
                jobText,
                new JobParameters(parameters, true),
                library,
                storedViews,
                Dialect.CURRENT_VERSION)
            .readJob();
    // A coordinator keeps this plan until the job is deleted, but never calls its functions.
    plan.views().forEach(view -> view.listFunctions().forEach(FunctionReference::releaseFunction));
    return plan;
  }

  /**
   * Checks a file without the cluster's state. It throws the error of a new job, unless the file
   * could resume a job of an earlier release, which only the cluster can decide.
   */
  public static void checkJob(String jobText, Map<String, String> parameters)
      throws JobFileException {
    try {
      compileJob(jobText, parameters);
    } catch (JobFileException newJobError) {
      try {
        new JobCompiler(
                jobText,
                new JobParameters(parameters, true),
                null,
                List.of(),
                Dialect.INITIAL_VERSION)
            .readJob();
      } catch (JobFileException storedJobError) {
        throw storedJobError instanceof MissingLibraryException ? storedJobError : newJobError;
      }
    }
  }

  /**
   * Compiles a job that runs on a file. Parameters in {@code bootstrap_servers} and {@code topic}
   * need no value, and are not filled in.
   */
  public static JobPlan compileLocalJob(
      String jobText, Map<String, String> parameters, @Nullable FunctionLibrary library)
      throws JobFileException {
    return new JobCompiler(
            jobText,
            new JobParameters(parameters, false),
            library,
            List.of(),
            Dialect.CURRENT_VERSION)
        .readJob();
  }

  private JobPlan readJob() throws JobFileException {
    while (!tokens.isAtEnd()) {
      if (!tokens.acceptKeyword(";")) {
        readStatement();
      }
    }
    if (source == null || views.isEmpty()) {
      throw tokens.createError("a job needs a CREATE SOURCE and a CREATE MATERIALIZED VIEW");
    }
    String conflict = DistinctOnClause.findConflict(views, sinks, rankings);
    if (conflict != null) {
      throw tokens.createError(conflict);
    }
    return new JobPlan(source.plan(), List.copyOf(views), List.copyOf(sinks))
        .withRankings(rankings);
  }

  private void readStatement() throws JobFileException {
    Token start = tokens.peekToken();
    if (tokens.acceptKeywords("INSERT", "INTO")) {
      throw new JobFileException(
          start,
          "INSERT INTO is not supported; write CREATE MATERIALIZED VIEW for the query, and CREATE SINK for its topic");
    }
    tokens.expectKeyword("CREATE");
    if (tokens.acceptKeyword("SOURCE")
        || tokens.acceptKeyword("TABLE")
        || tokens.acceptKeywords("TEMPORARY", "TABLE")) {
      readSource(start);
    } else if (tokens.acceptKeyword("VIEW") || tokens.acceptKeywords("TEMPORARY", "VIEW")) {
      readPlainView(start);
    } else if (tokens.acceptKeyword("MATERIALIZED")) {
      tokens.expectKeyword("VIEW");
      readView(start);
    } else if (tokens.acceptKeyword("FUNCTION")) {
      readFunction(start);
    } else if (tokens.acceptKeyword("SINK")) {
      readSink(start);
    } else {
      throw tokens.createExpectationError(
          "SOURCE, TABLE, FUNCTION, VIEW, MATERIALIZED VIEW or SINK");
    }
    if (!tokens.isAtEnd()) {
      tokens.expectKeyword(";");
    }
  }

  private void readSource(Token start) throws JobFileException {
    if (source != null) {
      throw new JobFileException(
          start,
          "a job has one source, and this one has "
              + source.plan().name()
              + "; a result topic needs CREATE SINK");
    }
    String name = declareName("source");
    SourceColumnReader.ColumnList columnList = SourceColumnReader.readColumns(tokens);

    ConnectorOptions options = ConnectorOptions.readSourceOptions(tokens, parameters);
    boolean strictTypes =
        options.getChoice("strict_types", List.of("false", "true")).equals("true");
    long startMillis = FlinkOptions.getStartMillis(options);
    TimestampUnit timestampUnit = options.getTimestampUnit("timestamp_unit");
    SourcePlan plan =
        new SourcePlan(
            name,
            options.getBootstrapServers(),
            options.getTopicList(),
            columnList.columns(),
            strictTypes,
            startMillis,
            timestampUnit,
            options.getSchemaRegistryUrl());
    source =
        new DeclaredSource(
            plan, columnList.postgresTypes(), columnList.computedColumns(), List.of());
  }

  private void readFunction(Token start) throws JobFileException {
    if (library == null) {
      throw new MissingLibraryException(start);
    }
    Token position = tokens.peekToken();
    String name = declareName("function");
    String key = name.toUpperCase(Locale.ROOT);
    if (BuiltInFunctions.NAMES.contains(key) || AggregateTranslator.NAMES.contains(key)) {
      throw new JobFileException(position, "name " + quoteText(name) + " is a built-in function");
    }
    boolean exposesResources = storedViews.stream().noneMatch(view -> view.hidesResourcesOf(name));
    functions.put(
        key, DeclaredFunction.readDeclaration(name, tokens, parameters, library, exposesResources));
  }

  /**
   * Returns the functions as {@code stored} has loaded them, or as a new view does if it is null.
   */
  private Map<String, DeclaredFunction> loadFunctions(@Nullable StoredView stored, Token start)
      throws JobFileException {
    Map<String, DeclaredFunction> loaded = new HashMap<>(functions);
    try {
      loaded.replaceAll(
          (name, function) ->
              stored != null && !stored.callsFunction(name)
                  ? function
                  : function.withExposedResources(
                      stored == null || !stored.hidesResourcesOf(name)));
    } catch (PermanentFailureException failure) {
      throw new JobFileException(start, String.valueOf(failure.getMessage()));
    }
    return loaded;
  }

  private void readPlainView(Token start) throws JobFileException {
    DeclaredSource input = getSource(start);
    checkStageCount(input.plainViews().size(), "plain views", start);
    String name = declareName("view");
    tokens.expectKeyword("AS");
    try {
      PlainView view = new PlainView(name, Query.readPlainQuery(tokens));
      // Reports mistakes also in a view that nothing selects from.
      new FromPlanner(
              input,
              new Dialect(defaultVersion, input.plan().timestampUnit()),
              parameters,
              functions)
          .planPlainView(view, name);
      source = input.addPlainView(view);
    } catch (StackOverflowError error) {
      throw createComplexityError(name, start);
    }
  }

  /** JSqlParser recurses on chains of operators, and has no limit of its own. */
  private static JobFileException createComplexityError(String viewName, Token start) {
    return new JobFileException(start, "an expression of view " + viewName + " is too complex");
  }

  private void readView(Token start) throws JobFileException {

    DeclaredSource input = getSource(start);
    String name = declareName("view");
    DistributionClause distribution = DistributionClause.readClause(tokens);
    ViewOptions options = ViewOptions.readOptions(tokens, parameters);
    long retentionMillis = options.retentionMillis();
    tokens.expectKeyword("AS");
    RankingPlan ranking = RankingClause.readRanking(name, tokens, views);
    if (ranking != null) {
      if (!options.equals(ViewOptions.NONE) || distribution != null) {
        throw new JobFileException(
            start, "ranking " + name + " takes no options; it follows those of its view");
      }
      checkStageCount(rankings.size(), "rankings", start);
      rankings.add(ranking);
      return;
    }
    checkStageCount(views.size(), "views", start);
    StoredView stored =
        storedViews.stream()
            .filter(view -> view.plan().name().equals(name))
            .findFirst()
            .orElse(null);
    hasNewView |= stored == null && defaultVersion == Dialect.CURRENT_VERSION;
    Dialect dialect =
        stored == null
            ? new Dialect(defaultVersion, input.plan().timestampUnit())
            : new Dialect(
                stored.plan().languageVersion(),
                stored.source().timestampUnit(),
                new TimeZones(stored.plan()));
    try {
      Query ids = DistinctOnClause.readQuery(tokens, input.plan().name(), retentionMillis);
      if (ids != null && distribution != null) {
        throw new JobFileException(start, "a view with DISTINCT ON cannot have DISTRIBUTED BY");
      }
      if (ids != null && options.deleteWhen() != null) {
        throw new JobFileException(
            start,
            "a view with DISTINCT ON cannot have delete_when, because it keeps no record that it has written; put the option on the views of the job that reads its topic");
      }
      Query query = ids != null ? ids : Query.readQuery(tokens, retentionMillis);
      ViewPlanner planner =
          new ViewPlanner(query, input, dialect, parameters, loadFunctions(stored, start));
      ViewPlan view =
          ids != null
              ? planner.planDeduplication(name, retentionMillis)
              : planner.planAggregation(name, options.deleteWhen(), stored);
      hasNewView |=
          stored != null && view.layout().getGeneration() > stored.plan().layout().getGeneration();
      views.add(distribution == null ? view : distribution.applyTo(view));
    } catch (StackOverflowError error) {
      throw createComplexityError(name, start);
    }
    long wordCount = views.stream().mapToLong(JobCompiler::countWordsPerEvent).sum();
    if (hasNewView && wordCount > MAX_WORDS_PER_EVENT) {
      throw new JobFileException(
          start,
          "with view %s, one event updates rows of %s words in all its windows, but the limit is %s"
              .formatted(name, wordCount, MAX_WORDS_PER_EVENT));
    }
  }

  private static long countWordsPerEvent(ViewPlan view) {
    WindowPlan window = view.window();
    return (long) view.layout().getWidth() * (window == null ? 1 : window.countWindowsPerEvent());
  }

  private void readSink(Token start) throws JobFileException {
    checkStageCount(sinks.size(), "sinks", start);
    SourcePlan input = getSource(start).plan();
    String name = declareName("sink");
    tokens.expectKeyword("FROM");
    int view = findView(tokens.readName("a view name"));
    ConnectorOptions options =
        new ConnectorOptions(tokens, parameters, List.of("commit_interval_ms"));
    // Equal names are refused on any servers, because different addresses may reach one cluster.
    String topic = options.getTopic();
    Token topicPosition = options.getValueToken("topic");
    if (input.listTopics().contains(topic)) {
      throw new JobFileException(
          topicPosition, "topic " + quoteText(topic) + " is the job's input");
    }
    for (SinkPlan other : sinks) {
      if (topic.equals(other.topic())) {
        throw new JobFileException(
            topicPosition, "sink " + other.name() + " already writes to topic " + quoteText(topic));
      }
    }
    int commitIntervalMillis =
        options.getPositiveInteger(
            "commit_interval_ms", DEFAULT_COMMIT_INTERVAL_MILLIS, MAX_COMMIT_INTERVAL_MILLIS);
    sinks.add(new SinkPlan(name, view, options.getBootstrapServers(), topic, commitIntervalMillis));
  }

  private String declareName(String kind) throws JobFileException {
    tokens.acceptKeywords("IF", "NOT", "EXISTS");
    Name name = tokens.readName("a " + kind + " name");
    if (!OBJECT_NAME.matcher(name.text()).matches()) {
      throw new JobFileException(
          name.position(),
          "%s name %s must be 1 to 64 ASCII letters, digits or underscores"
              .formatted(kind, quoteText(name.text())));
    }
    if (!objectNames.add(name.text())) {
      throw new JobFileException(
          name.position(), "name " + quoteText(name.text()) + " is already in use");
    }
    return name.text();
  }

  private DeclaredSource getSource(Token statement) throws JobFileException {
    if (source == null) {
      throw new JobFileException(statement, "the first statement must be CREATE SOURCE");
    }
    return source;
  }

  private int findView(Name name) throws JobFileException {
    for (int index = 0; index < views.size(); index++) {
      if (name.matchesText(views.get(index).name())) {
        return index;
      }
    }
    if (rankings.stream().anyMatch(ranking -> name.matchesText(ranking.name()))) {
      throw new JobFileException(
          name.position(),
          "ranking " + name.text() + " cannot have a sink, because its rows would be retracted");
    }
    throw new JobFileException(
        name.position(), "no view " + quoteText(name.text()) + " is created before this sink");
  }

  private static void checkStageCount(int count, String kind, Token statement)
      throws JobFileException {
    if (count == TaskId.MAX_STAGE_COUNT) {
      throw new JobFileException(statement, "a job has at most " + count + " " + kind);
    }
  }
}

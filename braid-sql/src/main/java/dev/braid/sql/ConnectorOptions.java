package dev.braid.sql;

import static dev.braid.sql.JobFileException.quoteText;
import static net.sf.jsqlparser.parser.CCJSqlParserConstants.S_CHAR_LITERAL;

import dev.braid.core.plan.SourcePlan;
import dev.braid.core.plan.TimestampUnit;
import dev.braid.core.record.TimestampParser;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import net.sf.jsqlparser.parser.Token;
import org.jspecify.annotations.Nullable;

/** The WITH clause of a source or a sink. */
final class ConnectorOptions {
  private static final List<String> COMMON_NAMES =
      List.of("connector", "bootstrap_servers", "topic", "format");
  private static final Pattern BARE_VALUE = Pattern.compile("(?i)[0-9]+|true|false");
  private static final Pattern NOT_BLANK = Pattern.compile("\\s*+\\S.*");
  private static final Pattern TOPIC = Pattern.compile("(?!\\.\\.?$)[A-Za-z0-9._-]{1,249}");
  private static final String TOPIC_DESCRIPTION = "1 to 249 letters, digits, '.', '_' or '-'";
  private static final int MAX_TOPIC_COUNT = 32;

  static final String REGISTRY_URL = "schema_registry_url";

  /** The last is Flink's name for Avro with a schema registry. */
  private static final List<String> SOURCE_FORMATS = List.of("json", "avro", "avro-confluent");

  private static final Pattern HTTP_URL =
      Pattern.compile(
          "https?://([A-Za-z0-9._-]+|\\[[0-9A-Fa-f:.]+])(:[0-9]{1,5})?(/[A-Za-z0-9._~:/-]*)?");
  private static final int MAX_URL_LENGTH = 200;

  private final Map<String, Token> values = new HashMap<>();
  private final Token clause;
  private final JobParameters parameters;

  /** Reads the clause, which may have the common options and those in {@code extraNames}. */
  ConnectorOptions(TokenCursor tokens, JobParameters parameters, List<String> extraNames)
      throws JobFileException {
    this.clause = tokens.peekToken();
    this.parameters = parameters;
    List<String> names = Stream.concat(COMMON_NAMES.stream(), extraNames.stream()).toList();
    tokens.expectKeyword("WITH");
    tokens.expectKeyword("(");
    do {
      readOption(tokens, names);
    } while (tokens.readListSeparator());
    getChoice("connector", List.of("kafka"));
    getChoice("format", extraNames.contains(REGISTRY_URL) ? SOURCE_FORMATS : List.of("json"));
  }

  static ConnectorOptions readSourceOptions(TokenCursor tokens, JobParameters parameters)
      throws JobFileException {
    ConnectorOptions options =
        new ConnectorOptions(
            tokens,
            parameters,
            Stream.concat(
                    Stream.of("strict_types", "start_from", "timestamp_unit", REGISTRY_URL),
                    FlinkOptions.SOURCE_NAMES.stream())
                .toList());
    FlinkOptions.checkJsonOptions(options);
    return options;
  }

  boolean hasOption(String name) {
    return values.containsKey(name);
  }

  String getBootstrapServers() throws JobFileException {
    return getKafkaOption("bootstrap_servers", NOT_BLANK, "host:port");
  }

  String getTopic() throws JobFileException {
    return getKafkaOption("topic", TOPIC, TOPIC_DESCRIPTION);
  }

  /** Returns {@link SourcePlan#schemaRegistryUrl}. */
  @Nullable String getSchemaRegistryUrl() throws JobFileException {
    if (getChoice("format", SOURCE_FORMATS).equals("json")) {
      if (hasOption(REGISTRY_URL)) {
        throw new JobFileException(
            getValueToken(REGISTRY_URL), "option " + REGISTRY_URL + " needs format = 'avro'");
      }
      return null;
    }
    if (hasUnusedParameter(REGISTRY_URL)) {
      return getValueToken(REGISTRY_URL).image;
    }
    String url = getText(REGISTRY_URL);
    if (url.contains("@")) {
      throw new JobFileException(
          getValueToken(REGISTRY_URL),
          "option "
              + REGISTRY_URL
              + " must not have a user or a password; a registry's credentials belong in the nodes' --kafka-config");
    }
    if (url.length() > MAX_URL_LENGTH || !HTTP_URL.matcher(url).matches()) {
      throw createValueError(
          REGISTRY_URL,
          "one URL of the form http[s]://HOST[:PORT][/PATH], with at most %d characters"
              .formatted(MAX_URL_LENGTH));
    }
    return url.replaceAll("/+$", "");
  }

  /** Returns a source's {@link SourcePlan#topic}. */
  String getTopicList() throws JobFileException {
    if (hasUnusedParameter("topic")
        || !(getText("topic").contains(SourcePlan.TOPIC_SEPARATOR)
            || getText("topic").contains(","))) {
      return getTopic();
    }
    List<String> names =
        SourcePlan.splitTopics(getText("topic")).stream().map(String::strip).toList();
    if (names.size() > MAX_TOPIC_COUNT
        || Set.copyOf(names).size() < names.size()
        || !names.stream().allMatch(TOPIC.asMatchPredicate())) {
      throw createValueError(
          "topic",
          "up to %d different names, separated by ';', each of %s"
              .formatted(MAX_TOPIC_COUNT, TOPIC_DESCRIPTION));
    }
    return String.join(SourcePlan.TOPIC_SEPARATOR, names);
  }

  /** Returns the option's value, which is one of {@code choices}, and by default the first. */
  String getChoice(String name, List<String> choices) throws JobFileException {
    if (!values.containsKey(name)) {
      return choices.get(0);
    }
    String value = getText(name).toLowerCase(Locale.ROOT);
    if (!choices.contains(value)) {
      throw createValueError(name, "'" + String.join("' or '", choices) + "'");
    }
    return value;
  }

  int getPositiveInteger(String name, int defaultValue, int maximum) throws JobFileException {
    if (!values.containsKey(name)) {
      return defaultValue;
    }
    String text = getText(name);
    int value = text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : 0;
    if (value < 1 || value > maximum) {
      throw createValueError(name, "an integer from 1 to " + maximum);
    }
    return value;
  }

  /** Returns the option's value as {@link SourcePlan#startMillis}. */
  long getStartMillis(String name) throws JobFileException {
    if (!values.containsKey(name) || hasUnusedParameter(name)) {
      return SourcePlan.EARLIEST;
    }
    String text = getText(name);
    if (text.equalsIgnoreCase("earliest")) {
      return SourcePlan.STATED_EARLIEST;
    }
    if (text.equalsIgnoreCase("latest")) {
      return SourcePlan.LATEST;
    }
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    long epochMillis = TimestampParser.parseEpochMillis(bytes, 0, bytes.length);
    if (epochMillis < 0) {
      throw createValueError(name, "'earliest', 'latest' or an ISO 8601 time from 1970 on");
    }
    return epochMillis;
  }

  /** Returns the option's value as {@link SourcePlan#timestampUnit}. */
  @Nullable TimestampUnit getTimestampUnit(String name) throws JobFileException {
    String unit =
        getChoice(name, List.of("auto", "seconds", "milliseconds", "microseconds", "nanoseconds"));
    return unit.equals("auto") ? null : TimestampUnit.valueOf(unit.toUpperCase(Locale.ROOT));
  }

  /** Returns the token of a required option's value. */
  Token getValueToken(String name) throws JobFileException {
    Token value = values.get(name);
    if (value == null) {
      throw new JobFileException(clause, "option " + name + " is missing");
    }
    return value;
  }

  private void readOption(TokenCursor tokens, List<String> names) throws JobFileException {
    String spelling = tokens.peekToken().image.toLowerCase(Locale.ROOT).replace("'", "");
    String name = FlinkOptions.ALIASES.getOrDefault(spelling, spelling);
    if (name.matches("properties\\.(security|sasl|ssl)\\..*")) {
      throw tokens.createError(
          "option "
              + quoteText(name)
              + " is not supported; Kafka's security settings belong to the nodes, and not to a job file");
    }
    if (!names.contains(name)) {
      throw tokens.createExpectationError("an option (" + String.join(", ", names) + ")");
    }
    if (values.containsKey(name)) {
      throw tokens.createError("option " + name + " is set twice");
    }
    tokens.readToken();
    tokens.expectKeyword("=");
    Token value = tokens.peekToken();
    if (value.kind != S_CHAR_LITERAL && !BARE_VALUE.matcher(value.image).matches()) {
      throw tokens.createExpectationError("the value of " + name + " in single quotes");
    }
    values.put(name, tokens.readToken());
  }

  private String getKafkaOption(String name, Pattern pattern, String expected)
      throws JobFileException {
    if (hasUnusedParameter(name)) {
      return getValueToken(name).image;
    }
    String value = getText(name);
    if (!pattern.matcher(value).matches()) {
      throw createValueError(name, expected);
    }
    return value;
  }

  /** A job that runs on a file needs no value for a parameter that only concerns Kafka. */
  boolean hasUnusedParameter(String name) throws JobFileException {
    return !parameters.usesKafka() && getValueToken(name).image.contains("${");
  }

  String getText(String name) throws JobFileException {
    Token value = getValueToken(name);
    return value.kind == S_CHAR_LITERAL
        ? parameters.expandLiteral(value.image, value)
        : value.image;
  }

  JobFileException createValueError(String name, String expected) throws JobFileException {
    return new JobFileException(
        getValueToken(name),
        "option %s must be %s, but is %s".formatted(name, expected, quoteText(getText(name))));
  }
}

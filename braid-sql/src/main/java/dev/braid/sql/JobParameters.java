package dev.braid.sql;

import static dev.braid.sql.JobFileException.quoteText;

import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.sf.jsqlparser.parser.Token;

/**
 * Fills in {@code ${name}}. That happens inside string literals and after lexing, so a value can
 * never become SQL.
 */
final class JobParameters {
  /** Matches the escape with two dollar signs, or the start of a reference and a valid name. */
  private static final Pattern REFERENCE = Pattern.compile("\\$\\$\\{|\\$\\{(?:([\\w.-]+)})?");

  private final Map<String, String> values;
  private final boolean usesKafka;
  private long insertedLength;

  JobParameters(Map<String, String> values, boolean usesKafka) {
    this.values = values;
    this.usesKafka = usesKafka;
  }

  /** Returns false if the job runs on a file, so that its Kafka options need no values. */
  boolean usesKafka() {
    return usesKafka;
  }

  /** Returns the value of the string {@code literal}, which includes its quotes. */
  String expandLiteral(String literal, Token position) throws JobFileException {
    if (!literal.startsWith("'")) {
      throw new JobFileException(
          position, "expected a string in single quotes, but found " + quoteText(literal));
    }
    Matcher matcher =
        REFERENCE.matcher(literal.substring(1, literal.length() - 1).replace("''", "'"));
    StringBuilder text = new StringBuilder();
    while (matcher.find()) {
      matcher.appendReplacement(
          text, Matcher.quoteReplacement(resolveReference(matcher, position)));
    }
    matcher.appendTail(text);
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
      throw new JobFileException(position, "the string contains an unpaired surrogate");
    }
    return text.toString();
  }

  private String resolveReference(Matcher reference, Token position) throws JobFileException {
    if (reference.group().equals("$${")) {
      return "${";
    }
    String name = reference.group(1);
    if (name == null) {
      throw new JobFileException(
          position, "a parameter has the form ${name}; write $${ for the characters ${");
    }
    String value = values.get(name);
    if (value == null) {
      throw new JobFileException(
          position,
          "parameter %s has no value; pass --set %.60s=VALUE".formatted(quoteText(name), name));
    }
    insertedLength += value.length();
    if (insertedLength > JobLexer.MAX_TEXT_LENGTH) {
      throw new JobFileException(
          position, "parameters insert more than " + JobLexer.MAX_TEXT_LENGTH + " characters");
    }
    return value;
  }
}

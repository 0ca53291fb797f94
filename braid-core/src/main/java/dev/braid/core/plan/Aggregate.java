package dev.braid.core.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of a view's row, which covers the records for which {@code filter} is true and neither
 * {@code argument} nor {@code time} is NULL. {@code COUNT(*)} has a constant argument.
 *
 * @param word the index of the aggregate's first word in the {@link RowLayout}, or of its blob
 * @param time what orders the arguments of LATEST; null for the other functions
 */
public record Aggregate(
    Function function,
    Expression argument,
    Expression filter,
    int word,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Expression time) {
  /** How the arguments are accumulated. */
  public enum Function {
    COUNT,
    SUM,
    MIN,
    MAX,
    LATEST,
    /** The argument is the blob of one record, which the layout's accumulator merges. */
    BLOB,

    /** A record that passes the filter erases the row, and needs no other aggregate's value. */
    ERASURE
  }

  public Aggregate(Function function, Expression argument, Expression filter, int word) {
    this(function, argument, filter, word, null);
  }

  /** Returns the argument and, if there is one, the time. */
  public List<Expression> listArguments() {
    return time == null ? List.of(argument) : List.of(argument, time);
  }
}

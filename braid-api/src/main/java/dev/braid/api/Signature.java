package dev.braid.api;

import java.util.List;

/** The types of a function's result and arguments, which Braid checks when a job is submitted. */
public record Signature(SqlType resultType, List<SqlType> argumentTypes) {
  public Signature {
    argumentTypes = List.copyOf(argumentTypes);
  }

  public static Signature of(SqlType resultType, SqlType... argumentTypes) {
    return new Signature(resultType, List.of(argumentTypes));
  }
}

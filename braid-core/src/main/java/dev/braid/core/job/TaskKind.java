package dev.braid.core.job;

/** The four kinds of task. The order is part of the wire format. */
public enum TaskKind {
  SOURCE,
  PARTIAL,
  AGGREGATE,
  SINK
}

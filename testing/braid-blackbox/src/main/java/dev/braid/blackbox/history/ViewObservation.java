package dev.braid.blackbox.history;

import com.fasterxml.jackson.annotation.JsonFormat;

/** An observation of a view, or of a result topic, other than the main one. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record ViewObservation(String view, Observation observation) {}

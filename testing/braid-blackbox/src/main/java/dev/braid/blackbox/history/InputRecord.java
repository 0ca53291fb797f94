package dev.braid.blackbox.history;

import com.fasterxml.jackson.annotation.JsonFormat;

/** An event that a {@code read_committed} consumer found in the input topic after the load. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record InputRecord(String key, int index, long offset) {}

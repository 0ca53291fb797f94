package dev.braid.core.accumulator;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import org.jspecify.annotations.Nullable;

/** The meaning of one blob of a row. Blobs are immutable, and an implementation is thread-safe. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
@JsonSubTypes({
  @JsonSubTypes.Type(value = TextSelection.class, name = "text"),
  @JsonSubTypes.Type(value = DistinctSketch.class, name = "distinct"),
  @JsonSubTypes.Type(value = PercentileSketch.class, name = "percentile"),
  @JsonSubTypes.Type(value = RecordCopy.class, name = "record"),
  @JsonSubTypes.Type(value = UserAccumulator.class, name = "user")
})
public sealed interface Accumulator
    permits TextSelection, DistinctSketch, PercentileSketch, RecordCopy, UserAccumulator {
  /** Returns the state of the records of both blobs, which may be one of the two arrays. */
  byte[] mergeBlobs(byte[] left, byte[] right);

  /** Returns the result: UTF-8 text, a number as a little-endian word, or null for NULL. */
  byte @Nullable [] computeResult(byte[] blob);
}

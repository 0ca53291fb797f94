package dev.braid.core.job;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Where the sources begin to evaluate the aggregates that one update has appended to one view (R1).
 * See journal/appended-aggregates.md.
 *
 * @param generation that of the aggregates in the view's layout
 * @param previousColumnCount the number of columns that the view's sources had before the update
 * @param columnCount the number that they have from the switch on
 * @param offsets the first counted offset by source index, or {@link
 *     PartitionRules#PENDING_OFFSET}. It is empty until all tasks of the view have the new layout.
 *     A source that is added after that counts all its records.
 * @param wallMillis when the sources were asked for their offsets, or 0 before
 */
public record AggregateSwitch(
    int view,
    int generation,
    int previousColumnCount,
    int columnCount,
    List<Long> offsets,
    long wallMillis) {
  /** Returns whether some tasks of the view may still have the previous layout. */
  @JsonIgnore
  public boolean isPreparing() {
    return offsets.isEmpty();
  }

  @JsonIgnore
  public boolean isComplete() {
    return !isPreparing() && !offsets.contains(PartitionRules.PENDING_OFFSET);
  }

  public long getOffset(int sourceIndex) {
    if (isPreparing()) {
      return PartitionRules.PENDING_OFFSET;
    }
    return sourceIndex < offsets.size() ? offsets.get(sourceIndex) : 0;
  }

  public boolean awaitsProposal(int sourceIndex) {
    return !isPreparing() && getOffset(sourceIndex) == PartitionRules.PENDING_OFFSET;
  }

  /** Ends the preparation. */
  public AggregateSwitch withPendingOffsets(int sourceCount, long nowMillis) {
    return new AggregateSwitch(
        view,
        generation,
        previousColumnCount,
        columnCount,
        Collections.nCopies(sourceCount, PartitionRules.PENDING_OFFSET),
        nowMillis);
  }

  public AggregateSwitch withOffset(int sourceIndex, long offset) {
    List<Long> newOffsets = new ArrayList<>(offsets);
    newOffsets.set(sourceIndex, offset);
    return new AggregateSwitch(
        view, generation, previousColumnCount, columnCount, List.copyOf(newOffsets), wallMillis);
  }

  AggregateSwitch withPendingOffset(int sourceIndex, long nowMillis) {
    List<Long> newOffsets = withOffset(sourceIndex, PartitionRules.PENDING_OFFSET).offsets;
    return new AggregateSwitch(
        view, generation, previousColumnCount, columnCount, newOffsets, nowMillis);
  }

  AggregateSwitch withView(int newView) {
    return new AggregateSwitch(
        newView, generation, previousColumnCount, columnCount, offsets, wallMillis);
  }
}

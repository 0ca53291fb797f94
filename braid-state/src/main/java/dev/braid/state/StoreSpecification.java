package dev.braid.state;

import dev.braid.state.table.RowMerger;

/**
 * Identifies one epoch's store.
 *
 * @param prefix the task's object name prefix, ending with a slash; the store uses no other
 * @param merger the width and merge operation of {@link LazyTable} rows
 * @param residentWidth the number of words in a {@link ResidentTable} row
 */
public record StoreSpecification(String prefix, int epoch, RowMerger merger, int residentWidth) {}

package dev.braid.core.sink;

import dev.braid.core.channel.RowFrame;
import org.jspecify.annotations.Nullable;

/**
 * A frame on its way into a transaction.
 *
 * @param writtenVersions for a frame of a snapshot, the versions to leave out; otherwise null
 */
record SinkFrame(int edge, RowFrame frame, @Nullable WrittenVersions writtenVersions) {}

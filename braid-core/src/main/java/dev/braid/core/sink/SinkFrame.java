package dev.braid.core.sink;

import dev.braid.core.channel.RowFrame;
import org.jspecify.annotations.Nullable;

/**
 * A frame on its way into a transaction.
 *
 * @param scan for a frame of a snapshot, the scan with the versions to leave out; otherwise null
 */
record SinkFrame(int edge, RowFrame frame, @Nullable TopicScan scan) {}
